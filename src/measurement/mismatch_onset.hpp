#pragma once

#include "measurement/mismatch_signatures.hpp"
#include "measurement/sample_history.hpp"

namespace wabp {

inline constexpr Duration kMinTimeToSaturate = 4ms;

struct FailureSignature {
  /// The share of the mismatch that the failed CT reads.
  double mismatch_share = 0;
  /// The tolerance, as shares of the CTs' accuracy limit and of the current's change in the cycle before the onset.
  double accuracy_share = 0;
  double variation_share = 0;
};

/// What the beginning of a bus section's mismatch shows about its cause. No CT is saturated in a fault's first ticks,
/// so the conclusions from them are kept for the whole mismatch.
class MismatchOnset {
 public:
  MismatchOnset(std::size_t terminal_count, double frequency_hz);

  /// Call with the first unbalanced sample as the newest one, then call on_sample() with it and each later one.
  void start_analysis(const SampleHistory& history);
  void on_sample(const SampleHistory& history, bool may_be_saturated);

  /// Returns the last balanced sample.
  const BusSample& get_baseline() const { return baseline_; }
  /// Returns whether the voltage began to fall as the mismatch appeared.
  bool has_voltage_drop() const;
  /// Returns whether it fell steeply, with no fault current out of the bus and no CT that may have failed.
  bool is_bus_fault() const { return is_bus_fault_; }
  /// Returns whether the mismatch rose as one straight ramp, which saturation would have bent, and no further.
  bool is_single_step() const { return is_single_step_; }
  /// Returns the terminals that carried fault current out of the bus before the mismatch appeared.
  TerminalSet get_outflow_terminals() const { return outflow_terminals_; }
  /// Returns the terminals whose CT may be wrong, even if saturation now hides the signature of its failure.
  TerminalSet get_hidden_suspects() const;
  /// Returns the terminals whose CT may have failed just after the baseline, whatever else happened then.
  TerminalSet get_opening_cts() const { return opening_cts_; }
  TerminalSet get_reversing_cts() const { return reversing_cts_; }
  /// Returns the terminals whose current began to fall in the same tick as the voltage, and in proportion to it.
  TerminalSet get_synchronous_loads() const { return synchronous_loads_; }

 private:
  bool has_voltage_trend() const;
  bool has_earlier_mismatch() const;
  void on_unsaturated_sample(const BusSample& sample);
  TerminalSet find_failing_cts(const BusSample& sample, const FailureSignature& signature) const;
  double compute_decay_deviation(const BusSample& start, const BusSample& sample, const FailureSignature& signature,
                                 std::size_t index, std::size_t phase) const;
  bool has_outflow_step(const BusSample& sample, const BusSample& before, const BusSample& after,
                        std::size_t index) const;

  double cycle_ms_;
  BusSample baseline_;
  BusSample first_sample_;
  /// One tick before the baseline, and one cycle before it.
  BusSample previous_sample_;
  BusSample earlier_sample_;
  PhaseSet unbalanced_phases_;
  TerminalSet synchronous_loads_;
  TerminalSet opening_cts_;
  TerminalSet reversing_cts_;
  TerminalSet outflow_terminals_;
  /// In each of the first ticks.
  double voltage_drop_pu_ = 0;
  double mismatch_step_pu_ = 0;
  /// The voltage drop over the mismatch in the first tick; 0 if a smaller mismatch preceded it.
  double first_source_impedance_pu_ = 0;
  ThreePhase extrapolated_mismatch_{};
  bool is_single_step_ = false;
  /// No current has risen out of the bus since the onset, which is recent.
  bool is_internal_ = false;
  bool may_have_reversed_ct_ = false;
  bool is_bus_fault_ = false;
};

}  // namespace wabp
