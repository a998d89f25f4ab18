#pragma once

#include <variant>

#include "record/traffic_recorder.hpp"
#include "testbed/process/lateness_recorder.hpp"
#include "testbed/scenario/decision_trigger.hpp"

namespace wabp {

/// Ends the start-up, whose lateness is not part of the run's.
struct BeginScenario {};

struct StopRun {
  Timestamp at;
};

struct SetFloodRate {
  NodeId node{};
  double datagrams_per_second = 0;
};

/// The datagram at which a master was killed.
struct UnsentDatagram {
  NodeId source{};
  Timestamp at;
  std::vector<std::uint8_t> bytes;
};

struct ActivityReport {
  AreaId area{};
  /// Identifies the shard.
  NodeId first_source{};
  AreaActivity activity;
};

struct TriggerFiring {
  std::uint32_t trigger_id = 0;
  Timestamp at;
};

struct ShardSummary {
  LatenessRecorder lateness;
  /// Datagrams that the kernel dropped at the shard's socket, in either direction.
  std::uint64_t overflow_count = 0;
};

using ShardRequest = std::variant<BeginScenario, StopRun, NetworkChange, DecisionTrigger, SetFloodRate, UnsentDatagram>;
using ShardReport = std::variant<ActivityReport, TriggerFiring, ShardSummary>;

}  // namespace wabp
