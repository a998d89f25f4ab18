#pragma once

#include <array>
#include <cstdint>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/network_index.hpp"
#include "common/core/static_vector.hpp"

namespace wabp {

/// Why a datagram or one of its messages was dropped. The first cause that applies counts:
/// - overload: it has frames and waited for over a window length, at a master that is half a window behind for 250 ms.
/// - malformed: a wrong size or magic byte; or a truncated message, an unknown type code or a value out of range.
/// - unknown_version: it has another wire version.
/// - foreign: it is addressed to another node, or is from a node without a key.
/// - forged: the MAC matches neither the key nor the alternate key.
/// - stale: its send and receive times differ by more than 1 s.
/// - replayed: its sequence number was seen or is 1,024 below the highest, or it precedes the receiver's start.
/// - second_copy: the same from a peer on two networks, which sends every datagram twice.
/// - duplicate_sender: it is from the second of two processes that have both run as the sender for 100 ms.
/// - rate_limited: the sender exceeds 20,000 datagrams a second, after a burst of 2,000.
/// - unexpected_message: the sender's role does not permit the message.
BOOST_DEFINE_FIXED_ENUM_CLASS(DropCause, std::uint8_t, malformed, unknown_version, foreign, forged, stale, replayed,
                              rate_limited, unexpected_message, overload, duplicate_sender, second_copy)

struct SendFailureCounters {
  /// Attempts that the kernel refused, retries included.
  std::uint64_t failed_sends = 0;
  /// Datagrams that failed their last retry, or found no room to wait for one.
  std::uint64_t abandoned_datagrams = 0;
};

struct SocketCounters {
  /// Datagrams that found the receive buffer full.
  std::uint64_t kernel_drops = 0;
  int receive_buffer_size = 0;
};

struct TrafficCounters {
  std::uint64_t sent_datagrams = 0;
  std::uint64_t accepted_datagrams = 0;
  /// Outgoing messages that exceeded a datagram or whose destination has no key.
  std::uint64_t unsendable_messages = 0;
  /// These two are set by the owner of the transport. The second is indexed by NetworkIndex.
  SendFailureCounters send_failures;
  StaticVector<SocketCounters, kMaxNetworkCount> sockets;
  std::array<std::uint64_t, kEnumeratorCount<DropCause>> drops{};

  std::uint64_t get_drop_count(DropCause cause) const { return drops[to_underlying(cause)]; }
};

}  // namespace wabp
