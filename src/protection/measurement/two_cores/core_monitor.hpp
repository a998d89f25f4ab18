#pragma once

#include "common/core/terminal_ratings.hpp"
#include "protection/measurement/two_cores/offset_loss_bound.hpp"
#include "protection/measurement/two_cores/onset_detector.hpp"
#include "protection/measurement/two_cores/voltage_monitor.hpp"

namespace wabp {

/// After a through fault has ended, its CTs may stay saturated for this long.
inline constexpr std::chrono::milliseconds kExternalHoldTime = 100ms;
/// An error leaves the phasor filter, and its echo the increments, within this time.
inline constexpr std::chrono::milliseconds kErrorHoldTime = 23ms;
inline constexpr std::chrono::milliseconds kMaxOffsetDuration = 200ms;

struct TerminalState {
  /// The terminal carried more than its load in the previous tick.
  bool has_overcurrent = false;
  /// The breaker is open, or has just closed.
  bool may_be_closing = false;
};

/// One core of a CT: its latest reading, and where the events that it measured may lie.
class CoreMonitor {
 public:
  explicit CoreMonitor(const CurrentThresholds& thresholds_pu) : thresholds_pu_(thresholds_pu) {}

  void add_reading(const CoreMeasurement& reading, const VoltageMonitor& voltage, TerminalState state);
  /// Replaces what this core has concluded about the location of events with the conclusions of `other`.
  void copy_directions(const CoreMonitor& other);

  const CoreMeasurement& get_reading() const { return reading_; }
  double get_phase_magnitude(std::size_t phase) const { return magnitudes_pu_[phase]; }
  /// Returns the change of a phase's phasor in the latest tick.
  double get_step(std::size_t phase) const { return steps_pu_[phase]; }
  double get_max_step() const { return get_max_value(steps_pu_); }
  /// Returns whether the reading is undistorted, and has stopped changing.
  bool is_settled() const;
  /// Returns the largest recent increment or phasor of a phase.
  double get_recent_peak(std::size_t phase) const { return peaks_pu_[phase]; }
  /// Returns the least increment that counts as an event.
  double get_onset_threshold() const;
  /// Saturation distorts a reading by more than it changes its phasor. So does any change within the last cycle.
  bool is_distorted(std::size_t phase) const { return distorted_phases_[phase]; }
  PhaseSet get_distorted_phases() const { return distorted_phases_; }

  /// Returns whether saturation may have taken more than a third of the current.
  bool is_heavily_distorted(std::size_t phase) const {
    return tick_ < last_heavily_distorted_ticks_[phase] + kDistortionHoldTime;
  }
  bool has_overcurrent() const { return has_overcurrent_; }
  /// Returns whether the current exceeds the CT's rating, so that it may saturate the core without a DC offset.
  bool is_overloaded() const;
  /// Returns whether get_recent_peak() is under the peak of the CT's rated current in every phase.
  bool has_stayed_within_rating() const {
    return get_max_value(peaks_pu_) < std::numbers::sqrt2 * thresholds_pu_.rating;
  }
  /// Returns whether the DC offset of an overcurrent may be flowing.
  bool may_have_offset() const { return tick_ < offset_until_; }
  /// Returns whether the current has had a second harmonic for over a cycle, and a DC component before the last cycle.
  /// That is inrush, which saturates a core without any overcurrent.
  bool is_unipolar() const;
  /// Returns whether a pole has begun to conduct so recently that this alone distorts its reading.
  bool was_recently_idle(std::size_t phase) const {
    return tick_ < last_idle_ticks_[phase] + kErrorHoldTime + kDistortionHoldTime;
  }
  bool has_recent_dc() const { return tick_ < last_dc_tick_ + kDcHoldTime; }
  /// See OffsetLossBound.
  double get_offset_loss(std::size_t phase) const { return offset_losses_[phase].get_bound(); }
  /// Returns whether a reading is too small to show its distortion.
  bool is_negligible(std::size_t phase) const;
  /// Returns whether a reading is negligible, or has settled far below its recent peak although the fault persists.
  bool has_collapsed(std::size_t phase) const;
  /// Returns whether a phase has carried a current, of which neither its phasor nor its last tick reads much.
  bool has_lost_reading(std::size_t phase) const;
  /// Returns whether some pole is certainly closed.
  bool carries_current() const;
  /// Returns whether the offset may hold the core in saturation.
  bool may_be_blocked(std::size_t phase) const { return may_have_offset() && has_collapsed(phase); }

  /// Returns whether the current of an event behind the terminal may be flowing, or may have saturated a CT.
  bool may_be_external() const { return tick_ < external_until_; }
  /// Returns the most that saturation can take from a current that feeds an event behind the terminal. It is
  /// infinite if the reading that would bound it may itself be saturated.
  /// `is_within_rating`: see kWithinRatingBit.
  double get_through_bound(std::size_t phase, bool is_within_rating = false) const;
  /// Returns whether an event in front of the terminal began in the last cycle, after an undistorted current.
  bool has_forward_onset() const { return tick_ < forward_until_ && !may_be_external(); }

 private:
  /// The harmonics of a saturating CT can pass through zero within a cycle.
  static constexpr std::chrono::milliseconds kDistortionHoldTime = 10ms;
  /// Five time constants of a DC offset.
  static constexpr std::chrono::milliseconds kDcHoldTime = 500ms;

  /// A current that has ended, or the reading of a core that has opened, saturates nothing.
  bool has_ended(std::size_t phase) const;
  /// `reading_` must still be the previous reading.
  void update_phase_history(const CoreMeasurement& reading);
  /// Updates `energy_`, and returns whether the increment of `reading_` is that of an event in front of the terminal.
  bool update_direction(const VoltageMonitor& voltage, const PhaseSamples& previous_increment);
  /// `was_overloaded` is is_overloaded() of the previous reading.
  void update_overload(bool was_overloaded);
  void update_offsets();
  void classify_onset(bool is_forward, const VoltageMonitor& voltage);
  void update_through_bounds(const PhaseSamples& previous_increment, bool may_be_reverse, bool is_active);

  CurrentThresholds thresholds_pu_;
  CoreMeasurement reading_;
  /// Of the phasors of `reading_`.
  std::array<double, 3> magnitudes_pu_{};
  double max_magnitude_pu_ = 0;
  PhaseSet distorted_phases_;
  std::array<double, 3> steps_pu_{};
  std::array<double, 3> peaks_pu_{};
  /// A decaying sum of the power that the increments took into the element. It is positive for an event behind.
  double energy_ = 0;
  /// The latest result of update_direction().
  bool is_forward_ = false;
  OnsetDetector onsets_;
  Tick tick_;
  Tick external_until_;
  Tick forward_until_;
  /// Until when the DC offset of an overcurrent may flow.
  Tick offset_until_;
  /// The first and the last tick of the latest run of readings with a DC component.
  Tick first_dc_tick_;
  Tick last_dc_tick_;
  std::array<OffsetLossBound, 3> offset_losses_;
  PhaseSet low_voltage_phases_;
  bool has_overcurrent_ = false;
  /// The present overload began without an onset in front of the terminal.
  bool has_through_overload_ = false;
  std::array<double, 3> through_bounds_pu_{};
  /// The largest phase current when `through_bounds_pu_` were last 0.
  double through_load_pu_ = 0;
  Tick through_end_;
  /// Before this tick, the current is that of an event in front of the terminal.
  Tick forward_rise_end_;
  /// The forward onset that may be external only because a pole without current may have closed.
  Tick idle_pole_onset_;
  /// The latest onset that did not point forward, and the two limits that it replaced.
  struct {
    Tick tick;
    Tick external_until;
    Tick through_end;
  } last_reverse_onset_;
  /// The last tick at which each pole carried no current, and at which the reading had no second harmonic.
  std::array<Tick, 3> last_idle_ticks_{};
  Tick last_sinusoidal_tick_;
  /// The last tick at which the second harmonic was within what a frequency deviation leaks.
  Tick last_symmetric_tick_;
  std::array<Tick, 3> last_distorted_ticks_{};
  std::array<Tick, 3> last_heavily_distorted_ticks_{};
};

}  // namespace wabp
