#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "common/core/time.hpp"

namespace wabp {

/// Estimates the share of about the last second that a thread has lost to stalls.
class StallShareEstimator {
 public:
  /// `stall` is the time lost since the previous call. A negative one counts as zero.
  void add_sample(Duration stall, Timestamp now) {
    const Duration elapsed = std::max(now - std::exchange(sampled_at_, now), Duration{});
    share_ = share_ * std::exp(-elapsed / kTimeConstant) + std::clamp(stall, Duration{}, kMaxStall) / kTimeConstant;
  }

  std::uint16_t get_percent() const { return static_cast<std::uint16_t>(100 * share_); }

 private:
  static constexpr std::chrono::duration<double> kTimeConstant = 1s;
  /// One long stall is a failure, and says little about the host.
  static constexpr Duration kMaxStall = 15ms;

  double share_ = 0;
  Timestamp sampled_at_;
};

}  // namespace wabp
