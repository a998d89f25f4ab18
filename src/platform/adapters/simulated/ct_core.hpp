#pragma once

#include "platform/adapters/simulated/instrument.hpp"
#include "platform/adapters/simulated/magnetizing_branch.hpp"
#include "platform/adapters/simulated/tick_samples.hpp"

namespace wabp {

/// One core of a three-phase CT. It reads what its Instrument does, minus the exciting current, which is simulated in
/// the time domain only while CtCondition::saturating_current is set. Does not allocate after construction.
class CtCore {
 public:
  /// Draws the burden, and later each saturation's remanence, from `saturation_random`.
  CtCore(const Instrument& instrument, double frequency_hz, const Random& saturation_random);

  const Instrument& get_instrument() const { return instrument_; }
  void set_clock_rotation(Phasor rotation) { instrument_.set_clock_rotation(rotation); }
  /// Simulates the millisecond before `tick`, a time on the substation's clock. `state` is the channel's at its end.
  void advance_tick(const StateHistory& history, const ChannelState& state, Tick tick, Duration clock_offset) {
    if (is_saturable_ || estimate_ || state.get_saturating_current_pu() > 0) {
      simulate_tick(history, tick, clock_offset);
    }
  }
  /// Of the last tick.
  const TickSamples& get_excitation_samples() const { return excitation_; }
  /// Empty unless the estimator's window holds an exciting current.
  const std::optional<PhasorEstimate>& get_excitation_estimate() const { return estimate_; }

 private:
  void simulate_tick(const StateHistory& history, Tick tick, Duration clock_offset);
  /// `tap` is the last sample before the saturation.
  void draw_initial_flux(const StateTap& tap, double knee_pu);
  void update_estimate(Tick tick);

  Instrument instrument_;
  bool is_saturable_ = false;
  std::optional<PhasorEstimate> estimate_;
  Random random_;
  double frequency_hz_;
  /// The knee current over CtCondition::saturating_current, which the burden determines.
  double knee_ratio_;
  std::array<MagnetizingBranch, 3> branches_;
  Timestamp linear_until_;
  TickSamples excitation_{};
  Tick last_simulated_tick_;
  Tick last_excited_tick_;
  PhasorEstimator estimator_;
};

}  // namespace wabp
