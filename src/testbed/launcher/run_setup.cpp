#include "testbed/launcher/run_setup.hpp"

#include <fmt/core.h>
#include <boost/container_hash/hash.hpp>

#include "testbed/record/record_codec.hpp"

namespace wabp {

ProgramPaths find_programs() {
  const std::filesystem::path directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const auto find_file = [&](const char* relative_path) {
    std::filesystem::path path = (directory / relative_path).lexically_normal();
    if (!std::filesystem::exists(path)) {
      throw std::runtime_error(fmt::format("{} is missing; run `make`, or install all of wabp", path.string()));
    }
    return path;
  };
  return {find_file("wabp-master"), find_file("wabp-substation"), find_file("../lib/wabp/libwabp-injection.so"),
          find_file("../lib/wabp/wabp-clock")};
}

bool RunSetup::is_busy_polling(NodeId node) const {
  const PollingMode mode = scheduling.master_polling;
  const bool has_own_core = scheduler.is_dedicated(node) || scheduler.has_spare_cores();
  return get_node(plan, node).is_master && (mode == PollingMode::automatic ? has_own_core : mode == PollingMode::busy);
}

std::uint64_t RunSetup::compute_fingerprint() const {
  std::vector<std::uint8_t> bytes;
  encode_record_value(scenario.seed, bytes);
  encode_record_value(scenario.duration, bytes);
  encode_record_value(scenario.network, bytes);
  encode_record_value(scenario.delay_range, bytes);
  encode_record_value(scenario.events.size(), bytes);
  encode_record_value(topology, bytes);
  encode_record_value(delay_mode, bytes);
  for (const ProcessLocation& node : placement.nodes) {
    encode_record_value(placement.hosts[node.host_index].name, bytes);
    encode_record_value(node.address.port, bytes);
  }
  for (const std::size_t collector_index : placement.collector_indices) {
    encode_record_value(collector_index, bytes);
  }
  encode_record_value(placement.hosts.size(), bytes);
  return boost::hash_value(bytes);
}

void RunSetup::apply_clock_errors(const std::vector<Duration>& clock_errors) {
  for (AreaConfig& area : plan.areas) {
    const Duration clock_error = clock_errors.at(to_underlying(area.id));
    area.authority.clock_error_bound = std::max(area.authority.clock_error_bound, clock_error);
    area.authority.grant_margin = std::max<Duration>(area.authority.grant_margin, 2 * clock_error - 1ms);
    area.timing.clock_offset_tolerance += 2 * clock_error;
  }
  topology.areas = plan.areas;
}

}  // namespace wabp
