#pragma once

#include <variant>

#include "adapters/simulated/station_update.hpp"

// The feed is a sequenced stream of StationUpdates from the grid service to each area's distributor, and from there to
// each substation. A datagram is kFeedVersion and one FeedMessage. It is part of the testbed and not authenticated.

namespace wabp {

inline constexpr std::uint8_t kFeedVersion = 2;
/// Holds a FeedBatch with one update of kMaxChannelCount channels.
inline constexpr std::size_t kMaxFeedDatagramSize = 12'400;

/// Followed, to the end of the datagram, by the StationUpdates from `first_sequence` on.
struct FeedBatch {
  static constexpr std::uint8_t kTypeCode = 1;
  /// The NodeId of a substation, or the AreaId of a distributor.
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

/// Retransmitted by a substation until the grid service has acknowledged it.
struct FeedTrip {
  static constexpr std::uint8_t kTypeCode = 3;
  NodeId substation{};
  TerminalId breaker{};
  /// The true time at which the signal left the substation. Also identifies a retransmission.
  Timestamp tripped_at;

  bool operator==(const FeedTrip&) const = default;
};

struct FeedTripAcknowledgement {
  static constexpr std::uint8_t kTypeCode = 4;
  FeedTrip trip;
};

using FeedMessage = std::variant<FeedBatch, FeedRequest, FeedTrip, FeedTripAcknowledgement>;

}  // namespace wabp
