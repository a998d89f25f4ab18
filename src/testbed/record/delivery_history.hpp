#pragma once

#include <array>
#include <map>

#include "testbed/record/traffic_recorder.hpp"

namespace wabp {

/// The first delivery of each of the latest ticks on one path, as in FrameTrace::delivery_offsets_us.
class DeliveryHistory {
 public:
  static constexpr std::chrono::milliseconds kLength{128};

  /// Returns whether `datagram` is the first to deliver `tick`. `sender_clock_offset` is against true time.
  bool add_datagram(Tick tick, const DatagramObservation& datagram, Duration sender_clock_offset);
  /// Returns nullopt if a later tick has displaced `tick`.
  std::optional<std::int64_t> find_offset_us(Tick tick) const;

 private:
  struct Slot {
    Tick tick;
    std::int64_t offset_us = FrameTrace::kNotSent;
  };

  static std::size_t get_index(Tick tick) {
    return static_cast<std::size_t>(tick.time_since_epoch().count()) % kLength.count();
  }

  std::array<Slot, kLength.count()> slots_{};
  /// The offsets that earlier ticks displaced from `slots_` after a backward clock step.
  std::map<Tick, std::int64_t> displaced_offsets_us_;
};

}  // namespace wabp
