#include "testbed/launcher/udp_probe.hpp"

#include "planner/path_model.hpp"
#include "runtime/clock.hpp"
#include "wire/codec.hpp"

namespace wabp {
namespace {

/// About the size of a command.
constexpr std::size_t kProbeBytes = 240;
constexpr Duration kPathProbeInterval = 2ms;
constexpr Duration kMinClockProbeInterval = 20ms;
/// Limits the coordinator to 4,000 clock probes a second from all hosts together.
constexpr Duration kClockProbeIntervalPerHost = 250us;
constexpr std::size_t kClockWindowSamples = 32;
constexpr std::uint32_t kProbeMagic = 0x31'42'52'50;  // "PRB1"

}  // namespace

struct UdpProbe::ProbeDatagram {
  std::uint32_t magic = kProbeMagic;
  /// Index into `paths_`; absent in a clock probe.
  std::optional<std::uint32_t> path_index;
  Timestamp sent_at;
  /// These two are on the clock of the host that echoes the probe, which sets them.
  Timestamp received_at;
  std::optional<Timestamp> echoed_at;
};

UdpProbe::UdpProbe(const RunSetup& setup, ControlChannel& channel)
    : setup_(setup), channel_(channel), socket_(setup.placement.get_bind_address(setup.get_host().address)) {
  for (const NodeId node : setup.placement.get_host_nodes(setup.host_index)) {
    if (get_node(setup.plan, node).is_master) {
      add_command_paths(node);
    }
  }
  if (setup.is_coordinator()) {
    next_clock_probe_at_ = kNever;
    channel_.send_message(ProbeReport{worst_clock_.emplace()});
  }
}

void UdpProbe::add_command_paths(NodeId master) {
  const AreaConfig& area = get_area(setup_.plan, get_node(setup_.plan, master).area);
  const std::vector<double> delays_ms = PathModel(setup_.plan).compute_delays_ms(master, area.substations);
  for (std::size_t index = 0; index < delays_ms.size(); ++index) {
    const std::size_t host_index = setup_.placement.get_location(area.substations[index]).host_index;
    const double slack_ms = to_milliseconds(area.timing.command_deadline) - delays_ms[index];
    if (host_index != setup_.host_index && slack_ms > 0) {
      paths_.push_back({setup_.placement.hosts[host_index].address, from_milliseconds(slack_ms)});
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
      next_path_probe_at_ = paths_.empty() ? kNever : now;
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
    next_clock_probe_at_ =
        now + std::max(kMinClockProbeInterval, kClockProbeIntervalPerHost * std::ssize(setup_.placement.hosts));
    send_probe(setup_.get_coordinator().address, {.sent_at = read_system_time()});
  }
  if (now >= next_path_probe_at_) {
    next_path_probe_at_ = now + kPathProbeInterval;
    const auto path_index = static_cast<std::uint32_t>(statistics_.sent_count++ % paths_.size());
    send_probe(paths_[path_index].address, {.path_index = path_index, .sent_at = read_system_time()});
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
    } else if (!probe.path_index) {
      record_clock_sample(probe.received_at - probe.sent_at, datagram.received_at - *probe.echoed_at);
    } else if (*probe.path_index < paths_.size()) {
      // A command too must wake its receiver, so the one-way time ends in user space.
      statistics_.one_way.record_action(probe.sent_at, *probe.echoed_at);
      statistics_.round_trip.record_action(probe.sent_at, datagram.received_at);
      statistics_.late_count += *probe.echoed_at - probe.sent_at > paths_[*probe.path_index].slack ? 1 : 0;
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
  if (statistics_.sent_count > 0) {
    results.lateness = {statistics_.one_way.make_summary("UDP probe, one way"),
                        statistics_.round_trip.make_summary("UDP probe, round trip")};
    const std::uint64_t lost_count = statistics_.sent_count - results.lateness.front().sample_count;
    results.measurements.push_back({"udp_probe_sent_count", static_cast<double>(statistics_.sent_count)});
    results.measurements.push_back({"udp_probe_lost_count", static_cast<double>(lost_count)});
    results.measurements.push_back({"udp_probe_late_count", static_cast<double>(statistics_.late_count)});
  }
  return results;
}

}  // namespace wabp
