#include "node/substation/far_end_monitor.hpp"

#include "common/wire/endpoint.hpp"
#include "protection/rule/alignment.hpp"

namespace wabp {
namespace {

constexpr Duration kSupervisionInterval = 1s;
constexpr Duration kSupervisionRetryInterval = 5 * kHeartbeatInterval;
/// Sixteen unanswered probes, which 20% loss in each direction causes once in ten million times.
constexpr Duration kSupervisionTimeout = 5s;
/// Under this margin, each heartbeat sends a probe, with a relayed copy. It lasts for 20 of them.
constexpr Duration kRenewalMargin = 2ms;

void send_with_relay(MessageSender& sender, NodeId destination, const Message& message, std::optional<NodeId> relay,
                     Timestamp now) {
  sender.send_message(destination, message, now);
  if (relay) {
    sender.relay_last_datagram(*relay, now);
  }
}

}  // namespace

FarEndMonitor::FarEndMonitor(const SubstationConfig& config, const ClockReading& start)
    : drift_(start), is_60_hz_(config.frequency_hz > 55) {
  for (const ZoneConfig& zone : config.zones) {
    for (const NodeId substation : is_branch_zone(zone) ? get_substations(zone.terminals) : SubstationSet{}) {
      if (substation != config.id) {
        add_branch(config, zone, substation);
      }
    }
  }
  marked_records_.reserve(far_ends_.empty() ? 0 : config.terminals.size());
}

void FarEndMonitor::add_branch(const SubstationConfig& config, const ZoneConfig& zone, NodeId far_substation) {
  FarEnd& far_end = far_ends_[far_substation];
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (std::ranges::count(zone.terminals, config.terminals[index].id, &ZoneTerminal::terminal) > 0) {
      far_end.terminals.push_back({zone.id, index});
    }
  }
  const auto add_relay = [&](NodeId relay) {
    if (relay != config.id && relay != far_substation && std::ranges::count(far_end.relays, relay) == 0) {
      far_end.relays.push_back(relay);
    }
  };
  if (const auto area = std::ranges::find(config.areas, zone.area, &AreaConfig::id); area != config.areas.end()) {
    std::ranges::for_each(area->masters, add_relay);
    std::for_each(area->witnesses.begin(), area->witnesses.end(), add_relay);
  }
}

std::span<const TerminalRecord> FarEndMonitor::mark_records(Tick tick, std::span<const TerminalRecord> records) {
  tick_ = tick;
  records_ = records;
  if (drift_.get_total() < proven_drift_total_) {
    return records;
  }
  marked_records_.clear();
  proven_drift_total_ = Duration::max();
  for (const auto& [substation, far_end] : far_ends_) {
    const Duration margin = far_end.offset.get_margin(drift_.get_total());
    proven_drift_total_ = std::min(proven_drift_total_, drift_.get_total() + margin);
    if (margin > Duration{}) {
      continue;
    }
    if (marked_records_.empty()) {
      marked_records_.assign(records.begin(), records.end());
    }
    for (const LocalTerminal& terminal : far_end.terminals) {
      if (auto& checkpoints = marked_records_[terminal.index].checkpoints; !checkpoints.empty()) {
        checkpoints.front().voltage_angle = VoltageAngle::make_unproven(is_60_hz_);
      }
    }
  }
  return marked_records_.empty() ? records : marked_records_;
}

void FarEndMonitor::send_due_probes(MessageSender& sender, Timestamp now) {
  for (auto& [substation, far_end] : far_ends_) {
    far_end.silence += kHeartbeatInterval;
    const bool is_supervision =
        far_end.silence >= kSupervisionInterval && far_end.silence % kSupervisionRetryInterval == Duration{};
    if (!is_supervision && far_end.offset.get_margin(drift_.get_total()) >= kRenewalMargin) {
      continue;
    }
    ClockProbe probe{.drift_total = drift_.get_total()};
    if (!is_supervision && !far_end.relays.empty()) {
      probe.relay = far_end.relays[far_end.relayed_count++ % far_end.relays.size()];
    }
    send_with_relay(sender, substation, probe, probe.relay, now);
  }
}

std::optional<BranchAngle> FarEndMonitor::find_angle(const FarEnd& far_end, Tick checkpoint_tick,
                                                     std::optional<ZoneId> zone) const {
  std::optional<BranchAngle> best;
  const Tick latest_tick = get_checkpoint_tick(tick_);
  if (records_.empty() || checkpoint_tick > latest_tick ||
      checkpoint_tick <= latest_tick - kCheckpointInterval * int{kMaxCheckpoints}) {
    return best;
  }
  const auto index = static_cast<std::size_t>((latest_tick - checkpoint_tick) / kCheckpointInterval);
  for (const LocalTerminal& terminal : far_end.terminals) {
    const auto& checkpoints = records_[terminal.index].checkpoints;
    const VoltageAngle angle = index < checkpoints.size() ? checkpoints[index].voltage_angle : VoltageAngle{};
    if (terminal.zone == zone.value_or(terminal.zone) && angle.is_known() &&
        (!best || angle.get_tolerance() < best->angle.get_tolerance())) {
      best = {terminal.zone, checkpoint_tick, angle};
    }
  }
  return best;
}

void FarEndMonitor::on_probe(const Envelope& envelope, const ClockProbe& probe, MessageSender& sender,
                             Timestamp now) const {
  ClockAnswer answer{.probe = probe, .probe_delay = envelope.received_at - envelope.sent_at};
  std::optional<NodeId> relay;
  if (const auto entry = far_ends_.find(envelope.sender); entry != far_ends_.end()) {
    // An idle receiver may not have computed the latest checkpoint yet.
    answer.branch_angle = find_angle(entry->second, get_checkpoint_tick(tick_ - kCheckpointInterval / 2));
    relay = std::ranges::count(entry->second.relays, probe.relay) > 0 ? probe.relay : std::nullopt;
  }
  send_with_relay(sender, envelope.sender, answer, relay, now);
}

void FarEndMonitor::on_answer(const Envelope& envelope, const ClockAnswer& answer) {
  const auto entry = far_ends_.find(envelope.sender);
  const Duration drift_total = answer.probe.drift_total;
  // A larger total is from an earlier process.
  if (entry == far_ends_.end() || drift_total < Duration{} || drift_total > drift_.get_total() ||
      answer.probe_delay < -kMaxDatagramAge || answer.probe_delay > kMaxDatagramAge) {
    return;
  }
  FarEnd& far_end = entry->second;
  proven_drift_total_ = {};
  far_end.silence = answer.probe.relay ? far_end.silence : Duration{};
  far_end.offset.add_round_trip({envelope.received_at - envelope.sent_at, answer.probe_delay}, drift_total);
  const std::optional<BranchAngle>& remote = answer.branch_angle;
  if (const auto local = remote ? find_angle(far_end, remote->checkpoint_tick, remote->zone) : std::nullopt) {
    if (remote->angle.is_known()) {
      // A fault on the branch can oppose the angles of one answer.
      const bool is_opposed = are_angles_opposed(local->angle, remote->angle);
      far_end.is_opposed = is_opposed && (!far_end.is_opposed.has_value() || far_end.was_last_angle_opposed);
      far_end.was_last_angle_opposed = is_opposed;
    }
    if (const std::optional<std::chrono::microseconds> error = bound_phase_offset(local->angle, remote->angle)) {
      far_end.offset.add_phase_offset(*error, Duration{1s} / local->angle.get_frequency_hz(), drift_total);
    }
  }
}

bool FarEndMonitor::has_unreachable_far_end() const {
  return std::ranges::any_of(far_ends_, [](const auto& entry) { return entry.second.silence >= kSupervisionTimeout; });
}

bool FarEndMonitor::may_have_reversed_vt(NodeId far_substation) const {
  std::optional<bool> are_all_opposed;
  for (const auto& [substation, far_end] : far_ends_) {
    if (!far_end.is_opposed.has_value()) {
      continue;
    }
    if (substation == far_substation) {
      return *far_end.is_opposed;
    }
    are_all_opposed = are_all_opposed.value_or(true) && *far_end.is_opposed;
  }
  return are_all_opposed.value_or(false);
}

std::vector<SubstationSnapshot::OffsetMargin> FarEndMonitor::make_snapshot() const {
  std::vector<SubstationSnapshot::OffsetMargin> margins;
  margins.reserve(far_ends_.size());
  for (const auto& [substation, far_end] : far_ends_) {
    margins.push_back({substation, far_end.offset.get_margin(drift_.get_total())});
  }
  return margins;
}

void FarEndMonitor::restore_snapshot(std::span<const SubstationSnapshot::OffsetMargin> margins) {
  proven_drift_total_ = {};
  for (const auto& [substation, margin] : margins) {
    if (const auto entry = far_ends_.find(substation); entry != far_ends_.end()) {
      entry->second.offset.restore_margin(margin, drift_.get_total());
    }
  }
}

}  // namespace wabp
