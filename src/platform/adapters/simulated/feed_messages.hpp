#pragma once

#include <variant>

#include "platform/adapters/simulated/station_update.hpp"

// The feed is a log of inputs from the sequencer to each area's replica of the grid simulator, and a sequenced stream
// of StationUpdates from that replica, the area's distributor, to each substation. A datagram is kFeedVersion and one
// FeedMessage. It is part of the testbed and not authenticated.

namespace wabp {

inline constexpr std::uint8_t kFeedVersion = 5;
/// Holds a FeedBatch with one update of kMaxChannelCount channels.
inline constexpr std::size_t kMaxFeedDatagramSize = 13'600;
/// A batch with this payload fits one Ethernet frame.
inline constexpr std::size_t kMaxFeedPayloadSize = 1400;

/// Followed, to the end of the datagram, by the StationUpdates from `first_sequence` on.
struct FeedBatch {
  static constexpr std::uint8_t kTypeCode = 1;
  /// The NodeId of the substation.
  std::uint16_t stream = 0;
  std::uint64_t first_sequence = 0;
  /// The stream from `first_sequence` on holds the complete state, so the receiver needs no earlier update.
  bool is_restart = false;
  /// Valid once this batch and all earlier ones have been applied.
  Tick horizon;
};

/// Subscribes its sender's address to a stream, and asks for the updates from `next_sequence` on.
struct FeedRequest {
  static constexpr std::uint8_t kTypeCode = 2;
  std::uint16_t stream = 0;
  std::uint64_t next_sequence = 0;
};

/// Retransmitted by a substation until the sequencer has acknowledged it.
struct FeedTrip {
  static constexpr std::uint8_t kTypeCode = 3;
  NodeId substation{};
  TerminalId breaker{};
  /// The true time at which the signal left the substation. Also identifies a retransmission.
  Timestamp tripped_at;
  /// The signal is the breaker's lockout, and no trip.
  bool is_lockout = false;

  bool operator==(const FeedTrip&) const = default;
};

struct FeedTripAcknowledgement {
  static constexpr std::uint8_t kTypeCode = 4;
  FeedTrip trip;
};

/// Followed, to the end of the datagram, by the SequencedInputs of the sequencer's log from `first_index` on.
struct InputBatch {
  static constexpr std::uint8_t kTypeCode = 5;
  std::uint64_t first_index = 0;
  /// Every input that follows this batch has this tick or a later one.
  Tick horizon;
};

/// Followed by a ReplicaStatus. Subscribes its sender's address to the sequencer's log.
struct ReplicaReport {
  static constexpr std::uint8_t kTypeCode = 6;
};

using FeedMessage = std::variant<FeedBatch, FeedRequest, FeedTrip, FeedTripAcknowledgement, InputBatch, ReplicaReport>;

}  // namespace wabp
