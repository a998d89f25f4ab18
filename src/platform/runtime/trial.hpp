#pragma once

// An experiment: the waiting strategies of a master's host change every 250 ms, and each has its own statistics.

#include <sys/syscall.h>
#include <unistd.h>
#include <array>
#include <atomic>
#include <cstdio>
#include <string>

#include "platform/runtime/clock.hpp"

namespace wabp::trial {

inline constexpr Duration kSlice = 250ms;

/// Bits 0 and 1: the master's variant. Bits 2 and 3: the emulator's. Bit 4: a short scheduler slice.
inline unsigned get_variant(Timestamp time) {
  const auto index = static_cast<std::uint64_t>(time.time_since_epoch() / kSlice);
  std::uint64_t hash = (index / 32) * 0x9E3779B97F4A7C15ULL;
  hash ^= hash >> 29;
  unsigned value = (index + (hash >> 8)) % 32;
  value = (value * (2 * ((hash >> 16) % 16) + 1)) % 32;
  value ^= value >> 2;
  value = (value * (2 * ((hash >> 24) % 16) + 1) + (hash >> 32)) % 32;
  return value ^ (value >> 3);
}

inline Timestamp get_slice_end(Timestamp time) { return time - time.time_since_epoch() % kSlice + kSlice; }

inline void apply_slice(Timestamp now) {
  static thread_local unsigned applied = 0;
  const unsigned expected = get_variant(now) >> 4;
  if (expected != applied) {
    applied = expected;
    struct {
      std::uint32_t size = 48, policy = 0;
      std::uint64_t flags = 0;
      std::int32_t nice = 0;
      std::uint32_t priority = 0;
      std::uint64_t runtime = 0, deadline = 0, period = 0;
    } attributes;
    attributes.runtime = expected ? 100'000 : 0;
    attributes.nice = expected ? -5 : 0;
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

struct Statistics {
  std::array<std::array<std::atomic<std::uint64_t>, 8>, 32> cells{};

  void add_sample(Timestamp at, Duration delay) {
    auto& cell = cells[get_variant(at)];
    cell[0].fetch_add(1, std::memory_order_relaxed);
    cell[1].fetch_add(std::clamp<Duration>(delay, 0ms, 8ms) / 1us, std::memory_order_relaxed);
    Duration limit = 250us;
    for (int index = 2; index < 8 && delay > limit; ++index, limit *= 2) {
      cell[index].fetch_add(1, std::memory_order_relaxed);
    }
  }
  void write_file(const char* kind) const {
    const std::string path = std::string("/dev/shm/wabp-trial-") + kind;
    if (FILE* file = std::fopen((path + ".new").c_str(), "w")) {
      for (int variant = 0; variant < 32; ++variant) {
        for (int index = 0; index < 8; ++index) {
          std::fprintf(file, "trial.%s.%d.%d %lu\n", kind, variant, index, cells[variant][index].load());
        }
      }
      std::fclose(file);
      std::rename((path + ".new").c_str(), path.c_str());
    }
  }
};

inline Statistics statistics;
inline bool is_enabled = false;

}  // namespace wabp::trial
