#pragma once

#include "common/wire/endpoint.hpp"

namespace wabp {

/// Sends a substation's records, and models the queue that they would make on the slowest link that it may have. What
/// that link cannot carry in time goes as TrafficClass::bulk, so a faster link loses nothing. See
/// journal/large-station-links.md.
class Uplink final : public MessageSender {
 public:
  /// `endpoint` must outlive the uplink.
  Uplink(Endpoint& endpoint, std::size_t terminal_count);

  Timestamp send_message(NodeId destination, const Message& message, Timestamp now) override;
  void send_optional_message(NodeId destination, const Message& message, TrafficClass traffic_class,
                             Timestamp now) override;
  /// The copy is optional.
  void relay_last_datagram(NodeId relay, Timestamp now) override;
  /// Adds a datagram of `size` bytes that was sent otherwise. `is_prioritized`: it precedes the periodic frames.
  void add_datagram(std::size_t size, bool is_prioritized, Timestamp now);

  /// Returns whether another prioritized datagram would wait only briefly.
  bool has_room(Timestamp now) const;
  /// Returns whether every datagram has left.
  bool is_drained(Timestamp now) const { return busy_until_ <= now; }
  /// Returns whether a datagram without priority may have been dropped, or may yet be.
  bool is_congested(Timestamp now) const;

 private:
  void send_in_class(NodeId destination, const Message& message, TrafficClass traffic_class, Timestamp now);

  Endpoint& endpoint_;
  double nanoseconds_per_byte_;
  /// When the prioritized datagrams will have left, and when all will have.
  Timestamp prioritized_until_;
  Timestamp busy_until_;
  Timestamp busy_since_;
};

}  // namespace wabp
