#pragma once

#include "measurement/mismatch_explanations.hpp"
#include "measurement/mismatch_signatures.hpp"

namespace wabp {

/// What the first ticks of a bus section's mismatch show about its cause. A fault saturates no CT that soon, so they
/// rule out failures that later samples cannot. The conclusions are kept for the whole mismatch.
class MismatchOnset {
 public:
  MismatchOnset(std::size_t terminal_count, double frequency_hz);

  /// Call with the first unbalanced sample as the newest one, then call on_sample() with it and each later one.
  void start_analysis(const SampleHistory& history);
  void on_sample(const SampleHistory& history, const LoadEstimator& loads);

  /// Returns the last balanced sample.
  const BusSample& get_baseline() const { return baseline_; }
  /// Returns whether the phasor filter of `sample` holds nothing from before the onset.
  bool has_settled(const BusSample& sample) const;
  /// Returns the CT errors that the first ticks have not ruled out.
  const MismatchExplanations& get_explanations() const { return explanations_; }
  /// Returns whether the mismatch appeared as the voltage began to fall, or as the bus was energized.
  bool is_inception() const;
  /// Returns by how much, in pu a tick, the voltage began to fall as the mismatch appeared.
  double get_voltage_drop() const { return voltage_drop_pu_; }
  /// Returns the largest distance, in pu, of the settled mismatch from the one before any CT could saturate.
  double get_distortion() const { return distortion_pu_; }
  /// Returns the terminals whose current began to fall in the same tick as the voltage, and in proportion to it.
  TerminalSet get_synchronous_loads() const { return synchronous_loads_; }

 private:
  bool has_voltage_trend() const;
  bool has_earlier_mismatch() const;
  void measure_voltage_drop(const SampleHistory& history);
  void measure_distortion(const BusSample& sample);
  void rule_out_explanations(const SampleHistory& history, const LoadEstimator& loads);
  BusEstimate estimate_interval(const BusSample& start, const SampleHistory& history, const LoadEstimator& loads) const;

  double cycle_ms_;
  BusSample baseline_;
  /// One tick before the baseline.
  BusSample previous_sample_;
  /// The readings that leave the phasor filter in the first ticks of the mismatch.
  BusEstimate earlier_readings_;
  /// The first sample whose change saturation did not explain. If a CT has failed, it had by then.
  BusSample first_unexplained_sample_;
  MismatchExplanations explanations_;
  MismatchExplanations previous_tick_explanations_;
  TerminalSet synchronous_loads_;
  /// The unfiltered mismatch before any CT could saturate; 0 if there was no such time.
  ThreePhase unsaturated_mismatch_{};
  double distortion_pu_ = 0;
  double voltage_drop_pu_ = 0;
  /// The voltage drop over the mismatch in the first tick; 0 if a smaller mismatch preceded it.
  double first_source_impedance_pu_ = 0;
};

}  // namespace wabp
