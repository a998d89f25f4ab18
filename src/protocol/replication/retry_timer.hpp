#pragma once

#include <algorithm>

#include "common/core/time.hpp"

namespace wabp {

/// A retransmission timer with exponential backoff. It is due at once after construction.
class RetryTimer {
 public:
  explicit RetryTimer(Duration max_interval) : max_interval_(max_interval) {}

  Timestamp get_deadline() const { return deadline_; }

  /// Also resets the backoff.
  void set_deadline(Timestamp deadline) {
    deadline_ = deadline;
    interval_ = kInitialInterval;
  }

  void restart_timeout(Timestamp now) { set_deadline(now + kInitialInterval); }

  /// Returns whether the timer is due, and if so schedules the next attempt.
  bool poll_expiry(Timestamp now) {
    if (now < deadline_) {
      return false;
    }
    deadline_ = now + interval_;
    interval_ = std::min(2 * interval_, max_interval_);
    return true;
  }

 private:
  static constexpr Duration kInitialInterval = 50ms;

  Duration max_interval_;
  Duration interval_ = kInitialInterval;
  Timestamp deadline_;
};

}  // namespace wabp
