#include "substation/refusal_reporter.hpp"

#include "protection/fault_rule.hpp"

namespace wabp {
namespace {

/// A master has received every frame of a window this long after it closes.
constexpr Duration kMasterReportDelay = 30ms;
/// The last heartbeat without the alarm may wait for a frame, and then has to expire.
constexpr Duration kAnnouncementTime = kHeartbeatInterval + kHeartbeatLifetime;
/// Allows for three lost heartbeats in a row.
constexpr Duration kHeartbeatTimeout = 5 * kHeartbeatInterval;
/// Allows for one lost heartbeat of each master.
constexpr Duration kJointSilenceTimeout = 2 * kHeartbeatInterval + 5ms;
/// Longest wait for a master's disk.
constexpr Duration kMaxReportDelay = 2s;
/// After a longer gap, the direction elements have no reference from before it.
constexpr Duration kMaxBridgedGap = 2 * kCheckpointInterval;
constexpr std::size_t kSuspectsPerZone = 16;

}  // namespace

RefusalReporter::RefusalReporter(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                                 const CommandExecutor& executor, Timestamp started_at)
    : station_(station),
      area_(area),
      zones_(zones),
      executor_(executor),
      covered_until_(zones.size()),
      masters_heard_at_{started_at, {}},
      start_monotonic_(station.clock_monitor.get_monotonic_time()) {
  suspects_.reserve(kSuspectsPerZone * zones.size());
}

void RefusalReporter::on_records(Tick tick, std::span<const TerminalRecord> records) {
  detect_measurement_gap(tick);
  last_measured_tick_ = tick;
  last_measured_monotonic_ = station_.clock_monitor.get_monotonic_time();
  if (!station_.monitor.is_picked_up()) {
    return;
  }
  for (std::size_t zone_index = 0; zone_index < zones_.size(); ++zone_index) {
    detect_suspect(zone_index, tick, records);
  }
}

void RefusalReporter::detect_suspect(std::size_t zone_index, Tick tick, std::span<const TerminalRecord> records) {
  const ZoneConfig& zone = *zones_[zone_index].config;
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> zone_records;
  for (const std::optional<std::size_t>& index : zones_[zone_index].terminal_indices) {
    zone_records.push_back(index ? &records[*index] : nullptr);
  }
  if (const auto window = evaluate_zone(zone.id, zone.kind, zone.settings, tick, as_span(zone_records)).window) {
    add_suspect(zone_index, *window, tick);
  }
}

void RefusalReporter::UnreportedInterval::extend(Tick added_from, Tick added_until) {
  if (from >= until) {
    from = std::max(from, added_from);
  }
  until = std::max(until, std::min(added_until, added_from + kMaxRefusedOutage));
}

void RefusalReporter::detect_measurement_gap(Tick tick) {
  if (last_measured_tick_ && tick > *last_measured_tick_ + kMaxBridgedGap) {
    gap_.extend(*last_measured_tick_, tick);
  }
}

void RefusalReporter::on_outage_notice(const OutageNotice& outage, Timestamp now) {
  if (outage.until > outage.from + kMaxRefusedOutage) {
    refuse_before_start(outage.from + kMaxRefusedOutage, now);
  }
  // The master repeats the notice of a later outage.
  if (outage_.from < outage_.until && outage.from > outage_.until) {
    return;
  }
  // The first checkpoint after a start gives the direction elements their reference.
  outage_.extend(outage.from, outage.until + kCheckpointInterval);
}

void RefusalReporter::on_restart_notice(const RestartNotice& notice, Timestamp now) {
  refuse_before_start(notice.unreported_from, now);
}

void RefusalReporter::on_coverage_notice(const CoverageNotice& notice, Timestamp now) {
  restart_gap_.on_coverage_notice(notice, get_start_tick(now), get_uptime());
}

void RefusalReporter::refuse_before_start(Tick from, Timestamp now) {
  if (from < std::min(get_start_tick(now), refused_before_start_from_)) {
    refused_before_start_from_ = std::min(from, restart_gap_.take_start());
    refuse_all_zones(refused_before_start_from_, get_start_tick(now), RefusalReason::before_start, now);
  }
}

void RefusalReporter::refuse_all_zones(Tick first_start, Tick last_start, RefusalReason reason, Timestamp now) {
  for (const LocalZone& zone : zones_) {
    if (zone.config->kind != ZoneKind::breaker_failure) {
      log_refusal({{zone.config->id, 1, first_start}, reason, {station_.config.id}}, last_start, now);
    }
  }
}

void RefusalReporter::refuse_suspect(const Suspect& suspect, Timestamp now) {
  log_refusal({suspect.window, RefusalReason::no_holder}, suspect.window.start, now);
}

void RefusalReporter::report_first_window(UnreportedInterval& interval, Timestamp now) {
  if (interval.from >= interval.until) {
    return;
  }
  refuse_all_zones(interval.from, interval.from, RefusalReason::missing_frames, now);
  interval.from = to_tick(interval.from + area_.timing.window_length);
}

void RefusalReporter::add_suspect(std::size_t zone_index, const Window& window, Tick tick) {
  // Consecutive suspect windows cover a long pickup, because a second fault may begin during it.
  Tick& covered_until = covered_until_[zone_index];
  if (tick < covered_until && covered_until < tick + kMaxReportDelay) {
    return;
  }
  if (suspects_.size() == suspects_.capacity()) {
    refuse_suspect(suspects_.front(), tick);
    suspects_.erase(suspects_.begin());
  }
  const Window suspect_window{window.zone, window.stage, tick};
  const Timestamp close_at = get_window_close_time(suspect_window, zones_[zone_index].config->settings, area_.timing);
  covered_until = to_tick(close_at);
  suspects_.push_back({zone_index, suspect_window, close_at, std::ranges::max(masters_heard_at_) + kHeartbeatTimeout});
}

void RefusalReporter::on_heartbeat(const Envelope& envelope, const MasterHeartbeat& heartbeat) {
  if (heartbeat.holds_authority) {
    holder_heard_at_ = envelope.received_at;
  }
  if (!heartbeat.is_clock_good) {
    return;
  }
  const std::size_t master_index = get_master_index(area_, envelope.sender);
  masters_heard_at_[master_index] = envelope.received_at;
  confirmed_until_[master_index] = heartbeat.reported_until;
  const auto is_observed = [&](const Suspect& suspect) { return heartbeat.reported_from <= suspect.window.start; };
  const auto has_holder = [&](const Suspect& suspect) { return holder_heard_at_ >= suspect.window.start; };
  std::erase_if(suspects_, [&](const Suspect& suspect) {
    return is_observed(suspect) && has_holder(suspect) &&
           heartbeat.reported_until >= suspect.close_at + kMasterReportDelay;
  });
  // The master observes these windows, and its report is not yet durable.
  for (Suspect& suspect : suspects_) {
    if (is_observed(suspect)) {
      const Timestamp latest_report = suspect.close_at + (has_holder(suspect) ? kMaxReportDelay : kHeartbeatTimeout);
      suspect.report_at =
          std::max(suspect.report_at, std::min(envelope.received_at + kHeartbeatTimeout, latest_report));
    }
  }
}

void RefusalReporter::on_timer(Timestamp now, Timestamp drained_until) {
  restart_gap_.read_start(station_.log, get_start_tick(now), get_uptime());
  if (restart_gap_.is_refusal_due(get_uptime() - (now - drained_until))) {
    refuse_before_start(restart_gap_.take_start(), now);
  }
  detect_measurement_gap(to_tick(drained_until - kMaxBridgedGap));
  report_first_window(gap_, now);
  report_first_window(outage_, now);
  std::erase_if(suspects_, [&](const Suspect& suspect) {
    // A pickup this close to an execution belongs to the fault that was tripped.
    const Timestamp executed_at = executor_.get_last_execution_time(suspect.zone_index);
    if (std::chrono::abs(executed_at - suspect.window.start) <= 2 * area_.timing.window_length) {
      return true;
    }
    if (drained_until < std::min(suspect.report_at, get_silence_deadline())) {
      return false;
    }
    refuse_suspect(suspect, now);
    return true;
  });
}

void RefusalReporter::on_clock_fault(Timestamp now) {
  masters_heard_at_ = {now, {}};
  gap_ = {};
  if (last_measured_tick_) {
    last_measured_tick_ = to_tick(now - (station_.clock_monitor.get_monotonic_time() - last_measured_monotonic_));
  }
  last_refusal_at_ = std::min(last_refusal_at_, now);
  for (Suspect& suspect : suspects_) {
    suspect.report_at = now + area_.timing.window_length + kHeartbeatTimeout;
  }
}

Timestamp RefusalReporter::get_silence_deadline() const {
  const auto [earlier, later] = std::ranges::minmax(masters_heard_at_);
  return later + (later - earlier < kJointSilenceTimeout ? kJointSilenceTimeout : kHeartbeatTimeout);
}

void RefusalReporter::log_refusal(const Refusal& refusal, Tick last_start, Timestamp now) {
  last_refusal_at_ = now;
  const Timestamp final_at =
      std::max(last_start + get_deferral_time(area_.timing), now + kAnnouncementTime + area_.timing.command_deadline);
  station_.log.append_entry(RefusalEntry{.reporter = station_.config.id, .refusal = refusal, .time = final_at});
}

bool RefusalReporter::has_recent_refusal(Timestamp now) const {
  return now < last_refusal_at_ + kAnnouncementTime + area_.timing.command_deadline;
}

bool RefusalReporter::has_unconfirmed_suspect() const {
  return !suspects_.empty() && suspects_.back().window.start > std::ranges::max(confirmed_until_);
}

bool RefusalReporter::is_holder_silent(Timestamp now) const { return now - holder_heard_at_ > kHeartbeatTimeout; }

}  // namespace wabp
