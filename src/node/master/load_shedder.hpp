#pragma once

#include "common/core/idle_ticks.hpp"
#include "common/wire/datagram.hpp"
#include "common/wire/frame_decoder.hpp"

namespace wabp {

/// Returns the ticks to evaluate of a frame while frames wait for `delay`: all of them, then every second, fourth or
/// eighth, and at last the idle ticks. They are the same for each substation, so a zone's
/// records stay complete. The others count as lost. See journal/master-load.md.
inline TickMask select_ticks(Tick frame_tick, Duration delay) {
  constexpr Duration kDelayPerStrideTick = 500us;
  // A longer gap can hide a fault's current.
  constexpr std::uint64_t kMaxStride = 8;
  const std::uint64_t stride =
      std::bit_floor(static_cast<std::uint64_t>(std::max(delay, Duration{}) / kDelayPerStrideTick));
  if (stride <= 1) {
    return kAllTicks;
  }
  TickMask ticks = 0;
  for (std::uint64_t age = static_cast<std::uint64_t>(frame_tick.time_since_epoch().count()) % stride;
       stride <= kMaxStride && age < kMaxFrameTickCount; age += stride) {
    ticks |= TickMask{1} << age;
  }
  for (Tick tick = get_next_idle_tick(frame_tick - 1ms * int{kMaxFrameTickCount}); tick <= frame_tick;
       tick = get_next_idle_tick(tick)) {
    ticks |= TickMask{1} << (frame_tick - tick).count();
  }
  return ticks;
}

/// Bounds the backlog of a master that receives more frames than it can evaluate, and with it the delay of its refusals
/// and of replication. It first asks the substations for sparse frames. A shed frame is too old to decide anything, and
/// counts as lost.
class LoadShedder {
 public:
  explicit LoadShedder(const TimingSettings& timing) : max_backlog_(timing.window_length) {}

  /// Every datagram before `drained_until` has been read, and every frame before `evaluated_until` evaluated.
  void on_timer(const ClockReading& clock, Timestamp drained_until, Timestamp evaluated_until) {
    if (clock.time - evaluated_until > kMaxDelayForCompleteFrames) {
      overloaded_at_ = clock.monotonic;
    }
    if (clock.time - drained_until < max_backlog_ / 2) {
      shedding_start_ = Duration::max();
    } else {
      shedding_start_ = std::min(shedding_start_, clock.monotonic + kCatchUpTimeout);
    }
  }

  /// The links return to complete frames one by one, so the next overload is slight.
  bool requests_sparse_frames(int link_index, int link_count, Duration monotonic) const {
    return monotonic < overloaded_at_ + kMinSparseTime + kRampTime * link_index / link_count;
  }

  bool should_shed(ByteSpan datagram, Timestamp received_at, const ClockReading& clock) const {
    return clock.monotonic >= shedding_start_ && clock.time - received_at > max_backlog_ &&
           datagram.size() > kHeaderSize && datagram[kHeaderSize] == Frame::kTypeCode;
  }

 private:
  /// A master evaluates the backlog of a pause within this time.
  static constexpr Duration kCatchUpTimeout = 250ms;
  static constexpr Duration kMaxDelayForCompleteFrames = 2ms;
  /// From the end of an overload until the first link returns to complete frames, and from then until the last does.
  static constexpr Duration kMinSparseTime = 200ms;
  static constexpr Duration kRampTime = 1s;

  Duration max_backlog_;
  /// These two are on the monotonic clock.
  Duration overloaded_at_ = Duration::min();
  Duration shedding_start_ = Duration::max();
};

}  // namespace wabp
