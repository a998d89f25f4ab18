#pragma once

#include <algorithm>

#include "testbed/scenario/decision_trigger.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

/// A node's clock minus the true time.
struct ClockError {
  /// The error at the true time `since`.
  Duration offset{};
  Timestamp since;
  double drift_ppm = 0;
  /// The part of the error that came from steps, which the node's monotonic clock does not show.
  Duration step_sum{};

  Duration get_offset(Timestamp now) const {
    return offset + std::chrono::duration_cast<Duration>(std::max(now - since, Duration{}) * (drift_ppm * 1e-6));
  }
};
BOOST_DESCRIBE_STRUCT(ClockError, (), (offset, since, drift_ppm, step_sum))

/// What ScenarioExecutor controls: real processes, or the deterministic simulator. All times are true times.
/// The executor tracks each node's state: it kills, pauses and resumes only running nodes, restarts only killed ones,
/// and merges overlapping events. Clock, disk and flood settings persist across a restart, and may be set while down.
class Testbed {
 public:
  virtual ~Testbed() = default;

  /// Returns the master that claimed the highest epoch, even if it has since been killed.
  virtual std::optional<NodeId> find_holder(AreaId area) = 0;
  /// See GridSimulator::find_fault_terminal.
  virtual std::optional<TerminalId> find_fault_terminal(std::string_view fault_name, Duration at) = 0;
  /// Returns the earliest known inception in `area` at or after `not_before`; see find_first_inception.
  virtual std::optional<Timestamp> find_fault_inception(AreaId area, Timestamp not_before) = 0;

  /// Also ends a pause, of the watchdog too.
  virtual void kill_node(NodeId node, FailureScope scope) = 0;
  /// Records the ArchivedLog too.
  virtual void restart_node(NodeId node, DiskMode disk) = 0;
  virtual void set_paused(NodeId node, bool is_paused) = 0;
  /// Has no effect on a substation.
  virtual void set_watchdog_paused(NodeId node, bool is_paused) = 0;
  virtual void set_clock_error(NodeId node, const ClockError& error) = 0;
  virtual void set_disk_stalled(NodeId node, bool is_stalled) = 0;
  virtual void set_disk_full(NodeId node, bool is_full) = 0;
  /// Repeats the node's latest datagram to each master of its area at this rate, through the network model. 0 stops.
  virtual void set_flood_rate(NodeId node, double datagrams_per_second) = 0;
  virtual void change_network(const NetworkChange& change) = 0;
  /// The testbed runs a DecisionDetector, applies the trigger's effect, and calls ScenarioExecutor::end_trigger.
  virtual void arm_trigger(const DecisionTrigger& trigger) = 0;
  /// Signs the order and gives it to the masters of its answers. The testbed completes and records it.
  virtual void send_order(OrderRecord order) = 0;
};

/// Implements Testbed::find_fault_inception on the grid simulator's record.
std::optional<Timestamp> find_first_inception(const Plan& plan, const GridRecord& record, AreaId area,
                                              Timestamp not_before);

}  // namespace wabp
