#pragma once

#include <map>

#include "common/core/coverage.hpp"
#include "operations/history/tick_set.hpp"

namespace wabp {

/// Combines the intervals of kOwnOrdersId, in which each master of an area covers the orders that it received itself.
class OwnOrderCoverage {
 public:
  /// `service_from` is the start of the process of `master` that logged `ticks`.
  void add_interval(NodeId master, Tick service_from, TickInterval ticks);

  /// Returns when one master ran, and the other ran too or was stopped and has returned with an intact log. The time in
  /// which both were stopped is excluded, because both logs may be backups.
  TickSet find_complete_ticks() const;
  /// Returns when at least one master ran.
  TickSet find_running_ticks() const;
  bool has_master(NodeId master) const { return masters_.contains(master); }
  /// Returns whether the entries of `master` cover all of `ticks`.
  bool is_running(NodeId master, TickInterval ticks) const;

 private:
  struct MasterCoverage {
    TickSet running_ticks;
    /// By the start of each process: the running interval of its latest entry. That is empty in an early entry, which
    /// ends before the process starts.
    std::map<Tick, TickInterval> latest_intervals;
    /// By the start of a process: the end of the last entry in the log that it opened.
    std::map<Tick, Tick> previous_ends;

    /// Returns the times between two processes that used the same log without a loss.
    TickSet find_stopped_ticks() const;
  };

  std::map<NodeId, MasterCoverage> masters_;
};

}  // namespace wabp
