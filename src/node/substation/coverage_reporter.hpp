#pragma once

#include "node/substation/station_services.hpp"
#include "protocol/timing/forward_step_tracker.hpp"

namespace wabp {

/// Tracks when a substation measured, and logs those intervals that no master covers; see docs/internals/refusals.md.
class CoverageReporter {
 public:
  CoverageReporter(StationServices& station, AreaId area) : station_(station), area_(area) {}

  /// Call it for every tick at which all readings are valid, before on_suspect().
  void on_measurement(Tick tick);
  /// A zone may be faulted in `window`.
  void on_suspect(TickInterval window);
  /// Call it for every tick at which any terminal is picked up, after on_suspect().
  void on_pickup(Tick tick);
  /// The report of a suspect that ends at `until` is in this substation's log.
  void on_own_report(Tick until) { required_until_ = std::max(required_until_, until); }
  /// The suspect `window` may have a report that only a master's log holds.
  void on_delegated_report(TickInterval window);
  /// A master has received this substation's frames throughout `interval`, and reported on them.
  void on_master_coverage(std::size_t master_index, TickInterval interval);
  /// `first_pending_start` is the start of the earliest unresolved suspect, or Tick::max().
  void on_timer(Tick first_pending_start);
  void on_clock_fault();

  /// Logs the own interval before the process is replaced. Returns the tick from which the replacement's interval may
  /// continue it, or nothing if a suspect is unresolved.
  std::optional<Tick> close_interval(Tick first_pending_start);
  /// This process has replaced a running one, so its start is no outage.
  void on_replacement() { restart_tick_ = Tick{}; }
  /// Continues from `tick`, the result of the predecessor's close_interval(). The monitor must have its reference.
  void resume_interval(Tick tick);

  /// Returns SubstationHeartbeat::quiet_interval.
  TickInterval get_quiet_interval() const;

 private:
  /// Logs the own interval unless it is logged already, masters cover it or the log has lost entries.
  void log_own_interval();
  /// The masters may have been down during the step.
  void log_forward_step();
  /// Logs the own interval, and then drops every stored tick.
  void discard_intervals();

  StationServices& station_;
  AreaId area_;
  std::optional<Tick> last_measured_tick_;
  /// The start of the present interval without a pickup in a suspect's window, which may lie ahead, and the previous
  /// such interval.
  Tick quiet_from_;
  TickInterval previous_quiet_interval_;
  /// The latest end of a suspect's window. Until then, heartbeats carry `previous_quiet_interval_`.
  Tick suspect_until_;
  /// The substation measured throughout, and its own log has every report.
  TickInterval own_interval_;
  /// The start of this process's first own interval. Tick{} after a replacement, or if a wrong clock dated it.
  std::optional<Tick> restart_tick_;
  /// Encloses the delegated suspects that end the own interval once every earlier suspect is resolved.
  std::optional<TickInterval> delegated_;
  Tick logged_until_;
  /// The own interval must be logged up to this tick. The first entry shows when the substation entered service.
  Tick required_until_ = Tick{1ms};
  /// Indexed like AreaConfig::masters.
  std::array<Tick, 2> master_covered_until_{};
  /// The latest time that one of the masters did not confirm. A quiet interval bridges it unless a suspect follows.
  TickInterval unconfirmed_;
  /// The good clock had passed the earlier ticks before its latest step. To cover them now would hide their gaps.
  Tick repeated_until_;
  /// The clock has been trusted since its last large step, so it is exact enough for an entry.
  bool was_clock_trusted_ = false;
  ForwardStepTracker forward_steps_;
  std::uint64_t log_loss_count_ = 0;
};

}  // namespace wabp
