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
  explicit MismatchClassifier(std::size_t terminal_count);

  void on_sample(const BusSample& sample, bool has_failed_vt);

  BusState get_state() const { return state_; }
  /// Returns the first tick of the present mismatch.
  Tick get_onset() const { return onset_; }

 private:
  void on_balanced_sample(const BusSample& sample);
  BusState classify_mismatch(const BusSample& sample, bool has_failed_vt);
  bool is_fault_inception(const BusSample& sample) const;
  bool is_steady_fault(const BusSample& sample) const;

  BusState state_ = BusState::balanced;
  /// The last balanced sample before the onset, and its voltage's change from the tick before.
  BusSample baseline_;
  double baseline_voltage_step_pu_ = 0;
  Tick onset_;
  Tick last_unbalanced_tick_;
  /// For how many consecutive samples each explanation has held.
  int steady_fault_count_ = 0;
  int ct_failure_count_ = 0;
};

}  // namespace wabp
