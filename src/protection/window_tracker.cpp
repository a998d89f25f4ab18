#include "protection/window_tracker.hpp"

#include <algorithm>
#include <cmath>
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
/// A detectable fault has twice the pickup current, so it operates the differential within half a cycle.
constexpr Duration kMaxOperateTime = 10ms;
/// In current units. Only the checkpoints of a faulted bus have a larger charging bound.
constexpr double kMaxChargingBound = 1000.0 * kCurrentUnitsPerPu;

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

bool has_flagged_terminal(ZoneRecords records, TerminalFlag flag) {
  return std::any_of(records.begin(), records.end(),
                     [flag](const TerminalRecord* record) { return record != nullptr && record->has_flag(flag); });
}

/// The checkpoints of a faulted bus read healthy, so a window that follows one may start long after its fault.
bool follows_bus_fault(ZoneRecords records) {
  return std::any_of(records.begin(), records.end(), [](const TerminalRecord* record) {
    return std::ranges::any_of(as_span(record->checkpoints), [](const Checkpoint& checkpoint) {
      return std::ldexp(checkpoint.currents.charging_bound, checkpoint.currents.exponent) > kMaxChargingBound;
    });
  });
}

}  // namespace

WindowTracker::WindowTracker(const ZoneConfig& zone, const TimingSettings& timing, Timestamp started_at)
    : zone_(zone), timing_(timing), started_at_(started_at), locked_until_(started_at + kMaxFaultDuration) {}

std::optional<Window> WindowTracker::on_records(Tick tick, ZoneRecords records, Timestamp received_at,
                                                bool is_forwarded) {
  const RuleResult result = evaluate_zone(zone_.id, zone_.kind, zone_.settings, tick, records);
  const bool is_usable = has_usable_evidence(records);
  const bool is_branch = is_branch_zone(zone_);
  const bool is_picked_up = is_branch && has_disturbed_terminal(records);
  if (is_usable) {
    update_lock(result, tick, records, is_forwarded);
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
  if (is_usable && is_branch) {
    track_differential(result, tick, records);
  }
  if (candidate_ && is_branch && tick >= candidate_->first_tick &&
      has_flagged_terminal(records, TerminalFlag::tripped)) {
    candidate_.reset();
  }
  return decision;
}

void WindowTracker::track_differential(const RuleResult& result, Tick tick, ZoneRecords records) {
  if (result.window) {
    if (candidate_ && tick >= candidate_->first_tick) {
      candidate_->first_operate_tick = std::min(candidate_->first_operate_tick, tick);
    }
  } else if (result.is_healthy || has_flagged_terminal(records, TerminalFlag::bus_faulted)) {
    last_restrained_tick_ = std::max(last_restrained_tick_, tick);
  }
}

void WindowTracker::update_lock(const RuleResult& result, Tick tick, ZoneRecords records, bool is_forwarded) {
  if (tick >= locked_until_ || tick <= std::max(last_fault_tick_, last_refusal_tick_)) {
    return;
  }
  // The peer forwards only the evidence of its decisions, so it has seen the zone healthy.
  const bool is_new_fault = std::exchange(is_lock_provisional_, false) && is_forwarded && result.is_trip;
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
  const std::optional<RefusalReason> obstacle = find_trip_obstacle(window, records, received_at);
  last_trip_start_ = window.start;
  locked_until_ = window.start + kMaxFaultDuration;
  if (obstacle) {
    candidate_ = Candidate{{window, *obstacle, find_deficient_substations(records)}, tick, tick, received_at};
    return std::nullopt;
  }
  candidate_.reset();
  return window;
}

std::optional<RefusalReason> WindowTracker::find_trip_obstacle(const Window& window, ZoneRecords records,
                                                               Timestamp received_at) const {
  if (window.start < started_at_) {
    return RefusalReason::before_start;
  }
  if (window.start <= last_refusal_tick_ || window.start < locked_until_ ||
      received_at >= get_window_close_time(window, zone_.settings, timing_) ||
      may_follow_peer_refusal(window, records, received_at)) {
    return RefusalReason::window_closed;
  }
  return std::nullopt;
}

bool WindowTracker::may_follow_peer_refusal(const Window& window, ZoneRecords records, Timestamp received_at) const {
  Tick operate_tick = candidate_ ? candidate_->first_operate_tick : Tick::max();
  if (is_branch_zone(zone_) && follows_bus_fault(records)) {
    operate_tick = std::min(operate_tick, last_restrained_tick_ + 1ms);
  }
  if (operate_tick >= window.start) {
    return false;
  }
  const Window earliest_window{window.zone, window.stage, to_tick(operate_tick - kMaxOperateTime)};
  return received_at + timing_.command_deadline >= get_window_close_time(earliest_window, zone_.settings, timing_);
}

void WindowTracker::on_answer(Tick tick, bool may_be_cleared, Timestamp received_at) {
  last_answered_tick_ = std::max(last_answered_tick_, tick);
  // An isolated or de-energized zone is healthy whether or not it was faulted before.
  if (!candidate_ || tick < candidate_->first_tick || last_fault_tick_ >= candidate_->first_tick ||
      (may_be_cleared && (tick > candidate_->first_tick + kMinClearingTime ||
                          candidate_->refusal.reason == RefusalReason::contradictory_evidence))) {
    return;
  }
  // A differential that operated for this long may have been a fault that ended without an open breaker.
  if (to_tick(tick - 2 * kMinClearingTime) > candidate_->first_operate_tick) {
    return;
  }
  if (tick >= candidate_->last_tick) {
    candidate_.reset();
    return;
  }
  candidate_->first_tick = candidate_->refusal.window.start = tick + 1ms;
  candidate_->opened_at = received_at;
  if (candidate_->first_operate_tick <= tick) {
    candidate_->first_operate_tick = Tick::max();
  }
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

void WindowTracker::lock_zone(Timestamp now) {
  is_lock_provisional_ |= now >= locked_until_;
  locked_until_ = now + kMaxFaultDuration;
}

void WindowTracker::on_clock_fault(Timestamp now) {
  started_at_ = std::min(started_at_, now);
  last_refusal_tick_ = std::min(last_refusal_tick_, to_tick(now));
  locked_until_ = std::min(locked_until_, now + kMaxFaultDuration);
  if (candidate_) {
    candidate_->opened_at = now;
  }
}

Timestamp WindowTracker::get_refusal_time(const Candidate& candidate, bool is_clock_good) const {
  const Window& window = candidate.refusal.window;
  const Timestamp close_at = get_window_close_time(window, zone_.settings, timing_);
  // A wrong clock still measures intervals, and the window started before the candidate opened.
  return is_clock_good ? std::max(close_at, candidate.opened_at + kAnswerTimeout)
                       : candidate.opened_at + (close_at - window.start);
}

std::optional<Refusal> WindowTracker::take_refusal(Timestamp now, bool is_clock_good) {
  if (!candidate_ || now < get_refusal_time(*candidate_, is_clock_good)) {
    return std::nullopt;
  }
  last_refusal_tick_ = to_tick(now);
  lock_zone(now);
  is_lock_provisional_ &= candidate_->first_operate_tick == Tick::max();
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
