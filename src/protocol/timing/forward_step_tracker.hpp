#pragma once

#include <optional>
#include <utility>

#include "protocol/timing/clock_monitor.hpp"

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

  /// Counts a slew that is too fast for the correction of an oscillator as a step, each time that it exceeds
  /// kGapAccuracy.
  void on_reading(const ClockReading& clock) {
    if (last_slew_ && clock.slew_offset == last_slew_->slew_offset) {
      return;
    }
    if (const std::optional<ClockReading> previous = std::exchange(last_slew_, clock)) {
      const Duration slew = clock.slew_offset - previous->slew_offset;
      const bool is_fast = std::chrono::abs(slew) > (clock.monotonic - previous->monotonic) * kMaxOscillatorError;
      slew_sum_ += is_fast ? slew : Duration{};
    }
    if (std::chrono::abs(slew_sum_) > kGapAccuracy) {
      step_sum_ += std::exchange(slew_sum_, {});
      trusted_until_ = std::max(trusted_until_, to_tick(clock.time));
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
  /// Well above a crystal's error, and under the 500 ppm at which ntpd slews.
  static constexpr double kMaxOscillatorError = 400e-6;

  /// The latest reading with a changed ClockReading::slew_offset.
  std::optional<ClockReading> last_slew_;
  Duration slew_sum_{};
  Duration step_sum_{};
  /// `step_sum_` when the clock was last trusted.
  Duration trusted_step_sum_{};
  Tick trusted_until_;
};

}  // namespace wabp
