#pragma once

#include <cstddef>

namespace wabp {

inline constexpr std::size_t kCacheLineSize = 64;

/// Starts loading `size` bytes at `address` into the cache.
[[gnu::always_inline]] inline void prefetch_bytes(const void* address, std::size_t size) {
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
  // g++ removes the calls of a function that only prefetches.
  asm volatile("");
}

[[gnu::always_inline]] inline void prefetch_items(const auto& items) {
  prefetch_bytes(items.data(), items.size() * sizeof *items.data());
}

}  // namespace wabp
