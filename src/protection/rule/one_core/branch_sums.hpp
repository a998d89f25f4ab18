#pragma once

#include "protection/rule/differential.hpp"
#include "protection/rule/one_core/integer_phases.hpp"

namespace wabp {

constexpr std::int64_t kImpedanceErrorPerMille = 50;
/// That of a wrong setting or an untransposed line, for a reading that nothing but the voltages can verify.
constexpr std::int64_t kMaxImpedanceErrorPerMille = 150;
/// Of a CT with a wrong tap.
constexpr std::int64_t kMaxCtGainPerMille = 2000;
/// A clock error of 100 us is 38 milliradians at 60 Hz.
constexpr std::int64_t kMaxRotationPerMille = 45;
/// A phasor's ripple, and that of the voltage across an inductance, is at most this multiple of its largest step.
constexpr std::int64_t kRippleStepMultiple = 4;
/// A current that leaves the phasor filter ripples by this share.
constexpr std::int64_t kRipplePerMille = 200;
constexpr std::int64_t kCurrentNoise = kCurrentUnitsPerPu / 50;
/// The charging bound is at least a tenth of the compensated charging current, and about all of it in an undervoltage.
constexpr std::int64_t kChargingBoundMultiple = 10;
/// The phasor filter's ramp changes a current by more than this share of its present value in each tick.
constexpr std::int64_t kSettledStepPerMille = 40;
/// The same if half of the differential current is an earlier error.
constexpr std::int64_t kDistortedStepPerMille = kSettledStepPerMille / 2;

/// Bounds the compensation of the charging current, which a failed CT does not affect.
inline std::int64_t get_max_charging(const TerminalRecord& end) {
  return (end.has_flag(TerminalFlag::undervoltage) ? 1 : kChargingBoundMultiple) *
         std::abs(end.currents.charging_bound * get_scale(end.currents));
}

/// Returns a bound on the change of the end's currents in the last tick.
inline std::int64_t get_current_step(const TerminalRecord& end) {
  if (end.direction == Direction::open && !end.cores && !end.is_ct_unverified()) {
    return 0;
  }
  const int omitted_step = end.cores ? end.currents.error_bound : 0;
  return std::abs(end.has_voltages() ? end.voltages.current_step : omitted_step) * get_scale(end.currents);
}

/// Returns how far a transient may have taken the end's currents from a straight ramp.
inline std::int64_t get_ripple_bound(const TerminalRecord& end) {
  return end.voltages.current_step < 0 ? kRippleStepMultiple * get_current_step(end) : 0;
}

/// The sums of the currents of a branch's ends at one tick.
struct BranchSums {
  /// Only `phases` count as faulted, because a CT's error can operate one while saturation restrains a larger.
  BranchSums(ZoneRecords ends, unsigned phases) : records(ends), operating_phases(phases) {
    for (const TerminalRecord* end : records) {
      differential =
          make_phases([&](std::size_t phase) { return differential[phase] + decode_phase(end->currents, phase); });
      current_step += get_current_step(*end);
      ripple += get_ripple_bound(*end);
      has_failed_vt |= end->has_flag(TerminalFlag::instrument_failed) && end->has_flag(TerminalFlag::breaker_closed) &&
                       !end->is_ct_unverified();
    }
    operating = select_phases(differential, operating_phases);
  }

  std::size_t get_fault_phase() const { return find_largest_phase(operating); }

  bool has_settled(std::int64_t max_step_per_mille = kSettledStepPerMille) const {
    return current_step < max_step_per_mille * compute_max_magnitude(operating) / kPerMille;
  }

  /// Returns the current that leaves a healthy branch at `end`, according to the other ends.
  IntegerPhases compute_through_current(const TerminalRecord& end) const {
    return subtract_phases(differential, decode_phases(end.currents));
  }

  ZoneRecords records;
  unsigned operating_phases;
  IntegerPhases differential{};
  /// `differential` in the operating phases, and 0 in the others.
  IntegerPhases operating{};
  /// Bounds the change of `differential` in the last tick.
  std::int64_t current_step = 0;
  /// The sum of the ends' get_ripple_bound().
  std::int64_t ripple = 0;
  bool has_failed_vt = false;
};

}  // namespace wabp
