#pragma once

#include "protection/measurement/one_core/load_estimator.hpp"
#include "protection/measurement/one_core/sample_history.hpp"

namespace wabp {

inline constexpr double kReversalToleranceRatio = 0.03;

/// Returns whether the phase read no current in the last two ticks; one could be a waveform's zero crossing. Always
/// false for a source that leaves its tick currents at exactly 0.
bool has_current_ended(const SampleHistory& history, std::size_t index, std::size_t phase);

/// Tracks the conditions under which a CT of a bus section can have failed although its current sum is zero.
class CtEvidenceTracker {
 public:
  /// `parallel_circuits` has one element for each terminal.
  CtEvidenceTracker(std::vector<TerminalSet> parallel_circuits, TerminalSet feeders, TerminalSet sources)
      : parallel_circuits_(std::move(parallel_circuits)), passive_feeders_(feeders & ~sources), sources_(sources) {}

  void on_sample(const SampleHistory& history, const LoadEstimator& loads);
  /// Returns CtAssessment::evidence.
  std::uint8_t get_evidence(const SampleHistory& history, std::size_t index) const;

 private:
  /// Returns whether a second failed CT, or the noise, could hide a reversal of this CT from the bus sum.
  bool may_mask_reversal(const SampleHistory& history, std::size_t index) const;
  void track_closures(const SampleHistory& history, const LoadEstimator& loads);
  bool is_tested_by_load(const SampleHistory& history, const LoadEstimator& loads, std::size_t index) const;
  bool may_second_ct_cancel(const SampleHistory& history, std::size_t index, std::size_t phase) const;

  std::vector<TerminalSet> parallel_circuits_;
  /// The feeders without a source, and the terminals with a path to one.
  TerminalSet passive_feeders_;
  TerminalSet sources_;
  /// The terminals that a recent closure affects; those whose breaker closed; and those that had no current before.
  TerminalSet switched_terminals_;
  TerminalSet switched_breakers_;
  TerminalSet untested_cts_;
  /// A source feeds every fault that is not in front of it, so only one can be idle.
  bool has_idle_sources_ = false;
  /// The last closure of a breaker, or the last tick of a fault that began with it.
  Tick last_switching_tick_;
};

}  // namespace wabp
