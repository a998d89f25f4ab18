#include "runtime/clock.hpp"

#include <sys/timex.h>
#include <algorithm>

namespace wabp {
namespace {

/// A preemption between the reads of the two clocks that is longer than this would resemble a clock step.
constexpr Duration kMaxReadDuration = 20us;
constexpr Duration kSynchronizationCheckInterval = 500ms;

Duration read_posix_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return from_timespec(time);
}

}  // namespace

Duration from_timespec(const timespec& time) { return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}; }

timespec to_timespec(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {.tv_sec = seconds.count(), .tv_nsec = (duration - seconds).count()};
}

Timestamp read_system_time() { return Timestamp{read_posix_clock(CLOCK_REALTIME)}; }

Duration read_monotonic_time() { return read_posix_clock(CLOCK_MONOTONIC); }

bool wait_for_events(std::span<pollfd> descriptors, Duration timeout) {
  const timespec native_timeout = to_timespec(std::max(timeout, Duration{}));
  return ::ppoll(descriptors.data(), descriptors.size(), &native_timeout, nullptr) >= 0;
}

ClockReading SystemClock::read_clock() {
  ClockReading reading{.monotonic = read_monotonic_time()};
  if (reading.monotonic >= next_check_) {
    next_check_ = reading.monotonic + kSynchronizationCheckInterval;
    check_synchronization();
  }
  Duration before{};
  do {
    before = reading.monotonic;
    reading.time = read_system_time();
    reading.monotonic = read_monotonic_time();
  } while (reading.monotonic - before > kMaxReadDuration);
  reading.is_synchronized = !has_lost_synchronization_;
  return reading;
}

void SystemClock::check_synchronization() {
  timex state{};
  const int result = ::adjtimex(&state);
  const bool is_synchronized = result >= 0 && result != TIME_ERROR;
  was_ever_synchronized_ |= is_synchronized;
  has_lost_synchronization_ = was_ever_synchronized_ && !is_synchronized;
}

}  // namespace wabp
