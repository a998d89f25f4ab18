#pragma once

#include <cstdint>

#include "measurement/bus_sample.hpp"

namespace wabp {

enum class BusState : std::uint8_t {
  balanced,
  /// The currents do not sum to zero, for a reason that is not yet known.
  unbalanced,
  faulted,
  ct_failed,
};

/// Decides whether the mismatch of a bus section's currents is a bus fault or the error of a failed or saturated CT.
class MismatchClassifier {
 public:
  MismatchClassifier(std::size_t terminal_count, TerminalSet branch_terminals);

  void on_sample(const BusSample& sample, bool has_failed_vt);

  BusState get_state() const { return state_; }
  /// Returns whether a failure of this terminal's CT explains a standing mismatch.
  bool has_failed_ct(std::size_t index) const {
    return (state_ == BusState::ct_failed ? suspect_cts_ : distrusted_cts_)[index];
  }
  /// Returns the first tick of the present mismatch.
  Tick get_onset() const { return onset_; }

 private:
  void on_balanced_sample(const BusSample& sample);
  const BusSample& get_load_sample() const;
  BusState classify_mismatch(const BusSample& sample, bool has_baseline);
  TerminalSet find_suspect_cts(const BusSample& sample) const;
  double compute_voltage_drop(const BusSample& sample) const;
  bool is_heavy_fault_inception(const BusSample& sample) const;
  void test_ramp(const BusSample& sample);
  void count_steady_fault_sample(const BusSample& sample, bool may_be_fault);

  TerminalSet branch_terminals_;
  BusState state_ = BusState::balanced;
  /// The last balanced sample before the onset, and its voltage's change from the tick before.
  BusSample baseline_;
  double baseline_voltage_step_pu_ = 0;
  BusSample energized_sample_;
  TerminalSet suspect_cts_;
  /// CTs whose change explained the present mismatch while the voltage was still undisturbed.
  TerminalSet distrusted_cts_;
  /// The mismatch and a voltage drop began as one step, which is not a load current.
  bool is_single_step_ = false;
  bool has_voltage_collapsed_ = false;
  ThreePhase extrapolated_change_{};
  Tick onset_;
  Tick last_unbalanced_tick_;
  /// For how many consecutive samples each explanation has held.
  int steady_fault_count_ = 0;
  int ct_failure_count_ = 0;
  /// The apparent fault resistance when `steady_fault_count_` was last 0.
  double steady_resistance_pu_ = 0;
};

}  // namespace wabp
