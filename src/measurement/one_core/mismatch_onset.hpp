#pragma once

#include "measurement/one_core/mismatch_explanations.hpp"

namespace wabp {

/// What the first ticks of a bus section's mismatch show about its cause. A fault saturates no CT that soon, so they
/// rule out failures that later samples cannot. The conclusions are kept for the whole mismatch.
class MismatchOnset {
 public:
  MismatchOnset(std::size_t terminal_count, double frequency_hz);

  /// Call with every sample.
  void track_disturbances(const SampleHistory& history);
  /// Call with the first unbalanced sample as the newest one, then call on_sample() with it and each later one.
  void start_analysis(const SampleHistory& history, bool were_cts_verified);
  void on_sample(const SampleHistory& history, const LoadEstimator& loads);

  /// Returns the last balanced sample.
  const BusSample& get_baseline() const { return baseline_; }
  /// Returns the CT errors that the first ticks have not ruled out.
  const MismatchExplanations& get_explanations() const { return conclusive_.explanations; }
  /// The same, provided that no earlier disturbance began to saturate a CT in just those ticks.
  const MismatchExplanations& get_tentative_explanations() const { return tentative_.explanations; }
  /// Returns whether a CT of `explanations` may have been failed in the first ticks, and have recovered by `sample`.
  /// Those ticks were tested for single failures only, so they then rule out no other CT's.
  bool may_hide_second_failure(const MismatchExplanations& explanations, const BusSample& sample) const;
  /// Returns whether a failed CT explained the first ticks, and no fault began in them.
  bool is_ct_failure() const { return is_ct_failure_; }
  /// Returns by how much, in pu a tick, the voltage left its trend as the mismatch appeared.
  double get_voltage_step() const { return voltage_step_pu_; }
  /// Returns the terminals whose current neither fell before the voltage did, nor rose.
  TerminalSet get_synchronous_loads() const { return synchronous_loads_; }

 private:
  struct Evidence {
    MismatchExplanations explanations;
    MismatchExplanations previous_tick;
  };

  MismatchExplanations explain_last_tick(const SampleHistory& history, const LoadEstimator& loads,
                                         bool may_saturation_begin) const;

  double cycle_ms_;
  BusSample baseline_;
  /// The voltage's change in the baseline's tick.
  ThreePhase voltage_trend_{};
  double voltage_step_pu_ = 0;
  double earlier_step_pu_ = 0;
  Evidence conclusive_;
  Evidence tentative_;
  TerminalSet synchronous_loads_;
  /// CTs whose reversal explained any one tick while a CT could saturate in the next; they stay suspect.
  TerminalSet early_reversals_;
  Tick last_disturbance_tick_;
  /// An earlier disturbance may have left enough flux for a CT to saturate at once.
  bool has_remanence_ = false;
  bool precedes_inception_ = false;
  bool follows_external_fault_ = false;
  bool follows_overcurrent_ = false;
  bool is_ct_failure_ = false;
};

}  // namespace wabp
