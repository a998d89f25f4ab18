#pragma once

#include "protection/measurement/one_core/ct_supervisor.hpp"
#include "protection/measurement/one_core/mismatch_classifier.hpp"
#include "protection/measurement/terminal_monitor.hpp"

namespace wabp {

/// Infers from a bus section's currents and voltage whether a CT has failed. Used if any of its CTs has one core.
class OneCoreSupervisor {
 public:
  /// `terminals` are those of the bus section.
  explicit OneCoreSupervisor(std::span<const TerminalConfig> terminals);

  /// Completes `sample` with the errors of waveforms.
  BusVerdict assess_bus(BusSample& sample, bool has_failed_vt);
  /// `position` counts the terminals of the bus section.
  void update_record(std::size_t position, TerminalInput input, TerminalMonitor& monitor, TerminalRecord& record) const;

 private:
  double estimate_ct_error();
  std::uint8_t collect_evidence(std::size_t position, CtAssessment ct, const TerminalMonitor& monitor,
                                const TerminalRecord& record) const;

  TerminalSet transformers_;
  SampleHistory history_;
  CtSupervisor ct_supervisor_;
  MismatchClassifier classifier_;
  ThreePhase peak_mismatch_{};
  /// The largest error of one CT that the mismatch allows.
  double ct_error_pu_ = 0;
  /// How far the voltage has fallen in the last kDecayTestAge ticks.
  double voltage_ratio_ = 1;
};

}  // namespace wabp
