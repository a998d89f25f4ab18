#pragma once

#include "common/core/end_state.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

/// Returns for how long `reading` proves that any pole conducts more than `detector_pu`, with a phasor of
/// `min_phasor_pu`; 0 if it shows no current. Every valid core must show the current, so that a failed one cannot
/// falsify a position.
std::chrono::milliseconds compute_conduction_time(const TerminalMeasurement& reading, double detector_pu,
                                                  double min_phasor_pu = 0);

/// Follows the pauses of one terminal's current. Checkpoints are too sparse and too filtered to show a short one.
class ConductionTracker {
 public:
  ConductionTracker() = default;
  /// See CurrentThresholds::pickup. A pause counts as recent for `hold_time`.
  ConductionTracker(double pickup_pu, std::chrono::milliseconds hold_time)
      : pickup_pu_(pickup_pu), hold_time_(hold_time) {}

  /// `feeds_fault`: the terminal has an overcurrent in the forward direction. `may_be_idle`: its bus was live, and
  /// a closed breaker would need to pass no measurable charging current. The caller refines Conduction::steady and
  /// Conduction::idle_and_closed.
  Conduction add_reading(Tick tick, const TerminalMeasurement& reading, bool feeds_fault, bool may_be_idle);

 private:
  double pickup_pu_ = 0;
  std::chrono::milliseconds hold_time_{};
  /// The first tick at which the absence of current counts as a pause.
  Tick interruption_tick_;
  Tick last_pause_tick_;
  /// Of the last pause that ended a steady current.
  Tick pause_start_;
  bool has_interrupted_load_ = false;
  bool has_interrupted_fault_ = false;
};

}  // namespace wabp
