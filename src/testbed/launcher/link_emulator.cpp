#include "testbed/launcher/link_emulator.hpp"

#include <fmt/core.h>

#include "record/run_directory.hpp"
#include "runtime/clock.hpp"
#include "runtime/scheduling.hpp"
#include "testbed/launcher/control_messages.hpp"
#include "testbed/launcher/shard_plan.hpp"

namespace wabp {
namespace {

/// Past either limit the emulator was overloaded throughout, as opposed to stalled now and then.
constexpr Duration kMaxMedianLateness = 2ms;
constexpr std::uint64_t kDatagramsPerToleratedOverflow = 100;

/// Returns the address at which a socket that is bound to `bound_address` is seen from its own host.
SocketAddress to_local_address(const SocketAddress& bound_address) {
  return {bound_address.host == INADDR_ANY ? INADDR_LOOPBACK : bound_address.host, bound_address.port};
}

std::vector<SocketAddress> get_node_addresses(const RunSetup& setup) {
  std::vector<SocketAddress> addresses;
  addresses.reserve(setup.placement.nodes.size());
  for (const auto& [host_index, address] : setup.placement.nodes) {
    const bool is_local = host_index == setup.host_index;
    addresses.push_back(is_local ? to_local_address(setup.placement.get_bind_address(address)) : address);
  }
  return addresses;
}

int run_shard(const RunSetup& setup, const ShardSettings& settings, const ThreadScheduling& scheduling,
              UdpSocket& socket, ControlChannel& channel) {
  EmulatorShard shard(setup.scenario, setup.plan, setup.topology, settings, socket, channel);
  apply_scheduling(scheduling);
  const RunRecord record{.traffic = shard.run_until_stopped()};
  restore_default_priority();
  write_run_record(setup.output_directory, fmt::format("traffic@{}", to_underlying(settings.sources.front())), record);
  return EXIT_SUCCESS;
}

}  // namespace

std::map<NodeId, SocketAddress> LinkEmulator::start_shards(RunSetup& setup) {
  const std::vector<SocketAddress> node_addresses = get_node_addresses(setup);
  const std::vector<NodeId> nodes = setup.placement.get_host_nodes(setup.host_index);
  std::map<NodeId, SocketAddress> shard_addresses;
  for (ShardSettings& settings : plan_shards(setup.plan, nodes, setup.scheduler.get_capacity())) {
    settings.node_addresses = node_addresses;
    UdpSocket socket(setup.placement.get_bind_address(SocketAddress{}), kShardSocketOptions);
    for (const NodeId source : settings.sources) {
      shard_indices_[source] = shards_.size();
      shard_addresses[source] = to_local_address(socket.get_local_address());
    }
    const ThreadScheduling scheduling =
        setup.scheduler.assign_process(kEmulatorProcess, find_authority_area(setup.plan, settings.sources.front()));
    shards_.push_back(WorkerProcess::fork_worker("wabp-emulator", [&](ControlChannel& channel) {
      return run_shard(setup, settings, scheduling, socket, channel);
    }));
  }
  return shard_addresses;
}

void LinkEmulator::broadcast_request(const ShardRequest& request) {
  for (WorkerProcess& shard : shards_) {
    shard.channel.send_message(request);
  }
}

void LinkEmulator::send_request(NodeId source, const ShardRequest& request) {
  shards_[shard_indices_.at(source)].channel.send_message(request);
}

void LinkEmulator::append_poll_entries(std::vector<pollfd>& entries) const {
  for (const WorkerProcess& shard : shards_) {
    entries.push_back(shard.channel.make_poll_entry());
  }
}

void LinkEmulator::receive_reports() {
  for (WorkerProcess& shard : shards_) {
    shard.channel.receive_messages<ShardReport>([this]<class Report>(const Report& report) {
      if constexpr (std::is_same_v<Report, ShardSummary>) {
        total_.lateness.add_samples(report.lateness);
        total_.overflow_count += report.overflow_count;
      } else {
        coordinator_.send_message(HostReport{report});
      }
    });
    if (shard.channel.is_closed() && shard.process.wait_for_exit() != 0) {
      throw std::runtime_error("a link emulator shard " + describe_wait_status(shard.process.wait_for_exit()));
    }
  }
}

std::optional<std::string> LinkEmulator::wait_for_shards(HostRecord& host) {
  for (const WorkerProcess& shard : shards_) {
    while (!shard.channel.is_closed()) {
      shard.channel.wait_for_input(1s);
      receive_reports();
    }
  }
  const LatenessSummary& lateness = host.lateness.emplace_back(total_.lateness.make_summary("link emulator"));
  std::ranges::copy(total_.lateness.stalls, std::back_inserter(host.stalls));
  host.measurements.push_back({"link_emulator_overflow_count", static_cast<double>(total_.overflow_count)});
  if (lateness.p50 <= kMaxMedianLateness &&
      total_.overflow_count <= lateness.sample_count / kDatagramsPerToleratedOverflow) {
    return std::nullopt;
  }
  return fmt::format(
      "the link emulator of host \"{}\" could not carry the load on {} cores: it forwarded {} datagrams with a median "
      "lateness of {:.1f} ms and lost {} to buffer overflow",
      host.name, count_available_cores(), lateness.sample_count, to_milliseconds(lateness.p50), total_.overflow_count);
}

}  // namespace wabp
