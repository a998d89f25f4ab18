#pragma once

#include <variant>

#include "platform/runtime/socket_address.hpp"
#include "testbed/process/lateness_recorder.hpp"
#include "testbed/record/traffic_changes.hpp"
#include "testbed/record/traffic_recorder.hpp"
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
  TriggerOutcome outcome = TriggerOutcome::fired;
};

struct EmulatorSummary {
  /// Of the deliveries.
  LatenessRecorder lateness;
  /// Of the threads' wake-ups, including those for which another thread made the deliveries.
  LatenessRecorder wake_lateness;
  /// Datagrams that the kernel dropped at the shards' sockets, in either direction, and flood copies that
  /// the emulator was too slow to send.
  std::uint64_t overflow_count = 0;

  void add_samples(const EmulatorSummary& other) {
    lateness.add_samples(other.lateness);
    wake_lateness.add_samples(other.wake_lateness);
    overflow_count += other.overflow_count;
  }
};

/// A datagram with a command or a staged decision.
struct CommandDelivery {
  SocketAddress destination;
  Timestamp due_at;
  /// When the send call returned.
  Timestamp sent_at;
};

using EmulatorRequest =
    std::variant<BeginScenario, StopRun, NetworkChange, DecisionTrigger, SetFloodRate, UnsentDatagram>;
using EmulatorReport = std::variant<ActivityReport, TriggerFiring, EmulatorSummary, CommandDelivery, TrafficReport>;

}  // namespace wabp
