#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/core/identifiers.hpp"
#include "common/core/network_index.hpp"
#include "common/core/time.hpp"
#include "common/core/traffic_class.hpp"

namespace wabp {

using ByteSpan = std::span<const std::uint8_t>;

inline constexpr std::size_t kMaxDatagramSize = 1200;

/// Unreliable datagram delivery.
class Transport {
 public:
  virtual ~Transport() = default;
  /// Takes every network that both nodes are on, and never blocks. Returns the node's time after the datagram was
  /// handed to the network.
  virtual Timestamp send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) = 0;
  /// Reads the node's time again after the reading `now`, since which the process may have been stalled.
  virtual Timestamp read_time(Timestamp now) const { return now; }
  /// Returns whether both nodes have a second address. It never changes.
  virtual bool has_second_network(NodeId /*peer*/) const { return false; }
};

/// A master or substation state machine, as the event loop and the deterministic simulator drive it.
class Node {
 public:
  virtual ~Node() = default;
  /// `received_at` is the kernel receive time on the node's clock.
  virtual void on_datagram(ByteSpan datagram, Timestamp received_at, const ClockReading& clock,
                           NetworkIndex network = 0) = 0;
  /// Called after each batch of datagrams and at get_next_deadline(). Every datagram received before `drained_until`
  /// has been passed to on_datagram(); without a backlog it is within microseconds of `clock.time`.
  virtual void on_timer(const ClockReading& clock, Timestamp drained_until) = 0;
  /// Valid after on_timer().
  virtual Timestamp get_next_deadline() const = 0;
};

}  // namespace wabp
