#pragma once

#include "common/core/protection_settings.hpp"
#include "protection/measurement/bus_sample.hpp"

namespace wabp {

/// A very strong source holds its voltage during a forward fault, so a reverse one must show at least this change.
inline constexpr double kMinReverseVoltagePu = 0.001;
/// A change in one tick that adds up to about 0.05 pu over the phasor filter's ramp.
inline constexpr double kMinReverseVoltageStepPu = 0.003;
inline constexpr std::chrono::milliseconds kMaxReferenceAge = 3 * kCheckpointInterval;

/// Returns whether the changes locate a disturbance behind the terminal that moved the voltage by `min_voltage_pu`.
bool is_reverse_change(const ThreePhase& voltage_change, const ThreePhase& current_change, double min_voltage_pu);
bool has_voltage_fallen(const ThreePhase& voltage, const ThreePhase& voltage_change);

/// Finds the instants at which one terminal's phasors change their slopes. A fault changes those of the voltage and the
/// current together. A CT that fails or saturates changes only the latter.
class InceptionTracker {
 public:
  /// The changes in one tick.
  struct Step {
    ThreePhase voltage{};
    ThreePhase current{};
  };

  /// `disturbed_since` is the tick of `sample` if the terminal was undisturbed before it.
  void on_step(const BusSample& sample, const Step& step, double second_harmonic_pu, Tick disturbed_since);
  void on_normal_current() { is_overcurrent_distorted_ = false; }

  /// Returns whether the latest inception is in front of the terminal and later than the reference of the superimposed
  /// quantities.
  bool has_forward_inception() const { return tick_ < last_forward_inception_ + kMaxReferenceAge; }
  /// Returns whether the CT may have failed or saturated in the present current.
  bool may_be_distorted() const { return is_overcurrent_distorted_ || tick_ < last_distortion_ + kFilterSettlingTime; }
  /// Returns kExternalFaultBit. `is_reverse_plausible`: the superimposed quantities do not show a forward fault.
  bool may_have_external_fault(bool has_fed_reverse_fault, bool is_reverse_plausible) const;
  /// Returns BranchVoltages::current_step, in pu.
  double get_step_bound() const;

 private:
  /// Only a source that estimates its phasors from waveforms measures a second harmonic, if only that of its noise.
  bool has_ripple() const { return second_harmonic_pu_ > 0; }
  bool is_forward_wavefront() const;
  void classify_slope_change(const BusSample& sample, const Step& change, Tick disturbed_since);

  Tick tick_;
  double second_harmonic_pu_ = 0;
  /// Newest first: the last two steps, and the magnitudes of half a cycle of current steps.
  std::array<Step, 2> previous_steps_{};
  std::array<double, 10> recent_steps_pu_{};
  /// A decaying sum of the steps' products. With a ripple, it is the superimposed energy that left the bus.
  double step_energy_ = 0;
  Tick last_forward_inception_;
  Tick last_reverse_inception_;
  /// The last change of slope that a CT may have caused.
  Tick last_distortion_;
  /// Such a change was large, and the overcurrent in which it happened still flows.
  bool is_overcurrent_distorted_ = false;
};

}  // namespace wabp
