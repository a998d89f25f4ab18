#include "protection/rule/window_tracker.hpp"

#include <algorithm>
#include <utility>

#include "protection/rule/fault_free.hpp"
#include "protection/rule/one_core/ct_error_check.hpp"
#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

/// Least time that a candidate waits for the records of slower substations.
constexpr Duration kAnswerTimeout = 40ms;
/// Breakers take longer than this to interrupt a fault.
constexpr Duration kMinClearingTime = 20ms;
/// Local relays clear any fault within this time.
constexpr Duration kMaxClearingTime = 1s;
/// A detectable fault has twice the pickup current, so it operates the differential within half a cycle.
constexpr Duration kMaxOperateTime = 10ms;
/// The phasor filter shows a fault that operates the differential for longer than this.
constexpr Duration kMinFaultVisibility = 8ms;

/// Returns whether the checkpoints in `record` of `tick` allow a change of current between `from` and `until`.
bool has_current_changed(const TerminalRecord& record, Tick tick, Tick from, Tick until) {
  Tick checkpoint_tick = get_checkpoint_tick(tick);
  for (const Checkpoint& checkpoint : record.checkpoints) {
    const std::chrono::milliseconds offset{checkpoint.change_offset_ms};
    if (checkpoint.is_usable() && offset < kCheckpointInterval && checkpoint_tick + offset < until &&
        from < checkpoint_tick + kCheckpointInterval) {
      return true;
    }
    checkpoint_tick -= kCheckpointInterval;
  }
  return false;
}

/// Returns whether `record` of `tick` shows that its bus section has been balanced since `from`.
bool has_bus_stayed_balanced(const TerminalRecord& record, Tick tick, Tick from) {
  return !record.has_flag(TerminalFlag::bus_unbalanced) && !record.is_degraded() &&
         (record.bus_age_ms == 0 || tick - std::chrono::milliseconds{record.bus_age_ms - 1} < from);
}

std::int64_t find_largest_current(const TerminalRecord& record) {
  const auto get_current = [&](std::size_t phase) { return compute_magnitude(decode_phase(record.currents, phase)); };
  return std::max({get_current(0), get_current(1), get_current(2)});
}

bool has_failed_single_core(const TerminalRecord* record) {
  return record != nullptr && !record->is_usable() && record->is_ct_unverified();
}

/// Returns whether one of the complete `records` of `tick` reports the execution of `window`.
bool reports_trip(ZoneRecords records, Tick tick, const Window& window) {
  return std::ranges::any_of(records, [&](const TerminalRecord* record) {
    return record->has_flag(TerminalFlag::tripped) && !record->has_flag(TerminalFlag::breaker_failed) &&
           tick - std::chrono::milliseconds{record->since_age_ms} == window.start;
  });
}

/// Returns whether `records`, which trip `zone`, show that their substation has the same breakers for it.
bool has_same_breakers(const ZoneConfig& zone, ZoneRecords records) {
  const BreakerDigest digest = compute_breaker_digest(zone);
  return std::ranges::any_of(records, [&](const TerminalRecord* record) {
    return record->has_flag(TerminalFlag::breaker_failed) == (zone.kind == ZoneKind::breaker_failure) &&
           record->breaker_digest.value_or(digest) == digest;
  });
}

}  // namespace

WindowTracker::WindowTracker(const ZoneConfig& zone, const TimingSettings& timing, Timestamp started_at,
                             const ConflictBounds& horizon)
    : zone_(zone),
      timing_(timing),
      horizon_(horizon),
      started_at_(started_at),
      is_recoverable_(zone.kind == ZoneKind::breaker_failure) {}

[[gnu::flatten]] std::optional<Window> WindowTracker::on_records(Tick tick, ZoneRecords records, Timestamp received_at,
                                                                 bool is_forwarded) {
  const RecordSummary summary(records);
  RuleResult result = evaluate_zone(zone_.id, zone_.kind, zone_.settings, tick, summary);
  if (result.is_trip && standing_differential_.explains_mismatch(zone_.settings, records)) {
    result = {.window = result.window, .reason = RefusalReason::contradictory_evidence};
  }
  const bool is_usable = summary.has_usable_evidence();
  if (apply_trip_delay(tick, summary, result, received_at) && !is_forwarded) {
    result = {.delayed_start = result.window->start};
  }
  // The candidate of an earlier disturbance must not become final while a later fault waits for its trip.
  if (candidate_ && result.delayed_start > get_candidate_window().start) {
    candidate_->opened_at = std::max(candidate_->opened_at, received_at);
  }
  const bool is_branch = is_branch_zone(zone_);
  const bool is_picked_up = is_branch && summary.has_disturbed_terminal();
  if (summary.has_flag(TerminalFlag::bad_quality)) {
    last_unobserved_tick_ = std::max(last_unobserved_tick_, tick);
  }
  track_reclose(tick, summary, result.is_healthy);
  if (zone_.kind != ZoneKind::breaker_failure) {
    interruption_.add_records(zone_, tick, summary, result.is_trip);
  }
  const bool had_candidate_ended = candidate_ && has_candidate_ended();
  if (is_usable && zone_.kind != ZoneKind::breaker_failure) {
    track_fault_state(result, tick, summary);
    track_filled_gap(tick);
  }
  std::optional<Window> decision;
  if (result.is_trip) {
    decision = on_trip(*result.window, tick, summary, received_at);
    last_fault_tick_ = std::max(last_fault_tick_, tick);
  } else if (result.window || (is_picked_up && !is_usable)) {
    on_suspected_fault(result.window.value_or(Window{zone_.id, 1, tick}), result.reason, tick, summary, received_at);
  } else if (is_branch && is_usable && !result.is_healthy && summary.has_flag(TerminalFlag::tripped) &&
             (follows_reclose(tick) ||
              (interruption_.follows_interruption(tick) && has_reportable_mismatch(zone_.settings, records)))) {
    // A stuck breaker, or an end without infeed, still reports the previous window.
    on_suspected_fault({zone_.id, 1, tick}, RefusalReason::window_closed, tick, summary, received_at);
  } else if (result.is_healthy || is_picked_up) {
    on_answer(tick,
              zone_.kind == ZoneKind::breaker_failure || summary.get_closed_count() < records.size() ||
                  summary.has_undervoltage(),
              received_at);
  }
  if (candidate_ && is_branch && !had_candidate_ended && summary.has_flag(TerminalFlag::tripped) &&
      is_candidate_tripped(tick, records)) {
    on_candidate_tripped(tick, records);
  }
  return decision;
}

bool WindowTracker::apply_trip_delay(Tick tick, const RecordSummary& summary, const RuleResult& result,
                                     Timestamp received_at) {
  if (zone_.settings.trip_delay <= 0ms || zone_.kind == ZoneKind::breaker_failure || !summary.has_usable_evidence()) {
    return false;
  }
  if (const std::optional<EpisodeReport> report = episodes_.add_records(zone_, tick, summary, result)) {
    on_episode_end(*report, received_at);
  }
  // `episodes_` ignores the late records that fill a gap, and they may be the only ones of a fault that has ended.
  if (result.delayed_start && tick <= last_long_gap_tick_ && tick < last_interruption_tick_ &&
      !usable_ticks_.contains(tick) && !is_tick_reported(tick)) {
    const Window window{zone_.id, 1, std::max(*result.delayed_start, refused_until_)};
    add_hidden_candidate(
        {window, RefusalReason::missing_frames, candidate_ ? candidate_->refusal.substations : SubstationSet{}}, tick,
        received_at);
    candidate_->refusal.window.start = std::min(get_candidate_window().start, window.start);
    candidate_->first_tick = std::min(candidate_->first_tick, tick);
  }
  return result.is_trip && !episodes_.get_timer().permits_trip(zone_, *result.window, tick, summary.get_records());
}

void WindowTracker::on_periodic_records(Tick tick, ZoneRecords records) {
  standing_differential_.add_records(zone_.settings, tick, RecordSummary(records));
}

bool WindowTracker::has_report_after(Tick tick) const {
  return get_last_fault_tick() + kCheckpointInterval >= tick || refused_until_ > tick;
}

void WindowTracker::on_episode_end(const EpisodeReport& report, Timestamp received_at) {
  if (report.start <= last_fault_tick_) {
    return;
  }
  if (!report.is_cleared || clearances_.size() == clearances_.capacity()) {
    add_hidden_candidate({{zone_.id, 1, report.start}, RefusalReason::contradictory_evidence}, report.end - 1ms,
                         received_at);
    if (candidate_) {
      candidate_->is_followed |= report.is_followed && zone_.busbar_breakers;
    }
    return;
  }
  if (candidate_ && get_candidate_window().start >= report.start - kCheckpointInterval) {
    candidate_.reset();
  }
  clearances_.push_back({report.start, received_at});
  refused_until_ = std::max(refused_until_, to_tick(report.end + (report.is_followed ? 0ms : kPhasorDecayTime)));
}

std::optional<Refusal> WindowTracker::take_due_clearance(Timestamp now, bool is_clock_good) {
  const Window window{zone_.id, 1, get_clearance_start()};
  if (clearances_.empty() || now < get_report_time(window, clearances_.front().detected_at, is_clock_good)) {
    return std::nullopt;
  }
  clearances_.erase(clearances_.begin());
  return Refusal{window, RefusalReason::cleared_by_main};
}

void WindowTracker::track_reclose(Tick tick, const RecordSummary& summary, bool is_healthy) {
  if (last_reclose_tick_ < last_isolated_tick_ && last_isolated_tick_ < tick &&
      summary.has_flag(TerminalFlag::breaker_closed)) {
    last_reclose_tick_ = tick;
  }
  // The record of an invalid reading has no position and no trip flag.
  if (tick <= closed_count_tick_ || !summary.is_complete() ||
      (summary.has_flag(TerminalFlag::bad_quality) &&
       std::ranges::any_of(summary.get_records(), &TerminalRecord::is_unmeasured))) {
    return;
  }
  // A zone with a stuck breaker recloses without having been isolated.
  const std::size_t closed_count = summary.get_closed_count();
  const bool has_closed = std::exchange(closed_count_, closed_count) < closed_count;
  // A breaker without a position input ends its trip when it has interrupted, and may reclose at any time after that.
  const auto untripped_count = std::ranges::count_if(summary.get_records(), [](const TerminalRecord* record) {
    return record->has_flag(TerminalFlag::breaker_closed) && !record->has_flag(TerminalFlag::tripped);
  });
  const bool has_trip_ended = std::exchange(untripped_count_, untripped_count) < untripped_count &&
                              (is_healthy || last_interruption_tick_ > last_fault_tick_);
  if ((has_closed || has_trip_ended) && last_fault_tick_ > std::max(fault_free_tick_, last_reclose_tick_)) {
    last_reclose_tick_ = tick;
    // A dead bus behind a position that stays closed has an undervoltage, so no record proves it free of its fault.
    if (has_closed && zone_.kind == ZoneKind::bus && interruption_.follows_interruption(tick)) {
      fault_free_tick_ = std::max(fault_free_tick_, tick - 1ms);
    }
  }
  closed_count_tick_ = tick;
}

void WindowTracker::on_suspected_fault(const Window& window, RefusalReason reason, Tick tick,
                                       const RecordSummary& summary, Timestamp received_at) {
  const ZoneRecords records = summary.get_records();
  add_candidate({window, reason, find_deficient_substations(records)}, tick, received_at);
  for (const TerminalRecord* record :
       is_branch_zone(zone_) && !summary.has_usable_evidence() ? records : ZoneRecords{}) {
    if (record != nullptr && is_towards_element(record->direction)) {
      on_unanswered_pickup(tick, *record);
    }
  }
  // A failed CT balances its bus again once local relays have opened the branch, so that answer proves nothing.
  if (candidate_ && is_branch_zone(zone_) && std::ranges::any_of(records, has_failed_single_core)) {
    last_confirmed_tick_ = std::max(last_confirmed_tick_, tick);
  }
  // A bus fault can make one of its own CTs suspect.
  const bool is_complete_bus = zone_.kind == ZoneKind::bus && summary.is_complete();
  if (!candidate_ || !(is_complete_bus || summary.has_usable_evidence())) {
    return;
  }
  const ZoneSettings reporting_settings = make_reporting_settings(zone_.settings);
  if (exceeds_pickup(reporting_settings, records, kDropoutPercent) ||
      (is_branch_zone(zone_) && operates_with_disagreeing_core(reporting_settings, records))) {
    last_confirmed_tick_ = std::max(last_confirmed_tick_, tick);
  }
  for (std::size_t index = 0; is_branch_zone(zone_) && index < records.size(); ++index) {
    // The only core of an unloaded bus's infeed can be open without unbalancing that bus.
    const bool may_be_open = !records[index]->cores && records[index]->direction == Direction::weak_infeed &&
                             records[index]->has_flag(TerminalFlag::undervoltage);
    if (reason == RefusalReason::contradictory_evidence && (records[index]->is_ct_unverified() || may_be_open) &&
        records[index]->has_flag(TerminalFlag::breaker_closed)) {
      candidate_->unverified_cts.set(index);
    }
  }
}

bool WindowTracker::is_candidate_tripped(Tick tick, ZoneRecords records) const {
  const Tick first_tick = candidate_->first_tick;
  return tick >= first_tick && std::ranges::any_of(records, [&](const TerminalRecord* record) {
           if (record == nullptr || !record->has_flag(TerminalFlag::tripped)) {
             return false;
           }
           // An end that stays open still reports the previous window after another end has reclosed.
           const Tick latest_inception = tick - std::chrono::milliseconds{record->since_age_ms} + kCheckpointInterval;
           const bool has_fault_returned = latest_inception < fault_free_tick_ && fault_free_tick_ < first_tick &&
                                           first_tick <= last_confirmed_tick_;
           return !has_fault_returned && !interruption_.is_trip_outdated(*record, tick, first_tick) &&
                  (last_reclose_tick_ <= latest_inception || first_tick < last_reclose_tick_);
         });
}

void WindowTracker::on_candidate_tripped(Tick tick, ZoneRecords records) {
  const Candidate candidate = *std::exchange(candidate_, std::nullopt);
  for (const TerminalRecord* record : records) {
    if (record == nullptr || !record->has_flag(TerminalFlag::tripped) ||
        record->has_flag(TerminalFlag::breaker_failed)) {
      continue;
    }
    const Window window{zone_.id, 1, tick - std::chrono::milliseconds{record->since_age_ms}};
    if (window.start > last_decided_start_ && window.start >= refused_until_ &&
        candidate.first_tick < get_window_close_time(window, zone_.settings, timing_)) {
      candidate_ = Candidate{
          {window, RefusalReason::window_closed}, candidate.first_tick, candidate.first_tick, candidate.opened_at};
      last_confirmed_tick_ = std::max(last_confirmed_tick_, tick);
    }
  }
}

bool WindowTracker::has_candidate_ended() const {
  const Tick absent_tick = std::max({fault_free_tick_, last_isolated_tick_, episodes_.get_last_interrupted_tick()});
  return candidate_->is_followed ||
         (last_answered_tick_ >= candidate_->first_tick && absent_tick > candidate_->first_tick + kMinClearingTime);
}

void WindowTracker::track_fault_state(const RuleResult& result, Tick tick, const RecordSummary& summary) {
  fault_free_tick_ = find_fault_free_tick(zone_, tick, summary, result, fault_free_tick_);
  if (!summary.has_flag(TerminalFlag::breaker_closed)) {
    last_isolated_tick_ = std::max(last_isolated_tick_, tick);
  }
  if (first_unhealthy_tick_ <= fault_free_tick_) {
    first_unhealthy_tick_ = Tick::max();
  }
  if (result.is_healthy && tick > get_last_fault_tick() + kMinClearingTime) {
    last_interruption_tick_ = std::max(last_interruption_tick_, tick);
  }
  if (!result.is_healthy && tick > fault_free_tick_) {
    first_unhealthy_tick_ = std::min(first_unhealthy_tick_, tick);
    // A current that returns after an interruption, or that misaligned clocks may explain, can belong to another fault.
    const bool is_continuous = last_interruption_tick_ < last_fault_tick_ &&
                               tick < get_last_fault_tick() + timing_.window_length &&
                               result.reason != RefusalReason::misaligned;
    if (is_continuous && last_fault_tick_ > fault_free_tick_ && tick < last_fault_tick_ + kMaxClearingTime) {
      last_uncleared_tick_ = std::max(last_uncleared_tick_, tick);
    }
  }
  is_recoverable_ = fault_free_tick_ + kCheckpointInterval > tick &&
                    std::ranges::any_of(summary.get_records(),
                                        [](const TerminalRecord* record) { return !record->checkpoints.empty(); });
}

void WindowTracker::track_filled_gap(Tick tick) {
  usable_ticks_.add_tick(tick);
  while (usable_ticks_.contains(first_unfilled_tick_)) {
    if (std::exchange(first_unfilled_tick_, first_unfilled_tick_ + 1ms) == last_long_gap_tick_) {
      last_long_gap_tick_ = earlier_long_gap_tick_;
      first_unfilled_tick_ = {};
    }
  }
}

void WindowTracker::on_gap(Tick previous_tick, Tick tick, const TerminalRecord& record, Timestamp received_at) {
  last_gap_tick_ = std::max(last_gap_tick_, tick - 1ms);
  if (tick <= previous_tick + kMinFaultVisibility) {
    return;
  }
  if (const Tick gap_end = tick - 1ms; gap_end == last_long_gap_tick_) {
    first_unfilled_tick_ = std::min(first_unfilled_tick_, previous_tick + 1ms);
  } else if (previous_tick == last_long_gap_tick_ + 1ms) {
    // Sparse frames can overtake the records between them, which then fill all of these gaps.
    last_long_gap_tick_ = gap_end;
  } else {
    earlier_long_gap_tick_ = std::max(earlier_long_gap_tick_, std::min(last_long_gap_tick_, gap_end));
    first_unfilled_tick_ = gap_end > last_long_gap_tick_ ? previous_tick + 1ms : first_unfilled_tick_;
    last_long_gap_tick_ = std::max(last_long_gap_tick_, gap_end);
  }
  // The substation itself reports what precedes a longer gap's last part.
  const Tick start = std::max(previous_tick + 1ms, tick - 2 * kCheckpointInterval);
  const bool has_changed = has_current_changed(record, tick, start, to_tick(tick - kMinFaultVisibility));
  const bool was_balanced = has_bus_stayed_balanced(record, tick, start);
  // Gaps are frequent beside external faults, whose current `record` still shows.
  const bool has_current_ended =
      last_peak_tick_ > previous_tick && 2 * find_largest_current(record) < peak_unanswered_current_;
  if ((has_changed && has_current_ended) || !was_balanced) {
    last_unobserved_tick_ = std::max(last_unobserved_tick_, tick - 1ms);
  }
  if (has_changed && !(zone_.kind == ZoneKind::bus && was_balanced)) {
    const auto member = std::ranges::find(zone_.terminals, record.terminal, &ZoneTerminal::terminal);
    add_candidate({{zone_.id, 1, start}, RefusalReason::missing_frames, {member->substation}}, start, received_at);
  }
}

[[gnu::noinline]] std::optional<Window> WindowTracker::on_trip(const Window& window, Tick tick,
                                                               const RecordSummary& summary, Timestamp received_at) {
  // A standby that could not rule out another window learns from the records which one the holder has commanded.
  const bool is_executed = is_branch_zone(zone_) && horizon_.get_leader_term_start() == kNever &&
                           reports_trip(summary.get_records(), tick, window);
  const bool is_retry = is_executed && window.start == last_trip_start_ && window.start > last_decided_start_ &&
                        candidate_ && !has_candidate_ended() && !follows_reclose(tick);
  if (is_retry && !find_refusal_reason(window, tick, summary.get_records(), received_at, true)) {
    candidate_.reset();
    last_decided_start_ = window.start;
    return window;
  }
  if (window.start <= last_trip_start_) {
    // After a very short dead time, the rule still gives the previous window.
    if (follows_reclose(tick)) {
      on_suspected_fault({zone_.id, 1, last_reclose_tick_}, RefusalReason::window_closed, tick, summary, received_at);
    }
    return std::nullopt;
  }
  last_trip_start_ = window.start;
  first_trip_tick_ = tick;
  // A window that had closed by `tick` may be that of an earlier fault, so it replaces no candidate.
  const bool is_window_open = tick < get_window_close_time(window, zone_.settings, timing_);
  if (candidate_ && is_window_open && !has_candidate_ended()) {
    candidate_.reset();
  }
  const ZoneRecords records = summary.get_records();
  const std::optional<RefusalReason> refusal_reason =
      find_refusal_reason(window, tick, records, received_at, is_executed);
  last_omitted_breakers_ = records.front()->omitted_breakers;
  if (!refusal_reason) {
    // The candidate of an earlier disturbance may overlap this fault, so it must not become final before the trip.
    if (candidate_) {
      candidate_->opened_at = std::max(candidate_->opened_at, received_at + timing_.command_deadline);
    }
    last_decided_start_ = window.start;
    return window;
  }
  if (!candidate_) {
    const Tick start = is_window_open ? window.start : tick;
    candidate_ = Candidate{{{zone_.id, window.stage, start}, *refusal_reason, find_deficient_substations(records)},
                           tick,
                           tick,
                           received_at};
  }
  candidate_->last_tick = std::max(candidate_->last_tick, tick);
  candidate_->undecided_trip_tick = tick;
  last_confirmed_tick_ = std::max(last_confirmed_tick_, tick);
  return std::nullopt;
}

std::optional<RefusalReason> WindowTracker::find_refusal_reason(const Window& window, Tick tick, ZoneRecords records,
                                                                Timestamp received_at, bool is_executed) const {
  if (window.start < started_at_) {
    return RefusalReason::before_start;
  }
  // During a grid change the peer may have other breakers for this window.
  if (!is_branch_zone(zone_) && !has_same_breakers(zone_, records)) {
    return RefusalReason::config_mismatch;
  }
  // A fault that has been seen may return by evolving into other phases, without a rise of voltage.
  const Tick proven_bound = find_inception_bound(zone_, tick, records, fault_free_tick_);
  Tick inception_bound = first_unhealthy_tick_ < proven_bound ? fault_free_tick_ : proven_bound;
  inception_bound = std::max(inception_bound, std::min(episodes_.get_last_interrupted_tick(), tick));
  // No current changed between a window's checkpoint and its start.
  if (inception_bound >= get_checkpoint_tick(window.start - 1ms)) {
    inception_bound = std::max(inception_bound, window.start - 1ms);
  }
  // A breaker-failure window starts when a timer of its substation expires, so one failure has no second window.
  const bool may_conflict =
      window.stage == 1 &&
      (tick <= fault_free_tick_ || (!is_executed && may_be_decided(inception_bound, window, records)) ||
       may_be_refused(inception_bound, received_at + timing_.command_deadline));
  if (may_conflict || received_at >= get_window_close_time(window, zone_.settings, timing_)) {
    return RefusalReason::window_closed;
  }
  return std::nullopt;
}

bool WindowTracker::may_be_refused(Tick inception_bound, Timestamp deadline) const {
  const Timestamp latest_start = std::max(
      {Timestamp{last_final_refusal_start_},
       std::min<Timestamp>(last_deferred_refusal_start_, deadline - get_zone_deferral_time(zone_.settings, timing_)),
       horizon_.get_refusal_bound(zone_, deadline)});
  // A fault's window may start up to a checkpoint interval before the fault.
  const Window earliest_window{zone_.id, 1, to_tick(inception_bound - kMaxOperateTime - kCheckpointInterval)};
  return earliest_window.start <= latest_start &&
         get_window_close_time(earliest_window, zone_.settings, timing_) <= deadline;
}

bool WindowTracker::may_be_decided(Tick inception_bound, const Window& window, ZoneRecords records) const {
  const bool is_other_busbar = zone_.busbar_breakers && window.start > last_fault_tick_ &&
                               records.front()->omitted_breakers != last_omitted_breakers_;
  if (last_fault_tick_ > std::max(fault_free_tick_, episodes_.get_last_interrupted_tick()) && !is_other_busbar) {
    return true;
  }
  // An earlier window needs a tripping tick between `inception_bound` and the checkpoint that `window` follows.
  const Tick checkpoint_tick = get_checkpoint_tick(window.start - 1ms);
  if (checkpoint_tick <= inception_bound || horizon_.get_decision_bound(zone_.id) <= inception_bound) {
    return false;
  }
  return last_long_gap_tick_ > inception_bound ||
         (last_gap_tick_ > inception_bound && first_unhealthy_tick_ < checkpoint_tick);
}

void WindowTracker::on_unanswered_pickup(Tick tick, const TerminalRecord& record) {
  const bool has_overcurrent = std::bitset<kPhaseCount>(record.currents.overcurrent_phases).any();
  peak_unanswered_current_ = std::max(last_forward_tick_ > last_answered_tick_ ? peak_unanswered_current_ : 0,
                                      has_overcurrent ? find_largest_current(record) : 0);
  if (has_overcurrent && 2 * find_largest_current(record) > peak_unanswered_current_) {
    last_peak_tick_ = std::max(last_peak_tick_, tick);
  }
  last_forward_tick_ = std::max(last_forward_tick_, tick);
}

bool WindowTracker::may_have_ended_unobserved(Tick tick) const {
  return last_forward_tick_ >= candidate_->first_tick &&
         std::min(tick, last_unobserved_tick_) >= candidate_->first_tick + kMinClearingTime;
}

void WindowTracker::on_answer(Tick tick, bool may_be_cleared, Timestamp received_at) {
  last_answered_tick_ = std::max(last_answered_tick_, tick);
  answered_ticks_.add_tick(tick);
  answer_candidate(tick, may_be_cleared, received_at);
  // A repeated record can fill the gap that kept the later ticks from answering.
  for (Tick later = tick + 1ms; later <= last_answered_tick_ && answered_ticks_.contains(tick); later += 1ms) {
    if (answered_ticks_.contains(later)) {
      answer_candidate(later, true, received_at);
    }
  }
}

void WindowTracker::answer_candidate(Tick tick, bool may_be_cleared, Timestamp received_at) {
  // An isolated or de-energized zone is healthy whether or not it was faulted before.
  if (!candidate_ || tick < candidate_->first_tick || last_confirmed_tick_ >= get_candidate_window().start ||
      may_have_ended_unobserved(tick) ||
      (may_be_cleared &&
       (tick > candidate_->first_tick + kMinClearingTime || has_differential_current(candidate_->refusal.reason)))) {
    return;
  }
  if (tick >= candidate_->last_tick) {
    candidate_.reset();
    return;
  }
  candidate_->first_tick = candidate_->refusal.window.start = tick + 1ms;
  candidate_->opened_at = received_at;
}

bool WindowTracker::is_tick_reported(Tick tick) const {
  // The rule stops tripping a fault that lasts. When local relays clear it, the change of its current is no new fault.
  const bool is_decided = !follows_reclose(tick) && !interruption_.follows_interruption(tick) &&
                          (tick <= last_fault_tick_ || (last_fault_tick_ > fault_free_tick_ &&
                                                        tick < get_last_fault_tick() + timing_.window_length));
  return tick < refused_until_ || is_decided;
}

void WindowTracker::add_candidate(const Refusal& refusal, Tick tick, Timestamp received_at) {
  if (tick <= last_answered_tick_ || is_tick_reported(tick)) {
    return;
  }
  if (!candidate_) {
    candidate_ = Candidate{refusal, tick, tick, received_at};
    candidate_->refusal.window.start = std::max({refusal.window.start, last_answered_tick_ + 1ms, refused_until_});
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

void WindowTracker::add_hidden_candidate(const Refusal& refusal, Tick tick, Timestamp received_at) {
  if (is_tick_reported(tick)) {
    return;
  }
  const Tick last_answered_tick = std::exchange(last_answered_tick_, Tick{});
  add_candidate(refusal, tick, received_at);
  last_answered_tick_ = last_answered_tick;
  // A pending candidate may only have been waiting for the records of later ticks.
  last_confirmed_tick_ = std::max({last_confirmed_tick_, tick, get_candidate_window().start});
}

void WindowTracker::on_clock_fault(Timestamp now) {
  started_at_ = std::min(started_at_, now);
  if (candidate_) {
    candidate_->opened_at = now;
  }
  for (Clearance& clearance : clearances_) {
    clearance.detected_at = now;
  }
}

Timestamp WindowTracker::get_report_time(const Window& window, Timestamp opened_at, bool is_clock_good) const {
  const Timestamp close_at = get_window_close_time(window, zone_.settings, timing_);
  // A wrong clock still measures intervals, and the window started before `opened_at`.
  return is_clock_good ? std::max(close_at, opened_at + kAnswerTimeout) : opened_at + (close_at - window.start);
}

Timestamp WindowTracker::get_refusal_time(bool is_clock_good) const {
  return get_report_time(get_candidate_window(), candidate_->opened_at, is_clock_good);
}

Refusal WindowTracker::take_refusal(Timestamp now) {
  refused_until_ =
      std::max(refused_until_, to_tick(get_window_close_time(get_candidate_window(), zone_.settings, timing_)));
  const Candidate candidate = *std::exchange(candidate_, std::nullopt);
  const Window& window = candidate.refusal.window;
  Tick& last_start =
      horizon_.defers_refusal(candidate.refusal) ? last_deferred_refusal_start_ : last_final_refusal_start_;
  last_start = std::max(last_start, window.start);
  // A second fault may begin at any tick of a long pickup, so consecutive windows cover all of it.
  add_candidate(candidate.refusal, candidate.last_tick, now);
  if (const Tick tick = candidate.undecided_trip_tick; !candidate_ && tick >= refused_until_) {
    candidate_ = Candidate{{{zone_.id, window.stage, tick}, RefusalReason::window_closed}, tick, tick, now};
  }
  return candidate.refusal;
}

SubstationSet WindowTracker::find_deficient_substations(ZoneRecords records) const {
  SubstationSet substations;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const TerminalRecord* record = records[index];
    // An unexplained mismatch may be a failed CT that hides a fault in another of the substation's zones.
    if (record == nullptr || record->is_degraded() ||
        (zone_.kind == ZoneKind::bus && record->has_flag(TerminalFlag::bus_unbalanced) &&
         !record->has_flag(TerminalFlag::bus_faulted))) {
      add_substation(substations, zone_.terminals[index].substation);
    }
  }
  return substations;
}

}  // namespace wabp
