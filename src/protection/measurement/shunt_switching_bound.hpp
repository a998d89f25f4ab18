#pragma once

#include <limits>

#include "protection/measurement/bus_sample.hpp"

namespace wabp {

/// One tick of an event at a terminal, or in the mismatch of a bus section. The changes are from the pre-fault
/// reference.
struct TerminalChange {
  Tick tick;
  /// Whether `current_change` exceeds the terminal's disturbance threshold.
  bool is_disturbed = false;
  ThreePhase current_change{};
  /// See CoreMeasurement::increment.
  PhaseSamples current_increment{};
  /// The change since the previous tick.
  ThreePhase current_step{};
  double voltage_change_pu = 0;
  /// The largest change of a voltage phasor since the previous tick.
  double voltage_step_pu = 0;
  ThreePhase voltage{};
  /// See BusMeasurement::samples.
  std::optional<PhaseSamples> voltage_samples{};
  /// See CoreMeasurement::impulse_error_pu and BusSample::is_from_waveforms.
  double impulse_error_pu = 0;
  bool is_from_waveforms = false;
};

/// Bounds the differential current of a reactor, capacitor or tapped load that the plan lacks, when it is switched.
/// Such plant leaves the voltage normal throughout its zone. A fault that does so is resistive, and seldom balanced.
class ShuntSwitchingBound {
 public:
  /// `impedance_pu` is the series impedance of a line, and 0 for a bus section. It is absent if a fault of the zone can
  /// have any small reactive current, as between the turns of a winding.
  /// No plant of the zone takes more than `max_current_pu`.
  explicit ShuntSwitchingBound(std::optional<double> impedance_pu,
                               double max_current_pu = std::numeric_limits<double>::infinity());

  /// Takes each tick's `change`.
  void update_bound(const TerminalChange& change);
  /// In per unit.
  double get_bound() const;
  /// Returns whether the present event has proved to be neither switching, nor ringing or a short pulse.
  bool is_refutation_final() const { return is_refutation_final_; }

 private:
  /// Of one loop's voltage and current increment, over the ticks of the event's first cycle.
  struct WaveformSums {
    double energy = 0;
    double squared_voltage = 0;
    double squared_current = 0;

    void add_sample(double voltage_pu, double current_pu);
  };

  /// Returns false while the angle of the current's change is not yet known.
  bool is_resistive(const TerminalChange& change, Duration age, bool is_single_phase) const;
  bool may_be_switching(const TerminalChange& change, Duration age) const;

  /// A fault of the zone that takes less, at a normal voltage, is resistive.
  double max_reactive_current_pu_;
  double max_current_pu_;
  Tick last_undisturbed_tick_;
  /// The largest phase voltage at that tick.
  double reference_voltage_pu_ = 0;
  /// Whether the present event has shown a sign that switching does not give, and whether that holds to its end.
  bool is_refuted_ = false;
  bool is_refutation_final_ = false;
  double peak_change_pu_ = 0;
  /// From each phase to ground, and to the next phase.
  std::array<WaveformSums, 3> ground_loop_sums_{};
  std::array<WaveformSums, 3> phase_loop_sums_{};
  PhaseSamples previous_voltage_{};
  PhaseSamples previous_increment_{};
  /// The least RMS change that explains the event's first ticks.
  double rising_change_pu_ = 0;
};

}  // namespace wabp
