#pragma once

#include <span>

#include "adapters/simulated/state_history.hpp"
#include "core/random.hpp"

namespace wabp {

/// Returns whether the CT of `terminal` has two cores in a run in which `one_core_percent` of all CTs have one.
bool has_second_core(TerminalId terminal, double one_core_percent, std::uint64_t seed);

/// A three-phase VT, or one core of a three-phase CT, without noise.
class Instrument {
 public:
  struct AccuracyClass {
    double max_ratio_error = 0;
    double max_angle_error_minutes = 0;
  };

  /// Draws the errors. `core_mask` has a bit for each element of CtCondition::core_gains that applies.
  Instrument(std::size_t channel_index, unsigned core_mask, const AccuracyClass& accuracy, Random& random);

  /// `taps` must have real weights.
  ThreePhase compute_phasors(std::span<const StateTap> taps) const;
  PhaseSamples compute_values(std::span<const StateTap> taps) const;

 private:
  /// Returns 0 for an open phase, and -1 for a reversed one.
  double get_failure_gain(const ChannelState& state, std::size_t phase) const;

  std::size_t channel_index_;
  unsigned core_mask_;
  /// The ratio and angle error of each phase.
  ThreePhase gains_;
};

}  // namespace wabp
