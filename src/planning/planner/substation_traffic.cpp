#include "planning/planner/substation_traffic.hpp"

#include <map>

#include "common/core/random.hpp"
#include "common/wire/datagram.hpp"
#include "planning/planner/witness_selection.hpp"

namespace wabp {
namespace {

/// Ethernet with preamble, VLAN tag and interframe gap, then IPv4 and UDP.
constexpr std::size_t kPacketOverheadBytes = 42 + 20 + 8;
constexpr double kTicksPerSecond = 1000;
/// In an area of this size, a substation sends its line ends at once at half of a storm's ticks. That share is higher
/// in a smaller area, where more substations are near each fault.
constexpr double kHalfUrgentAreaSize = 12;
/// A typical record's phasors vary by this many units of their mantissas from tick to tick.
constexpr double kMantissaNoise = 4;

/// What determines the size of a terminal's block.
struct BlockShape {
  std::size_t tick_count = 0;
  std::size_t checkpoint_count = 0;
  bool has_voltages = false;
  std::size_t tag_count = 0;

  auto operator<=>(const BlockShape&) const = default;  // NOLINT(modernize-use-nullptr): false positive on <=>
};

/// Returns the record of a loaded terminal with two cores that no fault has picked up.
TerminalRecord make_typical_record(const BlockShape& shape, Random& random) {
  const auto fill_mantissas = [&](auto& mantissas) {
    for (std::size_t index = 0; index < mantissas.size(); ++index) {
      const double level = (index % 2 == 0 ? 2000.0 : -3000.0) * static_cast<double>(index + 1);
      mantissas[index] = static_cast<std::int16_t>(level + random.draw_uniform(0, kMantissaNoise));
    }
  };
  TerminalRecord record{.cores = CoreEvidence{}};
  fill_mantissas(record.currents.mantissas);
  if (shape.has_voltages) {
    record.currents.overcurrent_phases = kHasVoltagesBit;
    fill_mantissas(record.voltages.mantissas);
  }
  Checkpoint checkpoint{.change_offset_ms = 1};
  checkpoint.currents.mantissas.fill(INT8_MAX / 2);
  record.checkpoints.assign(shape.checkpoint_count, checkpoint);
  return record;
}

std::size_t measure_block_size(const BlockShape& shape) {
  Random random(0, 0);
  std::vector<TerminalRecord> records(shape.tick_count);
  std::vector<const TerminalRecord*> pointers;
  for (TerminalRecord& record : records) {
    record = make_typical_record(shape, random);
    pointers.push_back(&record);
  }
  // Like a sender, this halves a block until it fits.
  for (std::size_t part_count = 1;; part_count *= 2) {
    const std::size_t part_length = (pointers.size() - 1) / part_count + 1;
    if (std::optional<RecordBlock> block = encode_block(std::span(pointers).first(part_length))) {
      block->tags.resize(shape.tag_count);
      return part_count * get_encoded_size(*block);
    }
  }
}

std::size_t get_block_size(const Plan& plan, const PlanTerminal& terminal, std::size_t tick_count) {
  thread_local std::map<BlockShape, std::size_t> sizes;
  const BlockShape shape{
      .tick_count = tick_count,
      .checkpoint_count = terminal.element ? get_checkpoint_count(get_front_zone(plan, terminal).settings) : 0,
      .has_voltages = terminal.config.impedance.has_value(),
      .tag_count = terminal.config.remote_substations.size()};
  const auto [entry, is_new] = sizes.try_emplace(shape);
  if (is_new) {
    entry->second = measure_block_size(shape);
  }
  return entry->second;
}

/// Returns the size on a link of as many datagrams as `content_size` bytes in messages like `empty_message` need.
template <class T>
double compute_link_size(const T& empty_message, std::size_t content_size) {
  const std::size_t message_size = sizeof T::kTypeCode + get_encoded_size(empty_message);
  const std::size_t datagram_count = content_size / (kMaxPayloadSize - message_size) + 1;
  return static_cast<double>(content_size +
                             datagram_count * (kPacketOverheadBytes + kHeaderSize + message_size + kMacSize));
}

}  // namespace

double compute_storm_rate_mbit_s(const Plan& plan, const PlanNode& substation, const AreaConfig& area) {
  const auto period = std::clamp<std::size_t>(area.timing.max_frame_hold / 1ms, 1, kMaxBlockTickCount);
  std::size_t periodic_size = 0;
  std::size_t urgent_size = 0;
  for (const TerminalId id : plan.substation_terminals[substation.substation]) {
    if (substation.area == area.id || get_breaker_failure_zone(plan, id).area == area.id) {
      const PlanTerminal& terminal = get_terminal(plan, id);
      periodic_size += get_block_size(plan, terminal, period);
      urgent_size += terminal.config.remote_substations.empty() ? 0 : get_block_size(plan, terminal, 1);
    }
  }
  static const Frame kEmptyFrame;
  double bytes_per_second =
      compute_link_size(kEmptyFrame, periodic_size) * kTicksPerSecond / static_cast<double>(period);
  if (urgent_size > 0) {
    const double urgent_share =
        kHalfUrgentAreaSize / (kHalfUrgentAreaSize + static_cast<double>(area.substations.size()));
    bytes_per_second += compute_link_size(kEmptyFrame, urgent_size) * kTicksPerSecond * urgent_share;
  }
  // The masters are sited before the witnesses are chosen, and any substation may replace a witness.
  if (substation.area == area.id) {
    const std::size_t area_size = area.substations.size();
    const double witness_share = static_cast<double>(get_witness_count(area_size)) / static_cast<double>(area_size);
    bytes_per_second += compute_link_size(Grant{.peer_bid = PeerBid{}}, 0) *
                        (1000 / to_milliseconds(area.authority.bid_interval)) * witness_share;
  }
  return bytes_per_second * 8 / 1e6;
}

double compute_report_rate_mbit_s(const DeadStationConfig& station, NodeId far_end) {
  DeadStationReport report;
  report.readings.resize(std::ranges::count(station.far_terminals, far_end, &FarTerminal::substation));
  const std::size_t size =
      kPacketOverheadBytes + kHeaderSize + sizeof DeadStationReport::kTypeCode + get_encoded_size(report) + kMacSize;
  return static_cast<double>(size) * (1000 / to_milliseconds(get_sample_interval(station))) * 8 / 1e6;
}

}  // namespace wabp
