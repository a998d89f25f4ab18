#pragma once

#include "protection/measurement/one_core/sample_history.hpp"

namespace wabp {

/// Tracks the mismatch of a bus section's currents, and identifies the CTs whose failure explains it. The state is
/// never BusState::faulted: a fault just behind a wrong CT gives every other instrument the readings of a bus fault.
class MismatchClassifier {
 public:
  explicit MismatchClassifier(std::size_t terminal_count);

  void on_sample(const SampleHistory& history, bool has_failed_vt);

  BusState get_state() const { return state_; }
  /// Returns whether a failure of this terminal's CT explains a standing mismatch.
  bool has_failed_ct(std::size_t index) const {
    return (state_ == BusState::ct_failed ? suspect_cts_ : distrusted_cts_)[index];
  }
  /// Returns the first tick of the present mismatch.
  Tick get_onset() const { return onset_tick_; }

 private:
  void on_balanced_sample(const BusSample& sample);
  void identify_failed_cts(const BusSample& sample, bool has_failed_vt);

  BusState state_ = BusState::balanced;
  /// The last sample before the present mismatch, and the last balanced checkpoint with a healthy voltage.
  BusSample baseline_;
  BusSample energized_sample_;
  TerminalSet suspect_cts_;
  /// CTs whose change explained the present mismatch while the voltage was still undisturbed.
  TerminalSet distrusted_cts_;
  Tick onset_tick_;
  Tick last_unbalanced_tick_;
  /// For how many consecutive samples `suspect_cts_` has not been empty.
  int ct_failure_count_ = 0;
};

}  // namespace wabp
