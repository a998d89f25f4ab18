#pragma once

#include "measurement/load_estimator.hpp"
#include "measurement/sample_history.hpp"

namespace wabp {

inline constexpr double kReversalToleranceRatio = 0.03;

/// Tracks the conditions under which a CT of a bus section can have failed although its current sum is zero.
class CtEvidenceTracker {
 public:
  /// `parallel_circuits` has one element for each terminal.
  CtEvidenceTracker(std::vector<TerminalSet> parallel_circuits, TerminalSet feeders)
      : parallel_circuits_(std::move(parallel_circuits)), feeders_(feeders) {}

  void on_sample(const SampleHistory& history, const LoadEstimator& loads);
  /// Returns CtAssessment::evidence.
  std::uint8_t get_evidence(const SampleHistory& history, std::size_t index) const;

 private:
  bool may_mask_reversal(const SampleHistory& history, std::size_t index) const;

  std::vector<TerminalSet> parallel_circuits_;
  TerminalSet feeders_;
  /// The terminals that a recent closure affects; those whose breaker closed; and those that had no current before.
  TerminalSet switched_terminals_;
  TerminalSet switched_breakers_;
  TerminalSet untested_cts_;
  /// The last closure of a breaker, or the last tick of a fault that began with it.
  Tick last_switching_tick_;
};

}  // namespace wabp
