#pragma once

#include "testbed/emulator/emulator_messages.hpp"
#include "testbed/scenario/testbed.hpp"

// The messages between the coordinator and the hosts. They name nodes and scenario actions, never programs or paths.

namespace wabp {

inline constexpr std::uint32_t kControlProtocolVersion = 2;

struct JoinRequest {
  std::uint32_t protocol_version = kControlProtocolVersion;
  std::string host_name;
  std::uint64_t fingerprint = 0;
};

struct JoinAccepted {};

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
};

struct StartNodes {
  /// Absent on one machine, where each key is random.
  std::optional<std::uint64_t> key_seed;
  Duration clock_error{};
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
using HostRequest = std::variant<AbortRun, JoinAccepted, StartNodes, BeginScenario, StopRun, KillNode, RestartNode,
                                 SetNodeCondition, SetClockError, SetFloodRate, NetworkChange, DecisionTrigger>;

}  // namespace wabp
