#include "protection/rule/trip_delay_timer.hpp"

#include "protection/rule/opening_detector.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// An end without infeed may open this long after the fault's current has ended.
constexpr Duration kMaxOpeningSpread = 40ms;
/// The phasors hold an interrupted current for one cycle.
constexpr Duration kPhasorDecayTime = 20ms;
/// A fault that ends this long after the delay may not have been tripped, because another breaker was opening.
constexpr Duration kMaxOvershoot = 18ms;
/// After an interruption, the phasor falls by this share within 3 ms, and again within each kFallHoldTime.
constexpr std::int64_t kFallPercent = 8;
constexpr Duration kFallHoldTime = 8ms;
/// In each tick. It follows a generator's decaying current.
constexpr std::int64_t kReferenceRetentionPerMille = 995;
/// From the window's start plus the delay. The rule finds the window for 64 ms from then.
constexpr Duration kMaxHoldTime = 56ms;

bool has_open_pole(const TerminalRecord& record) {
  return std::ranges::any_of(std::array<std::size_t, kPhaseCount>{0, 1, 2},
                             [&](std::size_t phase) { return is_pole_open(record, phase); });
}

}  // namespace

std::optional<Tick> TripDelayTimer::add_records(const ZoneSettings& settings, Tick tick, const RecordSummary& summary,
                                                const RuleResult& result) {
  if (tick <= last_tick_) {
    return std::nullopt;
  }
  last_tick_ = tick;
  const bool is_isolated = !summary.has_flag(TerminalFlag::breaker_closed);
  const bool is_operating = result.is_trip || result.delayed_start;
  if (result.is_healthy) {
    reference_current_ = 0;
  } else {
    detect_fall(settings, tick, summary.get_records());
  }
  if (!result.is_healthy && tick > cleared_tick_ + kPhasorDecayTime) {
    return_tick_ = std::min(return_tick_, tick);
    if (!is_isolated || is_operating) {
      update_fault(tick, summary.get_records(), is_operating);
    }
  }
  const Timestamp latest_end = fault_.first_tick + get_trip_delay(settings) + kMaxOvershoot;
  if (fault_.first_tick <= cleared_tick_ || tick > latest_end + kPhasorDecayTime) {
    return std::nullopt;
  }
  const bool is_cleared =
      (is_isolated && tick <= std::min(latest_end, fault_.last_tick + kMaxOpeningSpread)) ||
      (result.is_healthy && fault_.first_operating_tick != Tick::max() && is_fault_interrupted(summary.get_records()));
  if (!is_cleared) {
    return std::nullopt;
  }
  cleared_tick_ = tick;
  return_tick_ = Tick::max();
  return fault_.first_tick;
}

void TripDelayTimer::detect_fall(const ZoneSettings& settings, Tick tick, ZoneRecords records) {
  const auto values = compute_differential(settings, records);
  const std::int64_t current = std::ranges::max(values, {}, &DifferentialValues::operate_milli_pu).operate_milli_pu;
  if (100 * current < (100 - kFallPercent) * reference_current_) {
    last_fall_tick_ = tick;
    reference_current_ = current;
  }
  reference_current_ = std::max(reference_current_ * kReferenceRetentionPerMille / 1000, current);
}

void TripDelayTimer::update_fault(Tick tick, ZoneRecords records, bool is_operating) {
  if (tick > fault_.last_tick + kMaxOpeningSpread || fault_.first_tick <= cleared_tick_) {
    fault_ = {.first_tick = tick};
  }
  fault_.last_tick = tick;
  if (is_operating) {
    fault_.first_operating_tick = std::min(fault_.first_operating_tick, tick);
  }
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (records[index]->has_flag(TerminalFlag::breaker_closed)) {
      fault_.closed_terminals.set(index);
    }
    if (std::bitset<kPhaseCount>(records[index]->currents.overcurrent_phases).any()) {
      fault_.overcurrent_terminals.set(index);
    }
    if (records[index]->has_flag(TerminalFlag::breaker_failed)) {
      fault_.failed_terminals.set(index);
    }
  }
}

bool TripDelayTimer::is_fault_interrupted(ZoneRecords records) const {
  bool has_opened = false;
  bool may_be_masked = false;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const TerminalRecord& record = *records[index];
    if (fault_.failed_terminals[index] || !record.has_flag(TerminalFlag::breaker_closed)) {
      has_opened |= fault_.closed_terminals[index];
    } else if (record.has_flag(TerminalFlag::undervoltage)) {
      may_be_masked |= fault_.overcurrent_terminals[index];
    } else if (has_open_pole(record)) {
      return true;
    }
  }
  return has_opened && !may_be_masked;
}

bool TripDelayTimer::permits_trip(const ZoneConfig& zone, const Window& window, Tick tick, ZoneRecords records) const {
  const std::chrono::milliseconds delay = get_trip_delay(zone.settings);
  const Tick expiry = std::min(fault_.first_operating_tick, window.start + kCheckpointInterval) + delay;
  if (tick < expiry || tick >= window.start + delay + kMaxHoldTime) {
    return tick >= expiry;
  }
  // With persistent evidence no end waits for its interlock, so a clearance cannot stop the trip at only some ends.
  return tick > last_fall_tick_ + kFallHoldTime && (!is_branch_zone(zone) || tick >= expiry + kPhasorDecayTime ||
                                                    is_differential_persistent(zone.settings, records));
}

}  // namespace wabp
