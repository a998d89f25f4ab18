#pragma once

#include <map>

#include "record/traffic_recorder.hpp"
#include "testbed/network/network_model.hpp"

namespace wabp {

/// Repeats one node's latest datagram to each of its destinations.
class Flood {
 public:
  Flood(NodeId source, double datagrams_per_second, Timestamp start)
      : source_(source), interval_(from_milliseconds(1000 / datagrams_per_second)), next_send_time_(start) {}

  Timestamp get_next_send_time() const { return next_send_time_; }
  void clear_datagrams() { datagrams_.clear(); }

  void set_datagram(NodeId destination, ByteSpan bytes, const Transmission& original) {
    Datagram& datagram = datagrams_[destination];
    datagram.bytes.assign(bytes.begin(), bytes.end());
    datagram.is_delivered = !original.delivery_times.empty();
  }

  /// `transmit(source, destination, bytes, time)` returns a Transmission. A copy is recorded only if it is the first to
  /// be delivered, so that it does not count as another frame.
  template <class Transmit>
  void send_due_copies(Timestamp now, TrafficRecorder& recorder, Transmit transmit) {
    for (; next_send_time_ <= now; next_send_time_ += interval_) {
      for (auto& [destination, datagram] : datagrams_) {
        const Transmission copy = transmit(source_, destination, ByteSpan(datagram.bytes), next_send_time_);
        if (copy.get_first_delivery() && !std::exchange(datagram.is_delivered, true)) {
          recorder.record_datagram(
              {source_, datagram.bytes, next_send_time_, copy.get_first_delivery(), copy.conditions});
        }
      }
    }
  }

 private:
  struct Datagram {
    std::vector<std::uint8_t> bytes;
    bool is_delivered = false;
  };

  NodeId source_;
  Duration interval_;
  Timestamp next_send_time_;
  std::map<NodeId, Datagram> datagrams_;
};

}  // namespace wabp
