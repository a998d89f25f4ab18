#pragma once

#include "core/measurement.hpp"

namespace wabp {

/// Bounds the differential current of a pulse that the voltage shows to be no fault: one that delivers energy from
/// within the zone, as lightning does, or one with whose end the voltage has recovered.
class PulseBound {
 public:
  /// Takes each tick's `bus` and the increment of the current into the zone, and returns the bound in per unit.
  double update_bound(const BusMeasurement& bus, const PhaseSamples& current_increment);

 private:
  /// The phasor filter's window at 50 Hz.
  static constexpr int kWindowTickCount = 24;

  /// The ticks since the increments were last quiet.
  struct Event {
    int tick_count = 0;
    /// Sums of the magnitude of the current's increment, and of that increment times the voltage.
    PhaseSamples charges{};
    PhaseSamples energies{};
    /// The sum of the products of the two increments, over all phases.
    double incremental_energy = 0;
    /// Of the increments.
    double peak_current_pu = 0;
    double peak_voltage_pu = 0;
    bool has_outlasted_pulse = false;
  };

  /// Return whether the event is a pulse of each kind. The arguments are the largest increments of the latest tick.
  bool delivers_energy() const;
  bool update_recovery(double current_pu, double voltage_pu);

  Event event_;
  PhaseSamples previous_voltage_{};
  /// Consecutive ticks without an increment and at a normal voltage.
  int quiet_tick_count_ = 0;
  /// Applies for `remaining_tick_count_` ticks.
  double held_bound_pu_ = 0;
  int remaining_tick_count_ = 0;
};

}  // namespace wabp
