#pragma once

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

 private:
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
