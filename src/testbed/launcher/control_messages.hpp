#pragma once

#include "testbed/emulator/emulator_messages.hpp"
#include "testbed/scenario/testbed.hpp"

// The messages between the coordinator and the hosts. They name nodes and scenario actions, never programs or paths.

namespace wabp {

inline constexpr std::uint32_t kControlProtocolVersion = 4;
/// A larger error of a host's clock would consume the witnesses' grant margin.
inline constexpr Duration kMaxClockError = 2ms;

struct JoinRequest {
  std::uint32_t protocol_version = kControlProtocolVersion;
  std::string host_name;
  std::uint64_t fingerprint = 0;
  /// The same in each connection of one process, and never 0.
  std::uint64_t link_id = 0;
  /// These two are from that process's earlier connections.
  std::optional<std::uint64_t> run_id;
  std::uint64_t received_request_count = 0;
};

struct JoinAccepted {
  std::uint64_t run_id = 0;
  std::uint64_t received_report_count = 0;
};

/// A host's clock against the coordinator's.
struct ClockMeasurement {
  /// Exact if the fastest probes took equally long in both directions.
  Duration offset{};
  /// Holds for any asymmetry.
  Duration error_bound{};
};

struct HostFailure {
  std::string reason;
};

/// The host has written its record.
struct HostFinished {};

struct AbortRun {
  std::string reason;
  bool is_input_error = false;
  /// The same join may succeed later.
  bool is_temporary = false;
};

/// A session's requests are this one, all earlier requests of the run for its host, StartDaemons, and the later ones.
struct BeginSession {
  std::uint64_t run_id = 0;
  std::uint32_t session_index = 0;
};

/// Starts every process of the host except the daemons, and writes their files.
struct PrepareNodes {
  /// Absent on one machine, where each key is random.
  std::optional<std::uint64_t> key_seed;
  /// For each area, the largest offset of the clocks of its nodes' hosts.
  std::vector<Duration> clock_errors;
};

struct StartDaemons {};

/// Every host that can still finish has done so.
struct EndRun {};

/// The host applies `action` at `at`, or at once if that time has passed.
template <class Action>
struct Scheduled {
  Timestamp at;
  Action action;
};

struct KillNode {
  NodeId node{};
  FailureScope scope = FailureScope::process;
};

struct RestartNode {
  NodeId node{};
  DiskMode disk = DiskMode::keep;
};

enum class NodeCondition : std::uint8_t { paused, disk_stalled, disk_full, watchdog_paused };

struct SetNodeCondition {
  NodeId node{};
  NodeCondition condition = NodeCondition::paused;
  bool is_active = false;
};

struct SetClockError {
  NodeId node{};
  ClockError error;
};

using HostReport = std::variant<JoinRequest, ClockMeasurement, ActivityReport, TriggerFiring, HostFailure, HostFinished,
                                CommandDelivery>;
using HostRequest =
    std::variant<AbortRun, JoinAccepted, BeginSession, PrepareNodes, StartDaemons, BeginScenario, StopRun, EndRun,
                 Scheduled<KillNode>, Scheduled<RestartNode>, Scheduled<SetNodeCondition>, Scheduled<SetClockError>,
                 Scheduled<SetFloodRate>, Scheduled<DecisionTrigger>, NetworkChange>;

}  // namespace wabp
