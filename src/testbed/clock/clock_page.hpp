#pragma once

#include <sys/shm.h>
#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "common/core/time.hpp"

namespace wabp {

/// Holds the System V identifier of the ClockPage. Unlike a descriptor, it survives programs that close all of theirs.
inline constexpr const char* kClockPageVariable = "WABP_CLOCK_PAGE";
/// Readings of two clocks that are further apart than this were preempted.
inline constexpr Duration kMaxClockReadDuration = 20us;

/// Maps the host's monotonic time to elastic time, which runs at the host's rate up to a limit and is held past it.
/// It has one writer, and a writer that is stopped never blocks a reader.
class ElasticTimeScale {
 public:
  /// A held clock runs at the host's rate divided by this, so that successive readings still differ.
  static constexpr std::int64_t kHoldRateDivisor = 1024;

  explicit ElasticTimeScale(Duration host_time) { segments_[0].assign(host_time, host_time, host_time); }

  Duration to_elastic_time(Duration host_time) const {
    const std::uint64_t newest_index = newest_index_;
    std::uint64_t index = newest_index;
    while (index > 0 && newest_index - index < kSegmentCount / 2 && get_segment(index).host_start > host_time) {
      --index;
    }
    const Segment& segment = get_segment(index);
    const Duration time = segment.elastic_start + (host_time - segment.host_start);
    const Duration limit = segment.limit;
    return time <= limit ? time : limit + (time - limit) / kHoldRateDivisor;
  }

  /// Lets the clock run from `host_time` on, up to the elastic time `limit`. It never lowers the limit.
  void raise_limit(Duration host_time, Duration limit) {
    Segment& segment = segments_[newest_index_ % kSegmentCount];
    const Duration now = to_elastic_time(host_time);
    if (now <= segment.limit.load()) {
      segment.limit = std::max(segment.limit.load(), limit);
    } else if (limit > now) {
      segments_[(newest_index_ + 1) % kSegmentCount].assign(host_time, now, limit);
      ++newest_index_;
    }
  }

 private:
  /// A receive timestamp can be converted for half as many holds.
  static constexpr std::size_t kSegmentCount = 8192;

  struct Segment {
    void assign(Duration host_time, Duration elastic_time, Duration first_limit) {
      host_start = host_time;
      elastic_start = elastic_time;
      limit = first_limit;
    }

    Duration host_start{};
    Duration elastic_start{};
    std::atomic<Duration> limit{};
  };

  const Segment& get_segment(std::uint64_t index) const { return segments_[index % kSegmentCount]; }

  std::atomic<std::uint64_t> newest_index_{0};
  std::array<Segment, kSegmentCount> segments_{};
};

/// What one thread publishes about its timed waits.
struct alignas(64) ThreadSlot {
  /// 0 if the slot is free.
  std::atomic<pid_t> thread_id{0};
  std::atomic<bool> is_waiting{false};
  /// In elastic time: the deadline of the current wait, or the end of the last one.
  std::atomic<Duration> due_at{Duration::max()};
  /// When the thread should have run, in the host's time.
  std::atomic<Duration> host_due_at{};
};

/// The shared memory of all processes on one elastic clock.
struct ClockPage {
  static constexpr std::size_t kMaxThreadCount = 16'384;

  ElasticTimeScale time_scale;
  /// CLOCK_REALTIME, CLOCK_TAI and CLOCK_BOOTTIME minus CLOCK_MONOTONIC.
  Duration utc_offset{};
  Duration tai_offset{};
  Duration boot_offset{};
  /// No slot past this count has been used.
  std::atomic<std::size_t> used_slot_count{0};
  std::array<ThreadSlot, kMaxThreadCount> slots{};
};

/// Returns nullptr if the environment names no page. Aborts if the page cannot be attached, because the process would
/// disagree with its peers about the time.
inline ClockPage* attach_clock_page() {
  const char* identifier = std::getenv(kClockPageVariable);
  if (identifier == nullptr) {
    return nullptr;
  }
  void* address = ::shmat(static_cast<int>(std::strtol(identifier, nullptr, 10)), nullptr, 0);
  if (reinterpret_cast<std::intptr_t>(address) == -1) {
    std::perror("cannot attach the shared memory that WABP_CLOCK_PAGE names");
    std::abort();
  }
  return static_cast<ClockPage*>(address);
}

}  // namespace wabp
