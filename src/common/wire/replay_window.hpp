#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

namespace wabp {

/// Accepts each sequence number once, and none that is kSize or more below the highest.
class ReplayWindow {
 public:
  static constexpr std::uint64_t kSize = 1024;

  bool accept_sequence(std::uint64_t sequence) {
    if (sequence > highest_) {
      advance_to(sequence);
    } else if (highest_ - sequence >= kSize || seen_[sequence % kSize]) {
      return false;
    }
    seen_[sequence % kSize] = true;
    return true;
  }

  std::uint64_t get_highest_sequence() const { return highest_; }
  /// Returns whether `sequence` is from the process that sent the highest one. Each starts at its time in nanoseconds.
  bool is_near(std::uint64_t sequence) const {
    return std::max(sequence, highest_) - std::min(sequence, highest_) < kMaxSequenceGap;
  }

 private:
  /// More than a peer may send in the time for which a window is kept, and less than the nanoseconds of a restart.
  static constexpr std::uint64_t kMaxSequenceGap = 250'000;

  void advance_to(std::uint64_t sequence) {
    if (sequence - highest_ >= kSize) {
      seen_.reset();
      highest_ = sequence;
    }
    while (highest_ < sequence) {
      seen_[++highest_ % kSize] = false;
    }
  }

  std::uint64_t highest_ = 0;
  std::bitset<kSize> seen_;
};

}  // namespace wabp
