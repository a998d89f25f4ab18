#pragma once

#include <span>

#include "common/core/phasor_math.hpp"
#include "common/core/random.hpp"
#include "platform/adapters/simulated/state_history.hpp"

namespace wabp {

/// Returns whether the CT of `terminal` has two cores in a run in which `one_core_percent` of all CTs have one.
bool has_second_core(TerminalId terminal, double one_core_percent, std::uint64_t seed);

/// A three-phase VT, or one core of a three-phase CT, without saturation.
class Instrument {
 public:
  struct AccuracyClass {
    double max_ratio_error = 0;
    double min_lead_minutes = 0;
    double max_lead_minutes = 0;
  };

  // A bit for each element of CtCondition::core_gains that applies.
  static constexpr unsigned kFirstCoreMask = 0b01;
  static constexpr unsigned kSecondCoreMask = 0b10;
  static constexpr unsigned kOnlyCoreMask = 0b11;

  /// Draws the errors.
  Instrument(std::size_t channel_index, unsigned core_mask, const AccuracyClass& accuracy, Random& random);

  /// Sets the effect of the substation's clock offset on the phasors.
  void set_clock_rotation(Phasor rotation) { phasor_gains_ = scale_phasors(gains_, rotation); }
  /// Adds `noise_deviation` times three values of `noise`. `taps` must have real weights.
  void read_phasors(std::span<const StateTap> taps, double noise_deviation, const Phasor* noise,
                    ThreePhase& phasors) const;
  PhaseSamples compute_values(std::span<const StateTap> taps) const;
  /// Returns the value without the effect of a CT's failure.
  double compute_intact_value(const StateTap& tap, std::size_t phase) const;
  /// Returns 0 for an open phase, -1 for a reversed one, and otherwise 1.
  double get_failure_gain(const StateTap& tap, std::size_t phase) const;
  const ChannelState& get_state(const StateTap& tap) const { return tap.channels[channel_index_]; }
  std::size_t get_channel_index() const { return channel_index_; }
  /// Returns 1 for a second core, and otherwise 0.
  std::size_t get_core_index() const { return core_mask_ == kSecondCoreMask ? 1 : 0; }

 private:
  std::size_t channel_index_;
  unsigned core_mask_;
  /// The ratio and angle error of each phase.
  ThreePhase gains_;
  /// `gains_`, rotated by the clock offset.
  ThreePhase phasor_gains_;
};

}  // namespace wabp
