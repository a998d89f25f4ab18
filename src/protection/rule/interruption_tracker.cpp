#include "protection/rule/interruption_tracker.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// The phasor of a current that changes its angle passes through 0 in less time.
constexpr Duration kMinPauseDuration = 10ms;

PhaseBounds compute_phase_differentials(ZoneRecords records) {
  PhaseBounds currents{};
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    IntegerPhasor sum;
    for (const TerminalRecord* record : records) {
      sum += decode_phase(record->currents, phase);
    }
    currents[phase] = compute_magnitude(sum);
  }
  return currents;
}

}  // namespace

void InterruptionTracker::add_records(const ZoneConfig& zone, Tick tick, const RecordSummary& summary, bool is_trip) {
  if (!summary.is_complete() || tick < newest_tick_) {
    return;
  }
  newest_tick_ = tick;
  for (const TerminalRecord* record :
       summary.has_flag(TerminalFlag::tripped) && zone.kind != ZoneKind::bus ? summary.get_records() : ZoneRecords{}) {
    if (record->has_flag(TerminalFlag::tripped) && !record->has_flag(TerminalFlag::breaker_failed)) {
      start_fault(tick - std::chrono::milliseconds{record->since_age_ms});
    }
  }
  if (is_trip) {
    start_fault(tick);
    std::ranges::transform(peak_currents_, compute_phase_differentials(summary.get_records()), peak_currents_.begin(),
                           std::ranges::max);
  } else if (interruption_tick_) {
    has_current_returned_ |= summary.has_flag(TerminalFlag::tripped) && has_fault_current(zone, summary);
  } else if (has_fault_current(zone, summary)) {
    pause_start_.reset();
  } else if (tick >= pause_start_.emplace(pause_start_.value_or(tick)) + kMinPauseDuration) {
    interruption_tick_ = tick;
  }
}

bool InterruptionTracker::is_trip_outdated(const TerminalRecord& record, Tick tick, Tick inception) const {
  // A confirmed breaker failure shows that another fault had only taken the current. A suspected one may be a reclose.
  return follows_interruption(inception) &&
         (record.has_flag(TerminalFlag::breaker_failed)
              ? has_current_returned_ && !record.is_usable()
              : tick - std::chrono::milliseconds{record.since_age_ms} <= last_trip_tick_);
}

void InterruptionTracker::start_fault(Tick tick) {
  if (tick <= last_trip_tick_) {
    return;
  }
  last_trip_tick_ = tick;
  peak_currents_ = interruption_tick_ ? PhaseBounds{} : peak_currents_;
  pause_start_.reset();
  interruption_tick_.reset();
  has_current_returned_ = false;
}

bool InterruptionTracker::has_fault_current(const ZoneConfig& zone, const RecordSummary& summary) const {
  const ZoneRecords records = summary.get_records();
  if (std::ranges::any_of(records, &TerminalRecord::is_unmeasured)) {
    return true;
  }
  if (zone.kind == ZoneKind::bus) {
    return summary.has_flag(TerminalFlag::bus_unbalanced);
  }
  std::int64_t threshold = zone.settings.pickup_milli_pu * kCurrentUnitsPerPu / 2000;
  for (const TerminalRecord* record : records) {
    threshold += std::abs(record->currents.charging_bound * get_scale(record->currents));
  }
  // An open pole reads 0 even in a failed CT. The load on the other poles then gives a differential current.
  const PhaseBounds currents = compute_phase_differentials(records);
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    if (2 * peak_currents_[phase] >= std::ranges::max(peak_currents_) && currents[phase] > threshold) {
      return true;
    }
  }
  return false;
}

}  // namespace wabp
