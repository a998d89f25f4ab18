#pragma once

#include "common/core/idle_ticks.hpp"
#include "common/core/reporting_threshold.hpp"
#include "common/wire/datagram.hpp"
#include "common/wire/frame_decoder.hpp"

namespace wabp {

/// Returns the ticks to evaluate of a frame while frames wait for `delay`: all of them, then every second, fourth or
/// eighth, then the idle ticks, and at last every third of those. They are the same for each substation, so a zone's
/// records stay complete. The others count as lost. See journal/master-load.md.
inline TickMask select_ticks(Tick frame_tick, Duration delay) {
  constexpr Duration kDelayPerStrideTick = 500us;
  // A longer gap can hide a fault's current.
  constexpr std::uint64_t kMaxStride = 8;
  // Just below FrameScheduler::kMaxDeferral. Two of three periodic blocks are then not decoded.
  constexpr Duration kMinDelayForFewestTicks = 14ms;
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
    if (delay < kMinDelayForFewestTicks || tick == get_idle_voltage_tick(tick)) {
      ticks |= TickMask{1} << (frame_tick - tick).count();
    }
  }
  return ticks;
}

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
