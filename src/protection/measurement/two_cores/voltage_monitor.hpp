#pragma once

#include <bitset>

#include "protection/measurement/bus_sample.hpp"

namespace wabp {

/// What one bus section's voltage says about the latest tick.
class VoltageMonitor {
 public:
  /// `superimposed_pu` is the largest change of a voltage phasor from its pre-fault reference.
  /// `is_swinging`: SwingFilter has subtracted a standing increment from `measurement`.
  void add_sample(Tick tick, const BusMeasurement& measurement, double superimposed_pu, bool has_failed_vt,
                  bool is_swinging);

  Tick get_tick() const { return tick_; }
  /// Returns whether ticks are missing before the latest, so that an onset may have been missed.
  bool follows_gap() const { return follows_gap_; }
  /// Returns whether a fault may have begun. An instrument's failure alone leaves the voltage undisturbed.
  bool is_disturbed() const { return is_disturbed_; }
  /// Returns whether the waveform of the latest tick repeats that of the previous cycle.
  bool is_unchanged() const;
  bool is_swinging() const { return is_swinging_; }
  /// Returns the phases that a nearby fault may still hold down.
  PhaseSet find_low_phases() const;
  bool is_dead() const { return is_dead_; }
  /// Returns whether a fault's resistance can draw `current` from the bus section.
  bool is_resistive(const ThreePhase& current) const;
  /// Returns the power that a current's increment takes into its terminal's element.
  double compute_power(const PhaseSamples& current_increment) const;
  /// Returns whether a current's increment at an onset points to an event in front of its terminal.
  /// `power` is compute_power(`current_increment`).
  bool is_forward(const PhaseSamples& current_increment, double power) const;
  /// Returns whether the voltage of `phase` opposes a current increment that has risen since the previous tick.
  bool is_forward_rise(std::size_t phase, double current_increment_pu) const;
  /// Returns false if an earlier event or a failed VT may have falsified is_forward().
  bool was_settled() const { return tick_ >= settled_from_; }

 private:
  /// An onset follows its event by fewer ticks.
  static constexpr std::size_t kOnsetDelay = 4;

  Tick tick_;
  /// 0 behind a failed VT.
  ThreePhase voltage_{};
  PhaseSamples increment_{};
  PhaseSamples previous_increment_{};
  /// Newest first: whether the voltage was low or had just changed.
  std::bitset<kOnsetDelay + 1> unsettled_ticks_;
  /// Before this tick, the increment may belong to an earlier event than an onset's.
  Tick settled_from_;
  bool follows_gap_ = false;
  bool is_disturbed_ = false;
  bool is_dead_ = false;
  bool is_swinging_ = false;
};

}  // namespace wabp
