#pragma once

#include <optional>

#include "core/terminal_record.hpp"

namespace wabp {

/// One breaker's last trip and its breaker-failure timer.
class BreakerMonitor {
 public:
  explicit BreakerMonitor(Duration failure_timeout) : failure_timeout_(failure_timeout) {}

  /// `window_start` is set if the trip is for a fault on the terminal's own element.
  void on_trip(std::optional<Tick> window_start, Timestamp time);
  void on_sample(Tick tick, bool is_closed, double current_pu, bool has_undervoltage);

  /// Returns whether the breaker is closed, and has been for longer than the phasor filter's length.
  bool is_steadily_closed(Tick tick) const;
  bool is_open_after_trip() const { return !is_closed_ && window_start_; }
  /// Returns the start of the window for which the breaker was recently tripped, until it recloses.
  std::optional<Tick> get_window_start() const { return window_start_; }
  /// Returns the timer's expiry while current flows through the tripped breaker after it.
  std::optional<Tick> get_failure_start(Tick tick) const {
    return timer_expiry_ && tick >= *timer_expiry_ ? timer_expiry_ : std::nullopt;
  }

 private:
  Duration failure_timeout_;
  std::optional<Tick> window_start_;
  std::optional<Tick> timer_expiry_;
  Timestamp tripped_at_;
  Tick steady_from_;
  bool is_closed_ = true;
};

}  // namespace wabp
