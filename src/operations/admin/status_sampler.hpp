#pragma once

#include <atomic>
#include <functional>
#include <stdexcept>
#include <thread>
#include <utility>

#include "platform/runtime/clock.hpp"
#include "platform/runtime/pollable.hpp"

namespace wabp {

inline constexpr Duration kStatusInterval = 100ms;

/// Passes snapshots from the decision thread to one reader thread, without a lock or an allocation in the former.
template <class Status>
class StatusSampler : public Pollable {
 public:
  using FillFunction = std::function<void(Status&)>;

  /// Calls `fill_status` once, so that the snapshot's vectors have their final size.
  explicit StatusSampler(FillFunction fill_status) : fill_status_(std::move(fill_status)) { fill_status_(shared_); }

  int get_descriptor() const final { return -1; }

  /// After a backward clock step `next_sample_at_` is far ahead, so the reader marks the sample as overdue.
  Timestamp get_next_deadline() const final {
    return is_overdue_.load(std::memory_order_relaxed) ? Timestamp{} : next_sample_at_;
  }

  void process_events(Timestamp now) final {
    next_sample_at_ = now + kStatusInterval;
    is_overdue_ = false;
    if (!is_filled_) {
      filled_at_ = Clock::now();
      fill_status_(shared_);
      if (is_outdated(shared_)) {
        is_overdue_ = true;
      } else {
        is_filled_ = true;
      }
    }
  }

  /// Reader: takes a new snapshot if there is one, and returns the latest.
  const Status& refresh_status() {
    // If the reader has not run either, the process was paused, and the decision thread is about to resume.
    const bool was_paused = Clock::now() - std::exchange(refreshed_at_, Clock::now()) > 2 * kStatusInterval;
    while (!take_snapshot() && was_paused && Clock::now() - refreshed_at_ < kStatusInterval) {
      std::this_thread::sleep_for(1ms);
    }
    return latest_;
  }

  /// Reader: throws instead of returning a snapshot that is out of date.
  const Status& get_current_status() {
    refresh_status();
    if (Clock::now() - latest_filled_at_ > 1s) {
      throw std::runtime_error("the decision thread has not run for over 1 s");
    }
    return latest_;
  }

 private:
  using Clock = std::chrono::steady_clock;

  /// In the first iteration after a pause, the node may not have read its clock yet.
  static bool is_outdated(const Status& status) {
    if constexpr (requires { status.time; }) {
      return read_system_time() - status.time > kStatusInterval;
    }
    return false;
  }

  /// Returns whether the latest snapshot is recent.
  bool take_snapshot() {
    if (is_filled_) {
      latest_ = shared_;
      latest_filled_at_ = filled_at_;
      is_filled_ = false;
    }
    const bool is_recent = Clock::now() - latest_filled_at_ <= 2 * kStatusInterval;
    if (!is_recent) {
      is_overdue_ = true;
    }
    return is_recent;
  }

  FillFunction fill_status_;
  Timestamp next_sample_at_;
  /// Owned by the reader while `is_filled_`, and otherwise by the decision thread.
  Status shared_;
  Clock::time_point filled_at_ = Clock::now();
  std::atomic<bool> is_filled_ = true;
  std::atomic<bool> is_overdue_ = false;
  Status latest_;
  Clock::time_point latest_filled_at_;
  Clock::time_point refreshed_at_ = Clock::now();
};

}  // namespace wabp
