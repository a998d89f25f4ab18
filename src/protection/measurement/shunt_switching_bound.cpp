#include "protection/measurement/shunt_switching_bound.hpp"

#include <numbers>
#include <utility>

#include "common/core/phasor_math.hpp"
#include "protection/measurement/two_cores/onset_detector.hpp"

namespace wabp {
namespace {

/// What switching can change, in per unit.
struct SwitchingLimits {
  /// With the phasor filter's overshoot.
  double current_pu;
  double voltage_pu;
};
/// For a current that may have a fault's angle: 200 MVA.
constexpr SwitchingLimits kLoadLimits{2.3, 0.08};
/// 1,000 Mvar exceeds any switched reactor or capacitor.
constexpr SwitchingLimits kReactiveLimits{11.5, 0.12};
/// Across a line's positive-sequence impedance. That of a ground fault's loop is up to twice as high.
constexpr double kMaxLineDropPu = 0.25;
constexpr double kMinOperatingVoltagePu = 0.93;
/// The steepest slope of a phasor's ramp, in each tick.
constexpr double kMaxFilterStepRatio = 0.15;
/// The closing of a resistive load gives the waveform a spike, which moves its phasor by half the settled change.
constexpr double kMaxSpikeStepPu = kLoadLimits.voltage_pu / 2;
/// An uncharged capacitor takes the voltage to 0 for a moment, which lowers its phasor by less than this.
constexpr double kMaxRingingVoltageChangePu = 0.4;
/// Of the current's change: the least impulse error while a capacitor or a cable rings.
constexpr double kMinRingingRatio = 0.5;
/// The least power factor of a fault that leaves the voltage normal.
constexpr double kMinFaultPowerFactor = 0.6;
constexpr double kNoisePowerPu = 0.05;
/// After this age, a reactor's current has a lower correlation with its voltage, even with a full DC offset.
constexpr std::chrono::milliseconds kMinCorrelationAge = 13ms;
constexpr double kMinResistiveCorrelation = 0.88;
/// After a cycle at 60 Hz, the increment is no longer the event's current.
constexpr std::chrono::milliseconds kMaxIncrementAge = 16ms;
/// The poles of a breaker close within 5 ms, and the last one's current may then start at a zero.
constexpr std::chrono::milliseconds kPoleClosingTime = 8ms;
/// From then on, the second largest phase has at least this share of the largest.
constexpr double kMinSecondPoleRatio = 0.15;
/// Between these ages the phasors have settled, and the reference still precedes the event.
constexpr std::chrono::milliseconds kMinSettledAge = kPoleClosingTime + kFilterSettlingTime;
constexpr std::chrono::milliseconds kMaxSettledAge = 50ms;
/// Of the smallest phase to the largest.
constexpr double kMinBalanceRatio = 0.7;
/// No checkpoint from before the event is left at this age, so no window can start.
constexpr Duration kMaxSwitchingAge = kCheckpointInterval * (kMaxCheckpoints + 1);
constexpr double kSwitchingMargin = 1.1;
/// At 60 Hz.
constexpr double kMaxRadiansPerTick = 0.377;
/// Without waveforms, a phasor follows a step in at least this many ticks.
constexpr double kMinRampTickCount = 16;

/// Returns the least RMS change that explains the current of the last tick, which the phasors reach only after a cycle.
double estimate_final_change(const TerminalChange& change) {
  // A fully offset waveform has twice the peak of a sinusoid.
  return change.is_from_waveforms ? get_max_value(change.current_increment) / (2 * std::numbers::sqrt2)
                                  : kMinRampTickCount * get_max_magnitude(change.current_step);
}

/// Returns the least RMS change of a resistance and an inductance in series. While their current rises, its settled
/// amplitude exceeds its value or its slope, whatever its DC offset.
double estimate_rising_change(const PhaseSamples& increment, const PhaseSamples& previous_increment) {
  double change_pu = 0;
  for (std::size_t phase = 0; phase < increment.size(); ++phase) {
    const double current_pu = (increment[phase] + previous_increment[phase]) / 2;
    const double slope_pu = (increment[phase] - previous_increment[phase]) / kMaxRadiansPerTick;
    change_pu = std::max(change_pu, current_pu * slope_pu > 0 ? std::min(std::abs(current_pu), std::abs(slope_pu)) : 0);
  }
  return change_pu / std::numbers::sqrt2;
}

bool is_ringing(const TerminalChange& change) {
  return change.impulse_error_pu > kMinRingingRatio * get_max_magnitude(change.current_change);
}

/// The sign of the power does not count, because the VT may be reversed.
bool has_fault_power_factor(const ThreePhase& voltage, const ThreePhase& current) {
  const Phasor power = compute_complex_power(voltage, current);
  return std::abs(power.real()) > std::max(kMinFaultPowerFactor * get_magnitude(power), kNoisePowerPu);
}

}  // namespace

ShuntSwitchingBound::ShuntSwitchingBound(std::optional<double> impedance_pu, double max_current_pu)
    : max_reactive_current_pu_(
          impedance_pu ? kMaxLineDropPu / std::max(*impedance_pu, kMaxLineDropPu / kReactiveLimits.current_pu) : 0),
      max_current_pu_(max_current_pu) {}

bool ShuntSwitchingBound::is_resistive(const TerminalChange& change, Duration age, bool is_single_phase) const {
  if (!change.voltage_samples) {
    // Only the step shows a fault that overlaps an earlier event.
    return has_fault_power_factor(change.voltage, change.current_change) ||
           has_fault_power_factor(change.voltage, change.current_step);
  }
  if (age > kMinSettledAge) {
    return has_fault_power_factor(change.voltage, change.current_change);
  }
  const auto is_correlated = [](const std::array<WaveformSums, 3>& loops) {
    const WaveformSums& sums = *std::ranges::max_element(loops, {}, &WaveformSums::squared_current);
    return std::abs(sums.energy) > kMinResistiveCorrelation * std::sqrt(sums.squared_current * sums.squared_voltage);
  };
  // A single pole has conducted since the event began, so its correlation is valid sooner.
  return (is_single_phase || age > kMinCorrelationAge) &&
         (is_correlated(ground_loop_sums_) || is_correlated(phase_loop_sums_));
}

void ShuntSwitchingBound::WaveformSums::add_sample(double voltage_pu, double current_pu) {
  energy += voltage_pu * current_pu;
  squared_voltage += voltage_pu * voltage_pu;
  squared_current += current_pu * current_pu;
}

bool ShuntSwitchingBound::may_be_switching(const TerminalChange& change, Duration age) const {
  std::array<double, 3> currents_pu{};
  std::ranges::transform(change.current_change, currents_pu.begin(), get_magnitude);
  std::ranges::sort(currents_pu);
  const auto [smallest_pu, median_pu, largest_pu] = currents_pu;
  // A capacitor's ringing may have set `rising_change_pu_`, and has ended later.
  const double least_change_pu =
      std::max(estimate_final_change(change), age <= kPoleClosingTime ? rising_change_pu_ : 0);
  const double current_pu = is_ringing(change) ? largest_pu : std::max(largest_pu, least_change_pu);
  const bool is_single_phase = age > kPoleClosingTime && median_pu < kMinSecondPoleRatio * largest_pu;
  const bool has_fault_angle = current_pu > max_reactive_current_pu_ || is_resistive(change, age, is_single_phase);
  const SwitchingLimits& limits = has_fault_angle ? kLoadLimits : kReactiveLimits;
  if (current_pu >= std::min(limits.current_pu, max_current_pu_) || age >= kMaxSwitchingAge) {
    return false;
  }
  // No fault raises every phase's voltage.
  if (is_ringing(change) ||
      (!has_fault_angle && get_min_magnitude(change.voltage) > std::max(reference_voltage_pu_, 1.0))) {
    return change.voltage_change_pu < kMaxRingingVoltageChangePu;
  }
  // A step predicts the settled change. A waveform's later ones also come from ringing.
  const bool is_voltage_falling = change.voltage_samples
                                      ? age <= kPoleClosingTime && change.voltage_step_pu >= kMaxSpikeStepPu
                                      : change.voltage_step_pu >= kMaxFilterStepRatio * limits.voltage_pu;
  const bool is_voltage_normal = get_min_magnitude(change.voltage) > kMinOperatingVoltagePu - limits.voltage_pu &&
                                 change.voltage_change_pu < limits.voltage_pu && !is_voltage_falling;
  const bool is_unbalanced =
      has_fault_angle && (is_single_phase || (age > kMinSettledAge && smallest_pu < kMinBalanceRatio * largest_pu));
  return is_voltage_normal && (!is_unbalanced || age > kMaxSettledAge);
}

void ShuntSwitchingBound::update_bound(const TerminalChange& change) {
  const PhaseSamples voltage = change.voltage_samples.value_or(PhaseSamples{});
  const PhaseSamples previous_voltage = std::exchange(previous_voltage_, voltage);
  const PhaseSamples previous_increment = std::exchange(previous_increment_, change.current_increment);
  if (!change.is_disturbed) {
    is_refuted_ = is_refutation_final_ = false;
    peak_change_pu_ = rising_change_pu_ = 0;
    ground_loop_sums_ = phase_loop_sums_ = {};
    last_undisturbed_tick_ = change.tick;
    reference_voltage_pu_ = get_max_magnitude(change.voltage);
    return;
  }
  const Duration age = change.tick - last_undisturbed_tick_;
  for (std::size_t phase = 0; age <= kMaxIncrementAge && phase < voltage.size(); ++phase) {
    const auto get_voltage = [&](std::size_t index) { return (voltage[index] + previous_voltage[index]) / 2; };
    const PhaseSamples& current = change.current_increment;
    const std::size_t next = (phase + 1) % voltage.size();
    ground_loop_sums_[phase].add_sample(get_voltage(phase), current[phase]);
    phase_loop_sums_[phase].add_sample(get_voltage(phase) - get_voltage(next), current[phase] - current[next]);
  }
  rising_change_pu_ = std::max(rising_change_pu_, estimate_rising_change(change.current_increment, previous_increment));
  is_refuted_ = is_refutation_final_ || !may_be_switching(change, age);
  // Ringing can carry a phasor past any limit for a moment.
  is_refutation_final_ |= is_refuted_ && !is_ringing(change);
  peak_change_pu_ = std::max(peak_change_pu_, get_max_magnitude(change.current_change));
}

double ShuntSwitchingBound::get_bound() const { return is_refuted_ ? 0 : kSwitchingMargin * peak_change_pu_; }

}  // namespace wabp
