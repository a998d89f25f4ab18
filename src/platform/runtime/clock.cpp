#include "platform/runtime/clock.hpp"

#include <sys/timex.h>
#include <algorithm>
#include <fstream>
#include <random>

#include "common/core/clock_limits.hpp"

namespace wabp {
namespace {

constexpr Duration kSynchronizationCheckInterval = 500ms;
/// TAI minus UTC since 2017.
constexpr std::chrono::seconds kTimeScaleOffset = 37s;
/// TAI minus UTC in 1972. A kernel that reports less has not been told the offset, and counts only the leap seconds
/// since its boot.
constexpr std::chrono::seconds kMinTaiOffset = 10s;

std::chrono::seconds get_tai_offset(const KernelTimes& times) {
  return std::chrono::round<std::chrono::seconds>(times.tai - times.utc);
}

Duration read_posix_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return from_timespec(time);
}

Duration read_offset_from_monotonic(clockid_t clock) {
  while (true) {
    const Duration before = read_monotonic_time();
    const Duration offset = read_posix_clock(clock) - before;
    if (read_monotonic_time() - before <= 1ms) {
      return offset;
    }
  }
}

}  // namespace

Duration from_timespec(const timespec& time) { return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}; }

timespec to_timespec(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {.tv_sec = seconds.count(), .tv_nsec = (duration - seconds).count()};
}

Timestamp KernelTimes::get_time() const {
  return Timestamp{get_tai_offset(*this) < kMinTaiOffset ? tai : tai - kTimeScaleOffset};
}

Timestamp KernelTimes::convert_timestamp(Duration timestamp) const {
  const Timestamp now = get_time();
  const Timestamp time{timestamp + std::chrono::round<std::chrono::seconds>(now.time_since_epoch() - utc)};
  // A timestamp in the future is from before the leap second that CLOCK_REALTIME now repeats.
  return time > now + 500ms && time <= now + 1s ? time - 1s : time;
}

KernelTimes read_kernel_times() {
  KernelTimes times;
  // The thread may be preempted between the reads, which must give the offset to the nearest second.
  do {
    times = {.tai = read_posix_clock(CLOCK_TAI), .utc = read_posix_clock(CLOCK_REALTIME)};
    // Some sandboxes have no CLOCK_TAI.
    times.tai = times.tai == Duration{} ? times.utc : times.tai;
  } while (std::chrono::abs(times.tai - times.utc - get_tai_offset(times)) > 1ms);
  return times;
}

Timestamp read_system_time() { return read_kernel_times().get_time(); }

std::optional<Duration> read_max_clock_error() {
  timex state{};
  const int result = ::adjtimex(&state);
  return result < 0 || result == TIME_ERROR ? std::nullopt
                                            : std::optional<Duration>(std::chrono::microseconds{state.maxerror});
}

Duration read_boot_offset() { return read_offset_from_monotonic(CLOCK_BOOTTIME); }

std::uint32_t read_boot_id() {
  std::uint32_t boot_id = 0;
  std::ifstream file("/proc/sys/kernel/random/boot_id");
  return std::max(1U, file >> std::hex >> boot_id ? boot_id : std::random_device()());
}

Duration read_monotonic_time() { return read_posix_clock(CLOCK_MONOTONIC); }

bool wait_for_events(std::span<pollfd> descriptors, Duration timeout) {
  const timespec native_timeout = to_timespec(std::max(timeout, Duration{}));
  return ::ppoll(descriptors.data(), descriptors.size(), &native_timeout, nullptr) >= 0;
}

ClockReading SystemClock::read_clock() {
  ClockReading reading{.monotonic = read_monotonic_time()};
  if (reading.monotonic >= next_check_) {
    next_check_ = reading.monotonic + kSynchronizationCheckInterval;
    boot_offset_ = read_boot_offset();
    slew_offset_ = -read_offset_from_monotonic(CLOCK_MONOTONIC_RAW);
    max_error_ = read_max_clock_error();
    was_ever_synchronized_ |= max_error_.has_value();
  }
  Duration before{};
  do {
    before = reading.monotonic;
    reading.time = read_system_time();
    reading.monotonic = read_monotonic_time();
  } while (reading.monotonic - before > kMaxClockReadDuration);
  reading.is_synchronized = max_error_ || !was_ever_synchronized_;
  reading.max_error = max_error_.value_or(Duration::max());
  reading.boot_id = boot_id_;
  reading.boot_offset = boot_offset_;
  reading.slew_offset = slew_offset_;
  return reading;
}

}  // namespace wabp
