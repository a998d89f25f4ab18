#include "node/substation/refusal_reporter.hpp"

#include "common/core/capacity.hpp"
#include "protection/rule/fault_rule.hpp"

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
constexpr std::size_t kSuspectsPerZone = 16;

/// One end of a branch cannot tell a new fault from the rest of an earlier disturbance.
std::optional<Tick> find_local_onset(const ZoneConfig& zone, const Window& window) {
  return is_branch_zone(zone) ? std::nullopt : std::optional(window.start);
}

}  // namespace

RefusalReporter::RefusalReporter(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                                 const CommandExecutor& executor, CoverageReporter& coverage)
    : station_(station),
      area_(area),
      zones_(zones),
      executor_(executor),
      coverage_(coverage),
      covered_until_(zones.size()),
      is_zone_shared_(zones.size(), {true, true}),
      masters_heard_at_{station.clock_monitor.get_monotonic_time(), kDistantPast} {
  suspects_.reserve(kSuspectsPerZone * zones.size());
}

void RefusalReporter::on_records(Tick tick, std::span<const TerminalRecord> records) {
  if (tick <= std::exchange(last_tick_, tick)) {
    // A window that a wrong clock dated must not suppress a pickup when its ticks repeat.
    for (Tick& covered_until : covered_until_) {
      covered_until = std::min(covered_until, tick);
    }
  }
  if (!station_.monitor.is_picked_up()) {
    return;
  }
  for (std::size_t zone_index = 0; zone_index < zones_.size(); ++zone_index) {
    // Consecutive suspect windows cover a long pickup, because a second fault may begin during it.
    if (tick >= covered_until_[zone_index]) {
      detect_suspect(zone_index, tick, records);
    }
  }
  coverage_.on_pickup(tick);
}

void RefusalReporter::detect_suspect(std::size_t zone_index, Tick tick, std::span<const TerminalRecord> records) {
  const ZoneConfig& zone = *zones_[zone_index].config;
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> zone_records;
  for (const std::optional<std::size_t>& index : zones_[zone_index].terminal_indices) {
    zone_records.push_back(index ? &records[*index] : nullptr);
  }
  const RuleResult result = evaluate_zone(zone.id, zone.kind, zone.settings, tick, as_span(zone_records));
  const Window window = result.window.value_or(Window{zone.id, 1, result.delayed_start.value_or(tick)});
  if ((result.window || result.delayed_start) &&
      !is_pickup_executed(zone_index, tick, find_local_onset(zone, window))) {
    add_suspect(zone_index, window, tick);
  }
}

bool RefusalReporter::is_pickup_executed(std::size_t zone_index, Tick start, std::optional<Tick> onset) const {
  const auto& [window, result] = executor_.get_last_execution(zone_index);
  const Duration window_length = area_.timing.window_length;
  return start <= result.time ? window.start <= start + window_length
                              : onset == window.start && start <= result.time + 2 * window_length;
}

void RefusalReporter::add_suspect(std::size_t zone_index, const Window& window, Tick tick) {
  Tick& covered_until = covered_until_[zone_index];
  if (!check_capacity(suspects_, Capacity::suspect_windows)) {
    refuse_suspect(suspects_.front(), tick);
    suspects_.erase(suspects_.begin());
  }
  const Window suspect_window{window.zone, window.stage, tick};
  const Timestamp close_at = get_window_close_time(suspect_window, zones_[zone_index].config->settings, area_.timing);
  covered_until = to_tick(close_at);
  coverage_.on_suspect({tick, covered_until});
  suspects_.push_back({zone_index, suspect_window, close_at, station_.clock_monitor.to_monotonic(tick),
                       std::ranges::max(masters_heard_at_) + kHeartbeatTimeout, get_clock_error(),
                       station_.clock_monitor.is_good() && tick >= repeated_until_,
                       find_local_onset(*zones_[zone_index].config, window)});
}

Duration RefusalReporter::get_clock_error() const {
  const Duration step = station_.clock_monitor.estimate_error();
  return std::chrono::abs(step) >= kMaxTickRegression ? step : Duration{};
}

void RefusalReporter::update_shared_zones(std::size_t master_index, const MasterHeartbeat& heartbeat) {
  zone_listings_[master_index].add_page(heartbeat.zone_digest, heartbeat.zone_hashes);
  for (std::size_t index = 0; index < zones_.size(); ++index) {
    is_zone_shared_[index][master_index] = zone_listings_[master_index].is_shared(index);
  }
}

std::optional<TickInterval> RefusalReporter::find_unshared_quiet_interval(std::size_t master_index) const {
  std::optional<TickInterval> interval;
  for (std::size_t index = 0; index < zones_.size(); ++index) {
    if (!is_zone_shared_[index][master_index]) {
      interval = {std::max(interval.value_or(TickInterval{}).from, covered_until_[index]), last_tick_};
    }
  }
  return interval;
}

void RefusalReporter::on_heartbeat(const Envelope& envelope, const MasterHeartbeat& heartbeat) {
  // A datagram from before a backward step has a receive time in the future.
  const Duration received_at =
      std::min(station_.clock_monitor.to_monotonic(envelope.received_at), station_.clock_monitor.get_monotonic_time());
  if (heartbeat.holds_authority) {
    holder_heard_at_ = received_at;
  }
  const std::size_t master_index = get_master_index(area_, envelope.sender);
  update_shared_zones(master_index, heartbeat);
  if (!heartbeat.is_clock_good) {
    return;
  }
  masters_heard_at_[master_index] = received_at;
  confirmed_until_[master_index] = heartbeat.reported_until;
  // A master's coverage begins one checkpoint into a run of frames.
  const Tick observed_from = heartbeat.reported_from + kCheckpointInterval;
  const auto is_observed = [&](const FaultCandidate& suspect) {
    return is_zone_shared_[suspect.zone_index][master_index] && observed_from <= suspect.window.start;
  };
  const auto has_holder = [&](const FaultCandidate& suspect) { return holder_heard_at_ >= suspect.opened_at; };
  coverage_.on_master_coverage(master_index, {heartbeat.reported_from, heartbeat.reported_until});
  std::erase_if(suspects_, [&](const FaultCandidate& suspect) {
    const bool is_confirmed = is_observed(suspect) && has_holder(suspect) &&
                              heartbeat.reported_until >= suspect.close_at + kMasterReportDelay;
    if (is_confirmed && suspect.window.start < heartbeat.no_report_from) {
      coverage_.on_delegated_report({suspect.window.start, to_tick(suspect.close_at)});
    }
    return is_confirmed;
  });
  // The master observes these windows, and its report is not yet durable.
  for (FaultCandidate& suspect : suspects_) {
    if (is_observed(suspect)) {
      const Duration latest_report = suspect.opened_at + (suspect.close_at - suspect.window.start) +
                                     (has_holder(suspect) ? kMaxReportDelay : kHeartbeatTimeout);
      suspect.report_at = std::max(suspect.report_at, std::min(received_at + kHeartbeatTimeout, latest_report));
    }
  }
}

void RefusalReporter::on_timer(Timestamp now, Timestamp drained_until) {
  std::erase_if(suspects_, [&](const FaultCandidate& suspect) {
    if (is_pickup_executed(suspect.zone_index, suspect.window.start, suspect.onset)) {
      // The execution reports no later fault, so the next pickup needs a suspect of its own.
      Tick& covered_until = covered_until_[suspect.zone_index];
      covered_until = covered_until == to_tick(suspect.close_at) ? std::min(covered_until, last_tick_) : covered_until;
      return true;
    }
    if (station_.clock_monitor.to_monotonic(drained_until) < std::min(suspect.report_at, get_silence_deadline())) {
      return false;
    }
    refuse_suspect(suspect, now);
    return true;
  });
}

void RefusalReporter::on_clock_fault() {
  repeated_until_ = station_.clock_monitor.get_trusted_until();
  for (FaultCandidate& suspect : suspects_) {
    suspect.is_date_reliable = false;
  }
}

Duration RefusalReporter::get_silence_deadline() const {
  const auto [earlier, later] = std::ranges::minmax(masters_heard_at_);
  return later + (later - earlier < kJointSilenceTimeout ? kJointSilenceTimeout : kHeartbeatTimeout);
}

void RefusalReporter::refuse_suspect(const FaultCandidate& suspect, Timestamp now) {
  last_refusal_at_ = station_.clock_monitor.get_monotonic_time();
  Refusal refusal{suspect.window, RefusalReason::no_holder};
  if (std::ranges::count(is_zone_shared_[suspect.zone_index], false) > 0) {
    refusal.reason = RefusalReason::config_mismatch;
  } else if (!suspect.is_date_reliable) {
    // The masters' coverage of a wrong or repeated date must not supersede the refusal.
    refusal.reason = RefusalReason::bad_quality;
  }
  refusal.window.start = to_tick(suspect.window.start - suspect.clock_error);
  const ZoneConfig& zone = *zones_[suspect.zone_index].config;
  const Duration deferral_time =
      std::max(get_zone_deferral_time(zone.settings, area_.timing),
               get_zone_deferral_time(zone.alternate_settings.value_or(zone.settings), area_.timing));
  const Timestamp final_at = std::max(refusal.window.start + deferral_time,
                                      now - get_clock_error() + kAnnouncementTime + area_.timing.command_deadline);
  station_.log.append_entry(RefusalEntry{station_.config.id, refusal, final_at});
  coverage_.on_own_report(to_tick(suspect.close_at - suspect.clock_error));
}

Tick RefusalReporter::get_first_pending_start() const {
  // After a backward clock step, the oldest suspect is not the earliest.
  Tick start = Tick::max();
  for (const FaultCandidate& suspect : suspects_) {
    start = std::min(start, suspect.window.start);
  }
  return start;
}

bool RefusalReporter::has_recent_refusal() const {
  return station_.clock_monitor.get_monotonic_time() <
         last_refusal_at_ + kAnnouncementTime + area_.timing.command_deadline;
}

bool RefusalReporter::has_unconfirmed_suspect() const {
  return !suspects_.empty() && suspects_.back().window.start > std::ranges::max(confirmed_until_);
}

bool RefusalReporter::is_holder_silent() const {
  return station_.clock_monitor.get_monotonic_time() - holder_heard_at_ > kHeartbeatTimeout;
}

}  // namespace wabp
