#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "common/wire/datagram.hpp"
#include "testbed/record/delivery_history.hpp"

namespace wabp {

/// The part of a TrafficRecorder that counts frames and remembers the delivery of the latest ones.
class FrameRecorder {
 public:
  explicit FrameRecorder(TrafficRecord& record) : record_(record) {}

  void record_frame(const DatagramObservation& datagram, const DatagramHeader& header, const Frame& frame);

  /// Stores the delivery of the records in `zone` from `first_tick` to `last_tick`, as far as it is still remembered.
  void store_trace(const ZoneConfig& zone, NodeId substation, NodeId master, Tick first_tick, Tick last_tick);

  /// Returns whether the latest frame on the path was sent after `since`, with good quality and an adopted epoch.
  bool is_ready(NodeId substation, NodeId master, Timestamp since) const;

 private:
  struct TerminalHistory {
    DeliveryHistory deliveries;
    bool is_usable = false;
    Timestamp next_decode_at;
    Timestamp latest_sent_at;
  };

  struct PathHistory {
    /// Of the first record of each tick.
    DeliveryHistory deliveries;
    boost::unordered_flat_map<TerminalId, TerminalHistory> terminals;
    Timestamp latest_sent_at;
    /// On the sender's clock.
    Timestamp latest_stated_time;
    bool has_stepped_back = false;
    bool has_epoch = false;

    /// Returns false for a terminal that a grid change has removed.
    bool is_current(const TerminalHistory& terminal) const;
    /// Returns the offset of the last of the records that `substation` has in `zone`; see DeliveryHistory.
    std::optional<std::int64_t> find_offset_us(const ZoneConfig& zone, NodeId substation, Tick tick) const;
  };

  void count_frame(NodeId master, Timestamp sent_at, Timestamp delivered_at);

  TrafficRecord& record_;
  boost::unordered_flat_map<std::pair<NodeId, NodeId>, std::unique_ptr<PathHistory>> histories_;
  boost::unordered_flat_map<NodeId, FrameCounts*> counts_;
};

}  // namespace wabp
