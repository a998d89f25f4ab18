#pragma once

#include <optional>
#include <string>
#include <vector>

#include "testbed/record/grid_record.hpp"
#include "testbed/record/host_failures.hpp"
#include "testbed/record/node_log.hpp"
#include "testbed/record/order_record.hpp"
#include "testbed/record/testbed_record.hpp"
#include "testbed/record/topology.hpp"
#include "testbed/record/traffic_record.hpp"

namespace wabp {

// Times are true times: the testbed's clock, which no scenario event steps. Only logs carry a node's own clock.

enum class InjectedAction : std::uint8_t {
  kill,
  restart,
  pause,
  clock_step,
  clock_drift,
  disk_stall,
  disk_full,
  flood,
  cut,
  impair,
  cut_link,
  handover,
  /// Not injected: the area's replica of the grid simulator was behind or cut off, so the targets had no readings.
  feed_stall,
  cut_network
};
BOOST_DESCRIBE_ENUM(InjectedAction, kill, restart, pause, clock_step, clock_drift, disk_stall, disk_full, flood, cut,
                    impair, cut_link, handover, feed_stall, cut_network)

/// One node, disk, clock or network event that fired.
struct InjectedEvent {
  std::size_t event_index = 0;
  InjectedAction action = InjectedAction::kill;
  AreaId area{};
  std::vector<NodeId> targets;
  /// For network events; empty means all.
  std::vector<NodeId> peers;
  Timestamp at;
  /// Absent for an instantaneous event, and for one that lasts to the end of the run.
  std::optional<Timestamp> until;
  /// For `clock_step`: added to the clock's error, which persists across restarts. Record a correction as another step.
  Duration clock_offset{};
  /// For `clock_drift`: the error grows at this rate from `at` to `until`, and then stays.
  double drift_ppm = 0;
  /// For `restart`: the disk was empty, old or corrupt.
  bool is_disk_replaced = false;
};

/// An interval in which a testbed thread was due to run and did not.
struct HostStall {
  Timestamp at;
  Duration duration{};
};

/// A figure that report.json passes on, such as "udp_probe_round_trip_p99_ms".
struct HostMeasurement {
  std::string name;
  double value = 0;
};

struct HostRecord {
  std::string name;
  /// The masters and substations that ran on this host.
  std::vector<NodeId> nodes;
  /// Measured bound on this host's clock error. Absent in a run on one machine.
  std::optional<Duration> clock_error;
  std::vector<LatenessSummary> lateness;
  std::vector<HostStall> stalls;
  std::vector<HostMeasurement> measurements;
  std::vector<ProbePairCounts> probe_pairs;
};

/// In a run on many machines, exactly one host records this.
struct RunDescription {
  std::string scenario_name;
  std::uint64_t seed = 0;
  bool is_virtual_time = false;
  /// Scenario time 0.
  Timestamp started_at;
  /// When the testbed began to stop the nodes.
  Timestamp ended_at;
  Topology topology;
  DelayMode delay_mode = DelayMode::added;
};

/// One trip signal on its way through the testbed.
struct TripSignal {
  TerminalId breaker{};
  /// When it left the substation.
  Timestamp sent_at;
  /// Equals BreakerOperation::tripped_at.
  Timestamp received_at;

  Duration get_delay() const { return received_at - sent_at; }
};

/// A terminal that a grid change took out of the grid. Its breaker is locked open from `from` to `until`.
struct RemovedTerminal {
  TerminalId terminal{};
  Timestamp from;
  Timestamp until;
};

/// Everything that the checker judges: a whole run, or one host's share of it.
struct RunRecord {
  std::optional<RunDescription> description;
  /// One for a simulation.
  std::vector<HostRecord> hosts;
  GridRecord grid;
  /// Each event and target is recorded by one host only.
  std::vector<InjectedEvent> events;
  TrafficRecord traffic;
  /// One for each node, including nodes that were down at the end.
  std::vector<NodeLog> final_logs;
  std::vector<ArchivedLog> archived_logs;
  /// Why the run is invalid: an event could not be placed or never fired, or the testbed could not offer the load.
  std::vector<std::string> invalid_reasons;
  /// One message for each daemon that ended although no event killed it. Each is a violation.
  std::vector<std::string> unexpected_exits;
  /// Empty in a simulation, where they have no delay.
  std::vector<TripSignal> trip_signals;
  /// In order of issue.
  std::vector<OrderRecord> orders;
  std::vector<RemovedTerminal> removed_terminals;
  TestbedRecord testbed;
  /// Empty unless the run had several machines.
  HostFailureRecord failures;
};

/// Adds the record of another emulator shard or host.
void merge_traffic_record(TrafficRecord& total, TrafficRecord part);
void merge_run_record(RunRecord& total, RunRecord part);

}  // namespace wabp
