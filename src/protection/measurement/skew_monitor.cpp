#include "protection/measurement/skew_monitor.hpp"

#include <numbers>
#include <utility>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// 5,000 ppm.
constexpr double kMaxSkewGrowthMs = 0.005;
/// The phase displacement of a class 5P CT, as a share of its current, and the noise of a sum of phasors.
constexpr double kPhaseErrorRatio = 0.0175;
constexpr double kSideNoisePu = 0.02;
/// A larger load without a CT unbalances its bus section.
constexpr double kMaxUnmeteredLoadPu = 0.17;
/// A slip of 3 Hz changes a phasor by this share in a tick.
constexpr double kMaxSteadyStepRatio = 0.02;
/// What the best shift leaves of a healthy bus section's mismatch: just over the default pickup, or the CTs' class
/// errors; and the error of the interpolation between two ticks.
constexpr double kShiftResidualPu = 0.25;
constexpr double kShiftResidualRatio = 0.03;
constexpr double kShiftResidualStepRatio = 0.2;
constexpr double kShiftsPerMs = 16;
/// Of the smaller side's increment at an onset, and of the sides' sum over their magnitudes if it passes through.
constexpr double kMinOnsetIncrementPu = 0.3;
constexpr double kMaxThroughRatio = 0.3;

/// Returns whether `predicate` holds for any shift, in milliseconds, of at most `bound_ms` in either direction.
template <class Predicate>
bool any_shift(double bound_ms, Predicate predicate) {
  const int count = std::max(static_cast<int>(std::ceil(bound_ms * kShiftsPerMs)), 1);
  for (int index = 0; index <= count; ++index) {
    if (const double shift_ms = bound_ms * index / count; predicate(shift_ms) || predicate(-shift_ms)) {
      return true;
    }
  }
  return false;
}

/// Returns about how far an error of `error_pu` can turn a current of `current_pu`, in radians.
double bound_angle(double error_pu, double current_pu) {
  return current_pu > 2 * error_pu ? error_pu / current_pu : 2 * std::numbers::pi;
}

/// Returns the core `core_index`, or the other if that has no valid reading.
const CoreMeasurement& select_valid_core(const TerminalMeasurement& measurement, std::size_t core_index) {
  const bool has_second = measurement.second_core && measurement.second_core->is_valid;
  return has_second && (core_index == 1 || !measurement.is_valid) ? *measurement.second_core : measurement;
}

}  // namespace

SkewMonitor::SkewMonitor(std::size_t terminal_count, double frequency_hz, bool has_current_sum)
    : radians_per_ms_(2 * std::numbers::pi * frequency_hz / 1000),
      has_current_sum_(has_current_sum),
      comparisons_(terminal_count),
      skew_bounds_(terminal_count) {}

void SkewMonitor::add_measurements(Tick tick, Duration max_skew,
                                   std::span<const TerminalMeasurement* const> measurements) {
  evidence_.explained_phases.reset();
  std::ranges::transform(measurements, skew_bounds_.begin(), [max_skew](const TerminalMeasurement* measurement) {
    return measurement->unit == kNoUnit ? Duration{} : max_skew;
  });
  if (max_skew == Duration{} || !has_current_sum_ ||
      !std::ranges::all_of(measurements, [](const TerminalMeasurement* measurement) {
        return measurement->is_metered && select_valid_core(*measurement, 0).is_valid;
      })) {
    return;
  }
  const bool follows_gap = tick != std::exchange(tick_, tick) + 1ms;
  for (std::size_t position = 0; position < measurements.size(); ++position) {
    const UnitIndex unit = measurements[position]->unit;
    const std::size_t first = std::ranges::find(measurements, unit, &TerminalMeasurement::unit) - measurements.begin();
    if (unit == kNoUnit || first < position ||
        std::ranges::count(measurements, unit, &TerminalMeasurement::unit) == std::ssize(measurements)) {
      skew_bounds_[position] = skew_bounds_[first];
      continue;
    }
    for (std::size_t core_index = 0; core_index < comparisons_[position].size(); ++core_index) {
      Comparison& comparison = comparisons_[position][core_index];
      add_sides(comparison, sum_sides(measurements, unit, core_index), follows_gap);
      update_bound(comparison, std::min<double>(to_milliseconds(max_skew), kHistoryLength - 2));
      evidence_.explained_phases |= find_explained_phases(comparison);
      evidence_.skewed_onset = detect_skewed_onset(comparison) ? tick : evidence_.skewed_onset;
      skew_bounds_[position] = std::min(skew_bounds_[position], from_milliseconds(comparison.bound_ms));
    }
  }
}

SkewMonitor::Sides SkewMonitor::sum_sides(std::span<const TerminalMeasurement* const> measurements, UnitIndex unit,
                                          std::size_t core_index) {
  Sides sides;
  for (const TerminalMeasurement* measurement : measurements) {
    const CoreMeasurement& core = select_valid_core(*measurement, core_index);
    Sum& sum = sides[measurement->unit == unit ? 0 : 1];
    for (std::size_t phase = 0; phase < sum.current.size(); ++phase) {
      sum.current[phase] += core.current[phase];
      sum.increment[phase] += core.increment[phase];
    }
  }
  return sides;
}

void SkewMonitor::add_sides(Comparison& comparison, const Sides& sides, bool follows_gap) {
  auto& history = comparison.history;
  if (follows_gap) {
    comparison = {};
    history.fill(sides);
  }
  const bool is_steady = std::ranges::equal(sides, history.front(), [](const Sum& sum, const Sum& previous) {
    return get_max_magnitude(subtract_phasors(sum.current, previous.current)) <
           kSideNoisePu + kMaxSteadyStepRatio * get_max_magnitude(sum.current);
  });
  comparison.steady_tick_count = is_steady ? comparison.steady_tick_count + 1 : 0;
  std::shift_right(history.begin(), history.end(), 1);
  history.front() = sides;
}

/// A steady current through the bus section shows the angle between the sides.
void SkewMonitor::update_bound(Comparison& comparison, double max_skew_ms) const {
  double bound = (comparison.bound_ms + kMaxSkewGrowthMs) * radians_per_ms_;
  if (comparison.steady_tick_count >= kHistoryLength) {
    const auto& [own, others] = comparison.history.front();
    comparison.load_angle = 0;
    double lower = 0;
    double upper = 0;
    for (std::size_t phase = 0; phase < own.current.size(); ++phase) {
      const double current_pu = std::min(get_magnitude(own.current[phase]), get_magnitude(others.current[phase]));
      const double angle = std::abs(std::arg(multiply_phasor(-own.current[phase], std::conj(others.current[phase]))));
      const double tolerance = 2 * kPhaseErrorRatio + bound_angle(kSideNoisePu, current_pu);
      comparison.load_angle = std::max(comparison.load_angle, bound_angle(kMaxUnmeteredLoadPu, current_pu));
      lower = std::max(lower, angle - tolerance);
      upper = std::max(upper, angle + tolerance);
    }
    bound = upper < bound || lower > bound ? upper : bound;
  }
  comparison.bound_ms = std::min(bound / radians_per_ms_, max_skew_ms);
  comparison.max_shift_ms = std::min((bound + comparison.load_angle) / radians_per_ms_, max_skew_ms);
}

SkewMonitor::Sides SkewMonitor::shift_sides(const Comparison& comparison, double shift_ms) const {
  const std::size_t side = shift_ms > 0 ? 0 : 1;
  const double delay_ms = std::abs(shift_ms);
  const auto age = static_cast<std::size_t>(delay_ms);
  const double fraction = delay_ms - static_cast<double>(age);
  const Sum& newer = comparison.history[age][side];
  const Sum& older = comparison.history[age + 1][side];
  const Phasor rotation = std::polar(1.0, -radians_per_ms_ * delay_ms);
  Sides sides = comparison.history.front();
  for (std::size_t phase = 0; phase < newer.current.size(); ++phase) {
    sides[side].current[phase] =
        multiply_phasor((1 - fraction) * newer.current[phase] + fraction * older.current[phase], rotation);
    sides[side].increment[phase] = (1 - fraction) * newer.increment[phase] + fraction * older.increment[phase];
  }
  return sides;
}

PhaseSet SkewMonitor::find_explained_phases(const Comparison& comparison) const {
  PhaseSamples step_tolerances_pu{};
  for (std::size_t side = 0; side < std::tuple_size_v<Sides>; ++side) {
    const ThreePhase step = subtract_phasors(comparison.history[0][side].current, comparison.history[1][side].current);
    for (std::size_t phase = 0; phase < step.size(); ++phase) {
      step_tolerances_pu[phase] += kShiftResidualStepRatio * get_magnitude(step[phase]);
    }
  }
  PhaseSet phases;
  any_shift(comparison.max_shift_ms, [&](double shift_ms) {
    const auto [own, others] = shift_sides(comparison, shift_ms);
    for (std::size_t phase = 0; phase < phases.size(); ++phase) {
      const double restraint_pu = get_magnitude(own.current[phase]) + get_magnitude(others.current[phase]);
      phases[phase] = phases[phase] ||
                      get_magnitude(own.current[phase] + others.current[phase]) <
                          std::max(kShiftResidualPu, kShiftResidualRatio * restraint_pu) + step_tolerances_pu[phase];
    }
    return phases.all();
  });
  return phases;
}

/// The CTs of the later side are still linear at its onset, and those of the earlier side were at theirs.
bool SkewMonitor::detect_skewed_onset(Comparison& comparison) const {
  const auto is_through = [&](double shift_ms) {
    const auto [own, others] = shift_sides(comparison, shift_ms);
    double mismatch_pu = 0;
    double restraint_pu = 0;
    for (std::size_t phase = 0; phase < own.increment.size(); ++phase) {
      mismatch_pu += std::abs(own.increment[phase] + others.increment[phase]);
      restraint_pu += std::abs(own.increment[phase]) + std::abs(others.increment[phase]);
    }
    return mismatch_pu < kMaxThroughRatio * restraint_pu;
  };
  const auto& [own, others] = comparison.history.front();
  const double increment_pu = std::min(get_max_value(own.increment), get_max_value(others.increment));
  return comparison.onsets.detect_onset(tick_, increment_pu, kMinOnsetIncrementPu) && !is_through(0) &&
         any_shift(comparison.max_shift_ms, is_through);
}

}  // namespace wabp
