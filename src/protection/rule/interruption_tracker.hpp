#pragma once

#include "common/core/config.hpp"
#include "protection/rule/record_summary.hpp"

namespace wabp {

/// Detects from a zone's currents alone that its tripped fault has been interrupted. Whatever the positions, the
/// voltages and the trip flags show after that, a further disturbance needs its own decision or refusal.
class InterruptionTracker {
 public:
  /// `is_trip` is the result of the fault rule for `summary`. Ignores incomplete records and earlier ticks.
  void add_records(const ZoneConfig& zone, Tick tick, const RecordSummary& summary, bool is_trip);

  /// Returns whether the current has been interrupted between the latest trip and `tick`.
  bool follows_interruption(Tick tick) const { return interruption_tick_ && *interruption_tick_ <= tick; }
  /// Returns whether the trip that `record` of `tick` reports is that of a fault interrupted by `inception`.
  bool is_trip_outdated(const TerminalRecord& record, Tick tick, Tick inception) const;

 private:
  void start_fault(Tick tick);
  bool has_fault_current(const ZoneConfig& zone, const RecordSummary& summary) const;

  /// The largest differential current of each phase at the fault's tripping ticks; 0 if their records were lost.
  PhaseBounds peak_currents_{};
  Tick newest_tick_;
  /// The latest tripping tick, or the start of the latest window that a terminal has reported as tripped.
  Tick last_trip_tick_;
  /// The first of the consecutive ticks without fault current.
  std::optional<Tick> pause_start_;
  std::optional<Tick> interruption_tick_ = Tick{};
  bool has_current_returned_ = false;
};

}  // namespace wabp
