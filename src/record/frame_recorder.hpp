#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "record/traffic_recorder.hpp"
#include "wire/protection_messages.hpp"

namespace wabp {

/// The part of a TrafficRecorder that counts frames and remembers the delivery of the latest ones.
class FrameRecorder {
 public:
  explicit FrameRecorder(TrafficRecord& record) : record_(record) {}

  void record_frame(const DatagramObservation& datagram, const DatagramHeader& header, const Frame& frame);

  /// Stores the delivery of the ticks from `first_tick` to `last_tick`, as far as they are still remembered.
  void store_trace(NodeId substation, NodeId master, Tick first_tick, Tick last_tick);

  /// Returns whether the latest frame on the path was sent after `since`, with good quality and an adopted epoch.
  bool is_ready(NodeId substation, NodeId master, Timestamp since) const;

 private:
  static constexpr std::chrono::milliseconds kHistoryLength{128};

  struct Slot {
    Tick tick;
    std::int64_t delivery_offset_us = FrameTrace::kNotSent;
  };

  struct PathHistory {
    std::array<Slot, kHistoryLength.count()> slots{};
    /// The delivery offsets that earlier ticks displaced from `slots` after a backward clock step.
    std::map<Tick, std::int64_t> displaced_offsets_us;
    Timestamp latest_sent_at;
    bool is_ready = false;

    Slot& get_slot(Tick tick) {
      return slots[static_cast<std::size_t>(tick.time_since_epoch().count()) % slots.size()];
    }
  };

  void count_frame(NodeId master, Timestamp sent_at, Timestamp delivered_at);

  TrafficRecord& record_;
  boost::unordered_flat_map<std::pair<NodeId, NodeId>, std::unique_ptr<PathHistory>> histories_;
  boost::unordered_flat_map<NodeId, FrameCounts*> counts_;
};

}  // namespace wabp
