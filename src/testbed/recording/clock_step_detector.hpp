#pragma once

#include "platform/runtime/clock.hpp"

namespace wabp {

/// Finds steps of the system time, by comparing it with the monotonic clock.
class ClockStepDetector {
 public:
  /// Returns the least step since construction that the clocks' readings prove; 0 if there may have been none.
  Duration measure_step() const {
    const OffsetBounds current = read_offset_bounds();
    return std::clamp(Duration{}, current.least - initial_.greatest, current.greatest - initial_.least);
  }

 private:
  struct OffsetBounds {
    Duration least;
    Duration greatest;
  };

  static OffsetBounds read_offset_bounds() {
    const Duration before = read_monotonic_time();
    const Duration time = read_system_time().time_since_epoch();
    return {time - read_monotonic_time(), time - before};
  }

  OffsetBounds initial_ = read_offset_bounds();
};

}  // namespace wabp
