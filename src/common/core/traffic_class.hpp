#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace wabp {

/// A datagram's priority in the network's queues, in ascending order.
enum class TrafficClass : std::uint8_t {
  /// Log replication, audit copies, and streamed frames that complete no decision.
  bulk,
  /// Heartbeats, orders, idle frames, and frames that may decide a weak fault.
  routine,
  /// The first frames of a strong fault, and forwarded evidence.
  urgent,
  /// Commands, their acknowledgements, dry runs, the records between a line's ends, and authority messages.
  critical
};

inline constexpr std::size_t kTrafficClassCount = 4;

/// Indexed by TrafficClass: Default Forwarding, AF21, AF41 and Expedited Forwarding.
inline constexpr std::array<std::uint8_t, kTrafficClassCount> kTrafficClassDscps{0, 18, 34, 46};

constexpr std::uint8_t get_dscp(TrafficClass traffic_class) {
  return kTrafficClassDscps[static_cast<std::size_t>(traffic_class)];
}

/// Any other code point is `bulk`, as in a router's default queue.
constexpr TrafficClass classify_dscp(std::uint8_t dscp) {
  for (std::size_t index = 0; index < kTrafficClassCount; ++index) {
    if (kTrafficClassDscps[index] == dscp) {
      return static_cast<TrafficClass>(index);
    }
  }
  return TrafficClass::bulk;
}

}  // namespace wabp
