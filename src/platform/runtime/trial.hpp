#pragma once

// An experiment: the waiting strategies of a substations' host change every 250 ms, and each has its own statistics.

#include <sched.h>
#include <unistd.h>
#include <array>
#include <atomic>
#include <cstdio>
#include <string>

#include "platform/runtime/clock.hpp"

namespace wabp::trial {

inline constexpr Duration kSlice = 250ms;

/// Bits 0 and 1: the substations' variant. Bits 2 and 3: the emulator's. Bit 4 does nothing, and shows the noise.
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

/// Two bits from `shift`: unpinned, and the default scheduler.
inline void apply_variant(Timestamp now, int shift) {
  static const int priority = [] { sched_param value{}; ::sched_getparam(0, &value); return value.sched_priority; }();
  static const cpu_set_t own_cores = [] { cpu_set_t value; ::sched_getaffinity(0, sizeof value, &value); return value; }();
  static unsigned applied = 0;
  const unsigned expected = get_variant(now) >> shift & 3;
  if (expected != applied) {
    applied = expected;
    cpu_set_t cores = own_cores;
    if ((expected & 1) != 0) {
      ::sched_getaffinity(::getppid(), sizeof cores, &cores);
    }
    ::sched_setaffinity(0, sizeof cores, &cores);
    const sched_param value{(expected & 2) != 0 ? 0 : priority};
    ::sched_setscheduler(0, (expected & 2) != 0 ? SCHED_OTHER : SCHED_FIFO, &value);
  }
}

inline bool is_realtime() { return (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO; }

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
    const std::string path = std::string("/dev/shm/wabp-trial-") + kind + "-" + std::to_string(::getpid());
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
