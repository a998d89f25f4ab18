#pragma once

#include "protection/measurement/one_core/ct_evidence_tracker.hpp"

namespace wabp {

enum class CtStatus : std::uint8_t {
  verified,
  /// The CT is not open and has not failed within the last cycle, but it may be reversed.
  steady,
  unknown,
};

struct CtAssessment {
  CtStatus status = CtStatus::verified;
  /// kExternalFaultBit, kBreakerSwitchedBit, and kCtSteadyBit as for a verified CT.
  std::uint8_t evidence = 0;
};

/// Tracks which CTs of a bus section its current sum does not verify. A sum of zero is no proof after a mismatch,
/// because a bus fault's current or a second CT's error can cancel a CT's error.
class CtSupervisor {
 public:
  /// `parallel_circuits` has one element for each terminal.
  CtSupervisor(const std::vector<TerminalSet>& parallel_circuits, TerminalSet feeders, TerminalSet sources);

  void on_sample(const SampleHistory& history, bool has_failed_vt);
  /// The present mismatch is a failed CT, so only its earlier load verifies a CT again.
  void on_ct_failure() { has_identified_failure_ = true; }

  CtStatus get_status(const BusSample& sample, std::size_t index) const;
  CtAssessment assess_ct(const SampleHistory& history, std::size_t index) const;
  /// Returns whether two currents of one phase have been high enough to saturate their CTs in the last cycle.
  bool may_saturation_cancel(Tick tick) const { return tick <= saturation_until_; }
  /// Returns whether two CTs appear to have failed with errors that cancel.
  bool has_failed_pair() const { return has_failed_pair_; }

 private:
  struct FaultCurrent {
    ThreePhase reference{};
    /// The largest change from `reference`.
    ThreePhase peak{};
  };

  void track_fault_currents(const SampleHistory& history, bool is_onset);
  void on_mismatch(const BusSample& sample);
  void detect_simultaneous_failures(const BusSample& sample, const BusSample& earlier);
  bool has_failure_in_through_fault(const SampleHistory& history, std::size_t tick_count, bool has_failed_vt) const;
  void verify_cts(const BusSample& sample);
  TerminalSet find_cancelling_pairs(const BusSample& sample) const;

  CtEvidenceTracker evidence_;
  LoadEstimator loads_;
  /// Terminals whose fault current the sum verified before the mismatch, and that still read it.
  TerminalSet fault_terminals_;
  std::vector<FaultCurrent> fault_currents_;
  /// For each terminal, the last tick at which its breaker was closed and a phase read no current.
  std::vector<Tick> last_zero_ticks_;
  TerminalSet unverified_cts_;
  TerminalSet paired_cts_;
  /// CTs whose load currents ended together, although the voltage remained.
  TerminalSet interrupted_cts_;
  /// The phasor filter holds a current for one cycle after its breaker opens.
  TerminalSet conducting_terminals_;
  TerminalSet closed_breakers_at_onset_;
  Tick last_mismatch_tick_;
  Tick saturation_until_;
  /// Since the CTs were last verified, the mismatch has reached its pickup or two readings have reversed exactly.
  bool has_failure_evidence_ = false;
  bool has_identified_failure_ = false;
  bool has_failed_pair_ = false;
};

}  // namespace wabp
