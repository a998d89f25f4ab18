#pragma once

#include <algorithm>

#include "testbed/checker/time_set.hpp"
#include "testbed/record/run_record.hpp"

namespace wabp {

/// What the testbed and the failures of its machines did to one node, in true time.
class NodeTimeline {
 public:
  /// `events` and `outages` are those that concern the node. They must outlive the timeline.
  explicit NodeTimeline(std::vector<const InjectedEvent*> events, const std::vector<const Outage*>& outages = {});

  /// When the node may have affected others without a record. It counts as down then, but may not have been.
  const TimeSet& get_unobserved_times() const { return unobserved_; }
  /// Returns whether a host's loss destroyed the node's log, of which the record then holds only a prefix.
  bool has_lost_log() const { return std::ranges::any_of(host_losses_, &Outage::is_disk_lost); }
  bool is_down(TimeSpan span) const { return down_.intersects(span); }
  bool is_down_throughout(TimeSpan span) const { return down_.covers(span); }
  /// Returns the first instant in `span` at which the node was killed.
  std::optional<Timestamp> find_kill(TimeSpan span) const;
  /// Returns when the process that runs at `time` was restarted; Timestamp{} for the first process.
  Timestamp get_restart_time(Timestamp time) const;
  /// Down, paused or flooding.
  bool is_disrupted(TimeSpan span) const { return is_down(span) || suspended_.intersects(span); }
  /// Paused, or skipping the ticks that it measured before its clock stepped back, for longer than kMaxBridgedGap.
  bool is_not_measuring(TimeSpan span) const { return unmeasured_.intersects(span); }
  bool is_feed_stalled(TimeSpan span) const { return feed_stalled_.intersects(span) && is_not_measuring(span); }
  /// Stalled or full.
  bool is_disk_impaired(TimeSpan span) const { return disk_impaired_.intersects(span); }
  /// Returns whether the restart that is nearest to `time` replaced the disk.
  bool is_disk_replaced_near(Timestamp time) const;

  /// Returns the node's clock minus true time.
  Duration get_clock_offset(Timestamp time) const;
  /// Returns the change of the offset over `span`, without steps.
  Duration get_clock_drift(TimeSpan span) const;
  /// Returns the highest reading of the clock up to `time`.
  Timestamp get_highest_reading(Timestamp time) const;
  /// Returns the largest magnitude of the offset in `span`.
  Duration get_clock_error(TimeSpan span) const;
  bool has_clock_step(TimeSpan span) const;
  /// Counts the steps up to `time` that set the clock back by over kMaxBridgedStep.
  std::size_t count_backward_steps(Timestamp time) const;
  /// Returns each instant at which the clock showed `node_time`; if a step skipped it, the best approximation.
  std::vector<Timestamp> find_true_times(Timestamp node_time) const;
  /// A clock that stepped backwards shows some values more than once; this returns the instant nearest to `estimate`.
  Timestamp to_true_time(Timestamp node_time, Timestamp estimate) const;
  /// Returns the instant at which the clock showed `node_time` with the least error.
  Timestamp to_true_time(Timestamp node_time) const { return to_true_time(node_time, node_time); }
  Timestamp to_latest_true_time(Timestamp node_time) const { return to_true_time(node_time, kNever); }
  /// Returns the instant at which the clock stepped over `node_time`, unless it ever showed that value.
  std::optional<Timestamp> find_skipping_step(Timestamp node_time) const;

 private:
  Duration get_step_sum(Timestamp time) const;

  TimeSet down_;
  TimeSet unobserved_;
  TimeSet suspended_;
  TimeSet disk_impaired_;
  TimeSet unmeasured_;
  TimeSet feed_stalled_;
  std::vector<const InjectedEvent*> restarts_;
  std::vector<const InjectedEvent*> clock_events_;
  std::vector<const Outage*> host_losses_;
};

}  // namespace wabp
