#pragma once

#include "measurement/bus_sample.hpp"

namespace wabp {

/// One tick of an event at a terminal. The changes are from the pre-fault reference.
struct TerminalChange {
  Tick tick;
  /// Whether `current_change` exceeds the terminal's disturbance threshold.
  bool is_disturbed = false;
  ThreePhase current_change{};
  /// The least RMS change that explains the current of the last tick, which `current_change` reaches only after a
  /// cycle.
  double tick_change_pu = 0;
  double voltage_change_pu = 0;
  /// The largest change of a voltage phasor since the previous tick.
  double voltage_step_pu = 0;
  double lowest_voltage_pu = 0;
};

/// Bounds the differential current of a reactor, capacitor or tapped load that the plan lacks, when it is switched.
/// Such plant changes the three currents alike, by a load current, and leaves the voltage normal.
class ShuntSwitchingBound {
 public:
  /// Takes each tick's `change`.
  void update_bound(const TerminalChange& change);
  /// In per unit.
  double get_bound() const;

 private:
  Tick last_undisturbed_tick_;
  /// Whether the present event has shown a sign that switching does not give.
  bool is_refuted_ = false;
  double peak_change_pu_ = 0;
};

}  // namespace wabp
