#pragma once

#include "common/core/time.hpp"

namespace wabp {

inline constexpr std::int64_t kIdleFramesPerSecond = 60;
inline constexpr std::int64_t kTicksPerSecond = 1000;

/// Returns the first of the 60 idle ticks a second that is after `tick`.
constexpr Tick get_next_idle_tick(Tick tick) {
  const std::int64_t frame_number = tick.time_since_epoch().count() * kIdleFramesPerSecond / kTicksPerSecond + 1;
  return Tick{
      std::chrono::milliseconds{(frame_number * kTicksPerSecond + kIdleFramesPerSecond - 1) / kIdleFramesPerSecond}};
}

}  // namespace wabp
