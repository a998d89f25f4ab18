#pragma once

#include <optional>
#include <utility>

#include "timing/clock_monitor.hpp"

namespace wabp {

/// Detects that a clock may have been behind when its process first trusted it.
class ForwardStepTracker {
 public:
  /// Call it after each step of over kMaxBridgedStep.
  void on_step(const ClockMonitor& clock_monitor) {
    if (clock_monitor.get_trusted_until() != Tick{}) {
      step_sum_ += clock_monitor.get_last_step();
      trusted_until_ = clock_monitor.get_trusted_until();
    }
  }

  /// Call it while the clock is trusted. If the steps so far have put it ahead, returns, once, the interval from its
  /// last trusted reading before them that is as long as their sum.
  std::optional<TickInterval> take_skipped_ticks() {
    const Tick from = std::exchange(trusted_until_, Tick{});
    if (from == Tick{} || step_sum_ <= std::exchange(trusted_step_sum_, step_sum_) + kGapAccuracy ||
        step_sum_ <= kGapAccuracy) {
      return std::nullopt;
    }
    return TickInterval{from, to_tick(from + step_sum_)};
  }

 private:
  Duration step_sum_{};
  /// `step_sum_` when the clock was last trusted.
  Duration trusted_step_sum_{};
  Tick trusted_until_;
};

}  // namespace wabp
