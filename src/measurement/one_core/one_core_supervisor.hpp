#pragma once

#include "measurement/one_core/bus_fault_proof.hpp"
#include "measurement/one_core/ct_supervisor.hpp"
#include "measurement/one_core/mismatch_classifier.hpp"
#include "measurement/terminal_monitor.hpp"

namespace wabp {

/// Returns whether `terminal`, which is one of `terminals`, feeds a fault of its bus section with a share that no
/// failure of its CT imitates: not none, not half and not all of it.
bool has_verifiable_infeed(std::span<const TerminalConfig> terminals, const TerminalConfig& terminal);

/// Infers from a bus section's currents and voltage whether a CT has failed. Used if any of its CTs has one core.
class OneCoreSupervisor {
 public:
  /// `terminals` are those of the bus section.
  explicit OneCoreSupervisor(std::span<const TerminalConfig> terminals);

  /// Completes `sample` with the errors of waveforms.
  BusVerdict assess_bus(BusSample& sample, const BusReadings& readings, bool has_failed_vt);
  /// `position` counts the terminals of the bus section.
  void update_record(std::size_t position, TerminalInput input, TerminalMonitor& monitor, TerminalRecord& record);

 private:
  double estimate_ct_error();
  std::uint8_t collect_evidence(std::size_t position, CtAssessment ct, const TerminalMonitor& monitor,
                                const TerminalRecord& record) const;

  TerminalSet transformers_;
  SampleHistory history_;
  CtSupervisor ct_supervisor_;
  BusFaultProof fault_proof_;
  MismatchClassifier classifier_;
  /// The terminals whose superimposed current left the bus section at the last tick.
  TerminalSet forward_terminals_;
  ThreePhase peak_mismatch_{};
  /// The largest error of one CT that the mismatch allows.
  double ct_error_pu_ = 0;
  /// How far the voltage has fallen in the last kDecayTestAge ticks.
  double voltage_ratio_ = 1;
};

}  // namespace wabp
