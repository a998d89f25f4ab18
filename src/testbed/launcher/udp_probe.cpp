#include "testbed/launcher/udp_probe.hpp"

#include "common/core/random.hpp"
#include "common/wire/codec.hpp"
#include "planning/planner/path_model.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

/// About the size of a command.
constexpr std::size_t kProbeBytes = 240;
constexpr Duration kPathProbeInterval = 4ms;
/// An echo that takes longer than this many intervals counts as lost.
constexpr std::size_t kPendingPairCount = 4096;
constexpr Duration kMinClockProbeInterval = 20ms;
/// Limits the coordinator to 4,000 clock probes a second from all hosts together.
constexpr Duration kClockProbeIntervalPerHost = 250us;
/// The start of a run waits for each host's first measurement. Later ones can be less frequent by this factor.
constexpr int kLaterClockProbeIntervalFactor = 4;
constexpr std::size_t kClockWindowSamples = 32;
constexpr std::uint32_t kProbeMagic = 0x32'42'52'50;  // "PRB2"

}  // namespace

std::int64_t count_due_pairs(Duration lateness, Duration duration) {
  const Duration newest_age = lateness % kPathProbeInterval;
  return duration < newest_age ? 0 : (std::min(duration, lateness) - newest_age) / kPathProbeInterval + 1;
}

struct UdpProbe::ProbeDatagram {
  std::uint32_t magic = kProbeMagic;
  /// Counts the path probes, two for each pair. Absent in a clock probe.
  std::optional<std::uint64_t> probe_index;
  Timestamp sent_at;
  /// These two are on the clock of the host that echoes the probe, which sets them.
  Timestamp received_at;
  std::optional<Timestamp> echoed_at;
};

UdpProbe::UdpProbe(const RunSetup& setup, ControlChannel& channel)
    : setup_(setup),
      channel_(channel),
      socket_(setup.placement.get_bind_address(setup.get_host().address)),
      pending_pairs_(kPendingPairCount) {
  for (const NodeId node : setup.placement.get_host_nodes(setup.host_index)) {
    if (get_node(setup.plan, node).is_master) {
      add_path_pairs(node);
    }
  }
  std::ranges::shuffle(pairs_, Random(setup.scenario.seed).get_engine());
  if (setup.is_coordinator()) {
    next_clock_probe_at_ = kNever;
    channel_.send_message(ProbeReport{worst_clock_.emplace()});
  }
}

void UdpProbe::add_path_pairs(NodeId master) {
  const AreaConfig& area = get_area(setup_.plan, get_node(setup_.plan, master).area);
  const std::vector<NodeId> substations = get_served_substations(area);
  const std::vector<double> delays_ms = PathModel(setup_.plan).compute_delays_ms(master, substations);
  std::map<NodeId, CommandPath> paths;
  for (std::size_t index = 0; index < substations.size(); ++index) {
    const Duration deadline = area.timing.command_deadline;
    if (delays_ms[index] < to_milliseconds(deadline)) {
      const std::size_t host_index = setup_.placement.get_location(substations[index]).host_index;
      paths[substations[index]] = {
          setup_.placement.hosts[host_index].address,
          setup_.delay_mode == DelayMode::added ? deadline - from_milliseconds(delays_ms[index]) : deadline};
    }
  }
  for (const ZoneConfig& zone : setup_.plan.zones) {
    if (zone.area != area.id || zone.kind != ZoneKind::line) {
      continue;
    }
    const SubstationSet ends = get_substations(zone.breakers);
    if (ends.size() >= 2 && paths.contains(ends[0]) && paths.contains(ends[1])) {
      pairs_.push_back({{zone.id}, {paths.at(ends[0]), paths.at(ends[1])}});
    }
  }
}

void UdpProbe::run_until_stopped() {
  for (Timestamp now = read_system_time(); now < stop_at_; now = read_system_time()) {
    send_due_probes(now);
    std::array descriptors{channel_.make_poll_entry(), pollfd{.fd = socket_.get_descriptor(), .events = POLLIN}};
    wait_for_events(descriptors, std::min({next_clock_probe_at_, next_path_probe_at_, stop_at_, now + 1s}) - now);
    receive_probes();
    channel_.receive_messages<ProbeRequest>([&]<class Request>(const Request& request) {
      next_path_probe_at_ = pairs_.empty() ? kNever : read_system_time();
      if constexpr (std::is_same_v<Request, StopRun>) {
        // Other hosts echo until `at`, so no probe is still in flight then.
        next_path_probe_at_ = kNever;
        stop_at_ = request.at;
      }
    });
  }
  channel_.send_message(ProbeReport{make_results()});
}

void UdpProbe::send_due_probes(Timestamp now) {
  if (now >= next_clock_probe_at_) {
    const Duration interval_per_host = kClockProbeIntervalPerHost * (worst_clock_ ? kLaterClockProbeIntervalFactor : 1);
    next_clock_probe_at_ =
        now + std::max(kMinClockProbeInterval, interval_per_host * std::ssize(setup_.placement.hosts));
    send_probe(setup_.get_coordinator().address, {.sent_at = read_system_time()});
  }
  if (now >= next_path_probe_at_) {
    send_pair(now - std::exchange(next_path_probe_at_, now + kPathProbeInterval));
  }
}

void UdpProbe::send_pair(Duration lateness) {
  const std::uint64_t pair_index = sent_pair_count_++;
  PathPair& pair = pairs_[pair_index % pairs_.size()];
  ++pair.counts.pair_count;
  ++pair.counts.late_count;
  pending_pairs_[pair_index % pending_pairs_.size()] = {pair_index, lateness};
  statistics_.due_pair_count += count_due_pairs(lateness, lateness);
  const Timestamp sent_at = read_system_time();
  for (std::size_t index = 0; index < pair.paths.size(); ++index) {
    send_probe(pair.paths[index].address, {.probe_index = 2 * pair_index + index, .sent_at = sent_at});
  }
}

void UdpProbe::send_probe(const SocketAddress& destination, const ProbeDatagram& probe) const {
  std::array<std::uint8_t, kProbeBytes> bytes{};
  Encoder(bytes).write(probe);
  socket_.send_datagram(destination, bytes);
}

void UdpProbe::receive_probes() {
  for (const ReceivedDatagram& datagram : socket_.receive_batch()) {
    Decoder decoder(datagram.bytes);
    auto probe = decoder.read_value<ProbeDatagram>();
    if (!decoder.is_valid() || probe.magic != kProbeMagic || datagram.bytes.size() != kProbeBytes) {
      continue;
    }
    if (!probe.echoed_at) {
      probe.received_at = datagram.received_at;
      probe.echoed_at = read_system_time();
      send_probe(datagram.source, probe);
    } else if (!probe.probe_index) {
      record_clock_sample(probe.received_at - probe.sent_at, datagram.received_at - *probe.echoed_at);
    } else {
      record_echo(probe, datagram.received_at);
    }
  }
}

void UdpProbe::record_echo(const ProbeDatagram& probe, Timestamp received_at) {
  const std::uint64_t pair_index = *probe.probe_index / 2;
  const std::size_t path_index = *probe.probe_index % 2;
  if (pair_index >= sent_pair_count_) {
    return;
  }
  // A command too must wake its receiver, so the one-way time ends in user space.
  statistics_.one_way.record_action(probe.sent_at, *probe.echoed_at);
  statistics_.round_trip.record_action(probe.sent_at, received_at);
  PathPair& pair = pairs_[pair_index % pairs_.size()];
  PendingPair& pending = pending_pairs_[pair_index % pending_pairs_.size()];
  const Duration margin = pair.paths[path_index].slack - (*probe.echoed_at - probe.sent_at);
  if (margin < Duration{}) {
    ++statistics_.late_count;
  } else if (pending.pair_index == pair_index && !pending.timely_paths.all()) {
    pending.margin = std::min(pending.margin, margin);
    if (pending.timely_paths.set(path_index).all()) {
      --pair.counts.late_count;
      statistics_.timely_due_pair_count += count_due_pairs(pending.send_lateness, pending.margin);
    }
  }
}

void UdpProbe::record_clock_sample(Duration outbound, Duration inbound) {
  clock_window_.min_outbound = std::min(clock_window_.min_outbound, outbound);
  clock_window_.min_inbound = std::min(clock_window_.min_inbound, inbound);
  if (++clock_window_.sample_count < kClockWindowSamples) {
    return;
  }
  // No probe arrives before it is sent, so this host's offset lies in [-min_outbound, min_inbound].
  const ClockWindow window = std::exchange(clock_window_, {});
  const ClockMeasurement measurement{std::chrono::abs(window.min_inbound - window.min_outbound) / 2,
                                     std::max(window.min_outbound, window.min_inbound)};
  if (!worst_clock_) {
    channel_.send_message(ProbeReport{worst_clock_.emplace(measurement)});
  }
  worst_clock_->offset = std::max(worst_clock_->offset, measurement.offset);
  worst_clock_->error_bound = std::max(worst_clock_->error_bound, measurement.error_bound);
}

HostRecord UdpProbe::make_results() const {
  const ClockMeasurement clock = worst_clock_.value_or(ClockMeasurement{});
  HostRecord results{.clock_error = clock.error_bound,
                     .measurements = {{"clock_offset_ms", to_milliseconds(clock.offset)}}};
  std::ranges::transform(pairs_, std::back_inserter(results.probe_pairs), &PathPair::counts);
  if (const std::uint64_t sent_count = 2 * sent_pair_count_; sent_count > 0) {
    results.lateness = {statistics_.one_way.make_summary("UDP probe, one way"),
                        statistics_.round_trip.make_summary("UDP probe, round trip")};
    const std::uint64_t lost_count = sent_count - std::min(sent_count, results.lateness.front().sample_count);
    results.measurements.push_back({"udp_probe_sent_count", static_cast<double>(sent_count)});
    results.measurements.push_back({"udp_probe_lost_count", static_cast<double>(lost_count)});
    results.measurements.push_back({"udp_probe_late_count", static_cast<double>(statistics_.late_count)});
    results.measurements.push_back({"udp_probe_due_pair_count", static_cast<double>(statistics_.due_pair_count)});
    results.measurements.push_back(
        {"udp_probe_late_due_pair_count",
         static_cast<double>(statistics_.due_pair_count - statistics_.timely_due_pair_count)});
  }
  return results;
}

}  // namespace wabp
