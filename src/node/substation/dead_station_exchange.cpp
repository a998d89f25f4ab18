#include "node/substation/dead_station_exchange.hpp"

namespace wabp {
namespace {

/// A substation that was heard within this time gets no probe, so two neighbors share one exchange.
constexpr Duration kProbeSuppressionTime = 40ms;
/// An echo continues for this many samples after the latest report that was none.
constexpr int kEchoSampleCount = 4;

}  // namespace

DeadStationExchange::DeadStationExchange(const SubstationConfig& config, MessageSender& sender, Timestamp started_at)
    : id_(config.id), sender_(sender) {
  for (const ZoneConfig& zone : config.zones) {
    if (!zone.dead_station) {
      continue;
    }
    zones_.push_back({DeadStationStore(zone), DeadStationSampler(config, zone),
                      &*std::ranges::find(config.areas, zone.area, &AreaConfig::id)});
    heard_at_[zone.dead_station->substation] = started_at;
    for (const NodeId far_end : zones_.back().store.get_far_ends()) {
      heard_at_[far_end] = started_at;
    }
  }
  heard_at_.erase(id_);
}

std::size_t DeadStationExchange::find_zone_index(ZoneId zone) const {
  return std::ranges::find(zones_, zone, [](const Zone& item) { return item.store.get_zone().id; }) - zones_.begin();
}

void DeadStationExchange::mark_heard(NodeId substation, Timestamp time) {
  if (const auto entry = heard_at_.find(substation); entry != heard_at_.end()) {
    entry->second = time;
  }
}

void DeadStationExchange::on_records(const Measurement& measurement, std::span<const TerminalRecord> records,
                                     Timestamp now) {
  for (Zone& zone : zones_) {
    if (measurement.tick.time_since_epoch() % get_sample_interval(zone.get_station()) == 0ms) {
      zone.sampler.add_sample(measurement, records);
      send_due_report(zone, now);
    }
  }
}

void DeadStationExchange::send_due_report(Zone& zone, Timestamp now) {
  const bool is_station_heard = is_heard(zone.get_station().substation, kStationSilenceTimeout, now);
  const bool is_echo = is_station_heard || !zone.sampler.is_report_due();
  if (is_echo && zone.sampler.get_report().tick > zone.echo_until) {
    return;
  }
  Message message = zone.sampler.get_report();
  auto& report = std::get<DeadStationReport>(message);
  report.zone = zone.store.get_zone().id;
  report.far_end = id_;
  report.config_hash = zone.store.get_hash();
  report.is_echo = is_echo;
  report.is_station_heard = is_station_heard;
  // After a stall, the ticks are too old to decide a window.
  if (!zone.store.add_report(report, now)) {
    return;
  }
  for (const NodeId far_end : zone.store.get_far_ends()) {
    if (far_end != id_) {
      sender_.send_message(far_end, message, now);
    }
  }
  for (const NodeId master : zone.area->masters) {
    sender_.send_message(master, message, now);
  }
}

void DeadStationExchange::send_probes(Timestamp now) {
  for (const auto& [substation, heard_at] : heard_at_) {
    if (now - heard_at >= kProbeSuppressionTime) {
      sender_.send_message(substation, StationProbe{}, now);
    }
  }
}

void DeadStationExchange::update_polarities(const FarEndMonitor& monitor) {
  for (Zone& zone : zones_) {
    zone.sampler.set_may_have_reversed_vt(monitor.may_have_reversed_vt(zone.get_station().substation));
  }
}

void DeadStationExchange::on_clock_fault(Timestamp now) {
  for (auto& [substation, heard_at] : heard_at_) {
    heard_at = now;
  }
  for (Zone& zone : zones_) {
    zone.store.discard_reports();
    zone.sampler.discard_samples();
    zone.echo_until = {};
  }
}

bool DeadStationExchange::on_message(const Envelope& envelope, const StationProbe& probe, Timestamp now) {
  mark_heard(envelope.sender, now);
  if (!probe.is_answer) {
    sender_.send_message(envelope.sender, StationProbe{.is_answer = true}, now);
  }
  return true;
}

bool DeadStationExchange::on_message(const Envelope& envelope, const DeadStationReport& report, Timestamp now) {
  const std::size_t index = find_zone_index(report.zone);
  if (index == zones_.size() || report.far_end != envelope.sender) {
    return false;
  }
  mark_heard(envelope.sender, now);
  if (Zone& zone = zones_[index]; zone.store.add_report(report, now) && !report.is_echo) {
    zone.echo_until =
        std::max(zone.echo_until, report.tick + kEchoSampleCount * get_sample_interval(zone.get_station()));
  }
  return true;
}

bool DeadStationExchange::on_message(const Envelope& envelope, const StationHeard& message, Timestamp now) {
  const std::size_t index = find_zone_index(message.zone);
  if (index == zones_.size() || !is_master(*zones_[index].area, envelope.sender)) {
    return false;
  }
  mark_heard(zones_[index].get_station().substation, now);
  return true;
}

Tick DeadStationExchange::get_next_send_tick(Tick tick, Timestamp now) const {
  Tick next_tick = Tick::max();
  for (const Zone& zone : zones_) {
    if (tick < zone.echo_until ||
        (zone.sampler.has_recent_change() && !is_heard(zone.get_station().substation, kStationSilenceTimeout, now))) {
      const std::chrono::milliseconds interval = get_sample_interval(zone.get_station());
      next_tick = std::min(next_tick, tick - tick.time_since_epoch() % interval + interval);
    }
  }
  return next_tick;
}

Verdict DeadStationExchange::verify_window(const Window& window, const ZoneSettings& settings, Tick evidence_tick,
                                           Timestamp now, Evidence& evidence) const {
  const Zone& zone = zones_[find_zone_index(window.zone)];
  if (is_heard(zone.get_station().substation, kStationSilenceTimeout, now) || evidence_tick < window.start ||
      evidence_tick > to_tick(window.start + kMaxDeadStationEvidenceAge)) {
    return Verdict::rule_not_satisfied;
  }
  // If a report of `evidence_tick` was lost on the way to this substation, that of a later tick replaces it.
  for (Tick tick = evidence_tick; tick <= window.start + kMaxDeadStationEvidenceAge;
       tick += get_sample_interval(zone.get_station())) {
    if (!zone.store.is_complete(tick)) {
      continue;
    }
    const RuleResult result =
        evaluate_dead_station(zone.store.get_zone(), settings, tick, zone.store.find_reports(tick));
    if (result.is_trip && result.window == window) {
      evidence = zone.store.make_evidence(tick);
      return Verdict::executed;
    }
    if (tick == evidence_tick) {
      return Verdict::rule_not_satisfied;
    }
  }
  return Verdict::not_persistent;
}

std::optional<DryRunVerdict> DeadStationExchange::find_evidence_error(ZoneId zone_id, Timestamp now) const {
  const Zone& zone = zones_[find_zone_index(zone_id)];
  if (zone.sampler.has_single_core()) {
    return DryRunVerdict{Verdict::rule_not_satisfied};
  }
  const auto is_reachable = [&](NodeId far_end) { return far_end == id_ || is_heard(far_end, kDryRunLifetime, now); };
  const DeadStationReport& report = zone.sampler.get_report();
  const bool lacks_voltage = !zone.sampler.has_sound_vt() && zone.store.get_far_ends().size() == 1;
  if (lacks_voltage || now - report.tick > kDryRunLifetime ||
      !report.samples.back().has_flag(DeadStationSample::kIsUsableBit) ||
      !std::ranges::all_of(zone.store.get_far_ends(), is_reachable)) {
    return DryRunVerdict{Verdict::incomplete_evidence};
  }
  return std::nullopt;
}

}  // namespace wabp
