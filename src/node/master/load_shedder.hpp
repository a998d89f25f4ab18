#pragma once

#include "common/wire/datagram.hpp"

namespace wabp {

/// Bounds the backlog of a master that receives more frames than it can evaluate, and with it the delay of its refusals
/// and of replication. A shed frame is too old to decide anything, and counts as lost.
class LoadShedder {
 public:
  explicit LoadShedder(const TimingSettings& timing) : max_backlog_(timing.window_length) {}

  void on_timer(const ClockReading& clock, Timestamp drained_until) {
    if (clock.time - drained_until < max_backlog_ / 2) {
      shedding_start_ = Duration::max();
    } else {
      shedding_start_ = std::min(shedding_start_, clock.monotonic + kCatchUpTimeout);
    }
  }

  bool should_shed(ByteSpan datagram, Timestamp received_at, const ClockReading& clock) const {
    return clock.monotonic >= shedding_start_ && clock.time - received_at > max_backlog_ &&
           datagram.size() > kHeaderSize && datagram[kHeaderSize] == Frame::kTypeCode;
  }

 private:
  /// A master evaluates the backlog of a pause within this time.
  static constexpr Duration kCatchUpTimeout = 250ms;

  Duration max_backlog_;
  /// On the monotonic clock.
  Duration shedding_start_ = Duration::max();
};

}  // namespace wabp
