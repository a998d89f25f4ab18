#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "common/core/log_entry.hpp"
#include "common/wire/authority_messages.hpp"
#include "common/wire/replication_messages.hpp"

namespace wabp {

// A field is in true time unless its comment names a node's clock.

/// What the testbed injects on one directed path.
struct InjectedConditions {
  /// Propagation delay with detours and impairments; without jitter and queueing.
  Duration delay{};
  /// Largest extra delay from jitter.
  Duration jitter{};
  double loss_percent = 0;
  /// The path is cut, or its route has not yet been repaired.
  bool is_cut = false;

  bool operator==(const InjectedConditions&) const = default;
};

/// The conditions that a run of consecutive datagrams met.
struct PathSegment {
  Timestamp first_at;
  Timestamp last_at;
  InjectedConditions conditions;
};

struct PathTraffic {
  NodeId source{};
  NodeId destination{};
  std::uint64_t datagram_count = 0;
  std::uint64_t dropped_count = 0;
  /// Including the IPv4 and UDP headers.
  std::uint64_t byte_count = 0;
  std::uint64_t peak_bytes_per_second = 0;
  std::vector<PathSegment> segments;
};

/// All transmissions of one command or staged decision to one substation, direct or relayed.
struct CommandTraffic {
  NodeId master{};
  NodeId substation{};
  Window window;
  std::vector<TerminalId> breakers;
  Epoch epoch{};
  bool is_staged = false;
  Tick evidence_tick;
  /// These three are on the clock of `master`.
  Timestamp deadline;
  Timestamp first_issued_at;
  Timestamp last_issued_at;
  Timestamp first_sent_at;
  std::optional<Timestamp> first_delivered_at;
  /// Transmissions that were dropped before the first one that was delivered.
  std::uint32_t initial_drop_count = 0;
};

/// The datagrams from one master, its own or relayed for its peer, that command or stage the trip of one breaker.
struct BreakerCommand {
  NodeId master{};
  Window window;
  TerminalId breaker{};
  Timestamp first_sent_at;
  Timestamp last_sent_at;
};

/// The first transmission of one acknowledgement.
struct AcknowledgementTraffic {
  Window window;
  TargetResult result;
  Timestamp sent_at;
};

/// The frames of consecutive ticks on one path, around a window.
struct FrameTrace {
  static constexpr std::int64_t kNotSent = INT64_MIN;
  static constexpr std::int64_t kDropped = INT64_MAX;
  /// Only in the records of releases up to 0.6.0: the frame had several parts, and so no single delivery time.
  static constexpr std::int64_t kMultipart = INT64_MIN + 1;
  /// A master drops a frame that arrives longer than this before its tick.
  static constexpr Duration kMaxTickLead = 30ms;

  NodeId substation{};
  NodeId master{};
  Tick first_tick;
  /// For each tick: its first delivery in microseconds after the tick, or one of the constants above.
  std::vector<std::int64_t> delivery_offsets_us;
  /// A tick is delivered with the last of the substation's records in this zone. Without it, with the whole frame.
  std::optional<ZoneId> zone;
};

/// An interval in which a master's bids claimed authority without a break.
struct AuthorityClaim {
  AreaId area{};
  NodeId master{};
  Epoch epoch{};
  /// These two are on the clock of `master`.
  Timestamp from;
  Timestamp until;
  Timestamp first_sent_at;
  Timestamp last_sent_at;
};

/// The union of one witness's overlapping grants for one epoch and one witness set.
struct GrantInterval {
  AreaId area{};
  NodeId witness{};
  WitnessSet witnesses;
  Epoch epoch{};
  /// These two are the values in the grants.
  Timestamp from;
  Timestamp until;
  Timestamp first_sent_at;
  HandoverCause cause = HandoverCause::startup;
};

/// A PeerGrant with all its renewals.
struct PeerGrantInterval {
  AreaId area{};
  NodeId granter{};
  Epoch retired_epoch{};
  /// These two are the values in the grants.
  Timestamp from;
  Timestamp until;
  Timestamp first_sent_at;
  Timestamp last_sent_at;
  HandoverCause cause = HandoverCause::witnesses_lost;
};

/// `master` stated that it had synced every replicated entry up to `position` of the log of `peer`.
struct ReplicationConfirmation {
  NodeId master{};
  NodeId peer{};
  LogPosition position;
  Timestamp sent_at;
};

/// Frames delivered to one master in consecutive intervals of kInterval, which are aligned on all machines.
struct FrameCounts {
  static constexpr std::chrono::milliseconds kInterval{100};

  NodeId master{};
  Tick from;
  std::deque<std::uint32_t> counts;
};

/// One recorder's share of a master's traffic in the kInterval that starts at `from`.
struct MasterLoad {
  static constexpr std::chrono::milliseconds kInterval{100};

  NodeId master{};
  Tick from;
  /// These two count the deliveries to the master, with the IPv4 and UDP headers.
  std::uint32_t datagram_count = 0;
  std::uint32_t byte_count = 0;
  /// Datagrams to the master, and from it, that any queue of their route dropped.
  std::uint32_t inbound_queue_drop_count = 0;
  std::uint32_t outbound_queue_drop_count = 0;
};

/// An interval in which a path that was not cut dropped datagrams, or queued them for at least kMinStall.
struct PathDisruption {
  static constexpr Duration kMinStall = 10ms;
  /// Disruptions that are at most this far apart share an item.
  static constexpr Duration kMaxGap = 20ms;

  NodeId source{};
  NodeId destination{};
  Timestamp from;
  Timestamp until;
};

/// What the link emulator observed. Deques grow without copying their elements.
struct TrafficRecord {
  std::deque<PathTraffic> paths;
  std::deque<CommandTraffic> commands;
  std::deque<AcknowledgementTraffic> acknowledgements;
  std::deque<FrameTrace> frame_traces;
  std::deque<AuthorityClaim> claims;
  std::deque<GrantInterval> grants;
  std::deque<ReplicationConfirmation> confirmations;
  std::deque<FrameCounts> frame_counts;
  std::deque<BreakerCommand> breaker_commands;
  std::deque<PeerGrantInterval> peer_grants;
  std::deque<MasterLoad> master_loads;
  std::deque<PathDisruption> path_disruptions;
};

}  // namespace wabp
