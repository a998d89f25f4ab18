#include "protection/window_tracker.hpp"

#include <algorithm>
#include <utility>

namespace wabp {
namespace {

/// Local relays clear any fault within this time.
constexpr Duration kMaxFaultDuration = 500ms;
/// Least time that a candidate waits for the records of slower substations.
constexpr Duration kAnswerTimeout = 40ms;
/// Terminals stay picked up for at most this long after the refusal of the fault that picked them up.
constexpr Duration kDropoutTime = 40ms;
/// Breakers take longer than this to interrupt a fault.
constexpr Duration kMinClearingTime = 20ms;

bool is_branch_zone(const ZoneConfig& zone) {
  return zone.kind == ZoneKind::line || zone.kind == ZoneKind::transformer;
}

bool has_open_breaker(ZoneRecords records) {
  return std::any_of(records.begin(), records.end(),
                     [](const TerminalRecord* record) { return !record->has_flag(TerminalFlag::breaker_closed); });
}

bool has_usable_evidence(ZoneRecords records) {
  return std::all_of(records.begin(), records.end(),
                     [](const TerminalRecord* record) { return record != nullptr && record->is_usable(); });
}

bool has_undervoltage(ZoneRecords records) {
  return std::any_of(records.begin(), records.end(), [](const TerminalRecord* record) {
    return record->has_flag(TerminalFlag::breaker_closed) && record->has_flag(TerminalFlag::undervoltage);
  });
}

bool has_disturbed_terminal(ZoneRecords records) {
  return std::any_of(records.begin(), records.end(),
                     [](const TerminalRecord* record) { return record != nullptr && is_disturbed(record->direction); });
}

bool has_tripped_terminal(ZoneRecords records) {
  return std::any_of(records.begin(), records.end(), [](const TerminalRecord* record) {
    return record != nullptr && record->has_flag(TerminalFlag::tripped);
  });
}

}  // namespace

WindowTracker::WindowTracker(const ZoneConfig& zone, const TimingSettings& timing, Timestamp started_at)
    : zone_(zone), timing_(timing), started_at_(started_at), locked_until_(started_at + kMaxFaultDuration) {}

std::optional<Window> WindowTracker::on_records(Tick tick, ZoneRecords records, Timestamp received_at) {
  const RuleResult result = evaluate_zone(zone_.id, zone_.kind, zone_.settings, tick, records);
  const bool is_usable = has_usable_evidence(records);
  const bool is_branch = is_branch_zone(zone_);
  const bool is_picked_up = is_branch && has_disturbed_terminal(records);
  if (is_usable) {
    update_lock(result, tick, records);
  }
  std::optional<Window> decision;
  if (result.is_trip) {
    decision = on_trip(*result.window, tick, records, received_at);
  } else if (result.window) {
    add_candidate({*result.window, result.reason, find_deficient_substations(records)}, tick, received_at);
  } else if (is_picked_up && !is_usable) {
    // A reverse end alone proves nothing: an overlapping fault or a capacitive load reverses a faulted line's end too.
    add_candidate({{zone_.id, 1, tick}, result.reason, find_deficient_substations(records)}, tick, received_at);
  } else if (result.is_healthy || is_picked_up) {
    on_answer(tick, zone_.kind == ZoneKind::breaker_failure || has_open_breaker(records) || has_undervoltage(records),
              received_at);
  }
  if (candidate_ && is_branch && tick >= candidate_->first_tick && has_tripped_terminal(records)) {
    candidate_.reset();
  }
  return decision;
}

void WindowTracker::update_lock(const RuleResult& result, Tick tick, ZoneRecords records) {
  if (tick >= locked_until_ || tick <= std::max(last_fault_tick_, last_refusal_tick_)) {
    return;
  }
  // A trip rests on a healthy checkpoint, which find_trip_obstacle() compares with the refusal and the start.
  const bool is_new_fault = std::exchange(is_lock_provisional_, false) && result.is_trip;
  // Undervoltage or through current can hide a fault that is still there.
  const bool may_hide_fault = (zone_.kind != ZoneKind::breaker_failure && has_undervoltage(records)) ||
                              (is_branch_zone(zone_) && exceeds_pickup(zone_.settings, records, 100));
  if (is_new_fault || (result.is_healthy && !may_hide_fault)) {
    locked_until_ = {};
  }
}

std::optional<Window> WindowTracker::on_trip(const Window& window, Tick tick, ZoneRecords records,
                                             Timestamp received_at) {
  last_fault_tick_ = std::max(last_fault_tick_, tick);
  if (window.start <= last_trip_start_) {
    return std::nullopt;
  }
  const std::optional<RefusalReason> obstacle = find_trip_obstacle(window, received_at);
  last_trip_start_ = window.start;
  locked_until_ = window.start + kMaxFaultDuration;
  if (obstacle) {
    candidate_ = Candidate{{window, *obstacle, find_deficient_substations(records)}, tick, tick, received_at};
    return std::nullopt;
  }
  candidate_.reset();
  return window;
}

std::optional<RefusalReason> WindowTracker::find_trip_obstacle(const Window& window, Timestamp received_at) const {
  if (window.start < started_at_) {
    return RefusalReason::before_start;
  }
  if (window.start <= last_refusal_tick_ || window.start < locked_until_ ||
      received_at >= get_window_close_time(window, zone_.settings, timing_)) {
    return RefusalReason::window_closed;
  }
  return std::nullopt;
}

void WindowTracker::on_answer(Tick tick, bool may_be_cleared, Timestamp received_at) {
  last_answered_tick_ = std::max(last_answered_tick_, tick);
  // An isolated or de-energized zone is healthy whether or not it was faulted before.
  if (!candidate_ || tick < candidate_->first_tick || last_fault_tick_ >= candidate_->first_tick ||
      (may_be_cleared && (tick > candidate_->first_tick + kMinClearingTime ||
                          candidate_->refusal.reason == RefusalReason::contradictory_evidence))) {
    return;
  }
  if (tick >= candidate_->last_tick) {
    candidate_.reset();
    return;
  }
  candidate_->first_tick = candidate_->refusal.window.start = tick + 1ms;
  candidate_->opened_at = received_at;
}

void WindowTracker::add_candidate(const Refusal& refusal, Tick tick, Timestamp received_at) {
  const bool is_refused = refusal.window.start <= last_refusal_tick_ && tick < last_refusal_tick_ + kDropoutTime;
  const bool is_decided =
      tick <= last_fault_tick_ || (tick < locked_until_ && tick < last_fault_tick_ + timing_.window_length);
  if (tick <= last_answered_tick_ || is_refused || is_decided) {
    return;
  }
  if (!candidate_) {
    candidate_ = Candidate{refusal, tick, tick, received_at};
    candidate_->refusal.window.start =
        std::max({refusal.window.start, last_answered_tick_ + 1ms, last_refusal_tick_ + 1ms});
    return;
  }
  candidate_->last_tick = std::max(candidate_->last_tick, tick);
  // Every tick is incomplete until its last record arrives, so the most complete evaluation names the cause.
  Refusal& pending = candidate_->refusal;
  if (refusal.reason != RefusalReason::missing_frames ||
      (pending.reason == RefusalReason::missing_frames && refusal.substations.size() <= pending.substations.size())) {
    pending.reason = refusal.reason;
    pending.substations = refusal.substations;
  }
}

std::optional<Refusal> WindowTracker::take_refusal(Timestamp now) {
  if (!candidate_ || now < candidate_->opened_at + kAnswerTimeout ||
      now < get_window_close_time(candidate_->refusal.window, zone_.settings, timing_)) {
    return std::nullopt;
  }
  last_refusal_tick_ = to_tick(now);
  if (is_lock_provisional_ || now >= locked_until_) {
    is_lock_provisional_ = true;
    locked_until_ = now + kMaxFaultDuration;
  }
  return std::exchange(candidate_, std::nullopt)->refusal;
}

SubstationSet WindowTracker::find_deficient_substations(ZoneRecords records) const {
  SubstationSet substations;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const TerminalRecord* record = records[index];
    if (record == nullptr || record->is_degraded()) {
      add_substation(substations, zone_.terminals[index].substation);
    }
  }
  return substations;
}

}  // namespace wabp
