#pragma once

#include <map>

#include "testbed/network/datagram_forwarder.hpp"

namespace wabp {

/// Repeats one node's latest datagram to each of its destinations.
class Flood {
 public:
  Flood(double datagrams_per_second, Timestamp start)
      : interval_(from_milliseconds(1000 / datagrams_per_second)), next_send_time_(start) {}

  Timestamp get_next_send_time() const { return next_send_time_; }
  void clear_datagrams() { copies_.clear(); }

  /// Sets `original.is_delivered`, so call it before `original` is forwarded.
  void set_datagram(SentDatagram& original) {
    original.is_delivered = std::make_shared<bool>();
    Copy& copy = copies_[{original.destination, original.network}];
    copy.bytes.assign(original.bytes.begin(), original.bytes.end());
    copy.datagram = original;
    copy.datagram.bytes = copy.bytes;
    copy.datagram.is_flood_copy = true;
  }

  void send_due_copies(Timestamp now, DatagramForwarder& forwarder) {
    for (; next_send_time_ <= now; next_send_time_ += interval_) {
      for (auto& [key, copy] : copies_) {
        copy.datagram.sent_at = next_send_time_;
        forwarder.forward_datagram(copy.datagram);
      }
    }
  }

 private:
  struct Copy {
    SentDatagram datagram;
    std::vector<std::uint8_t> bytes;
  };

  Duration interval_;
  Timestamp next_send_time_;
  std::map<std::pair<NodeId, NetworkIndex>, Copy> copies_;
};

}  // namespace wabp
