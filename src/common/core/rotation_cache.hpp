#pragma once

#include <bit>

#include "common/core/measurement.hpp"

namespace wabp {

/// Returns exp(j `angle`). It caches recent results, because all channels of a substation need the same ones.
inline Phasor compute_cached_rotation(double angle) {
  constexpr int kIndexBitCount = 5;
  struct Entry {
    std::uint64_t angle_bits = 0;
    Phasor rotation = 1;
  };
  constinit thread_local std::array<Entry, 1U << kIndexBitCount> entries{};
  const auto angle_bits = std::bit_cast<std::uint64_t>(angle);
  Entry& entry = entries[angle_bits * 0x9E37'79B9'7F4A'7C15U >> (64 - kIndexBitCount)];
  if (entry.angle_bits != angle_bits) {
    entry = {angle_bits, std::polar(1.0, angle)};
  }
  return entry.rotation;
}

}  // namespace wabp
