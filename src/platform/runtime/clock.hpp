#pragma once

#include <poll.h>
#include <ctime>
#include <optional>
#include <span>

#include "common/core/time.hpp"

namespace wabp {

Duration from_timespec(const timespec& time);
timespec to_timespec(Duration duration);

/// Readings of CLOCK_TAI and CLOCK_REALTIME from about one instant.
struct KernelTimes {
  Duration tai{};
  Duration utc{};

  /// Return a time on the shared time scale: that of the readings, and that of a timestamp of CLOCK_REALTIME.
  Timestamp get_time() const;
  Timestamp convert_timestamp(Duration timestamp) const;
};

KernelTimes read_kernel_times();
/// Reads the shared time scale, which has no leap seconds.
Timestamp read_system_time();
Duration read_monotonic_time();
/// Returns the kernel's bound on the clock's error, or nothing if the clock is not synchronized.
std::optional<Duration> read_max_clock_error();
/// Returns the first 32 bits of the kernel's random boot id, but never 0. If /proc does not show it, returns a random
/// number, so that the process counts as a boot of its own.
std::uint32_t read_boot_id();
/// Returns CLOCK_BOOTTIME minus CLOCK_MONOTONIC, which is the time for which the host has been suspended.
Duration read_boot_offset();

/// Sleeps until one of `descriptors` is ready, a signal arrives or `timeout` passes. A negative timeout counts as 0.
/// Returns false if a signal or an error ended the wait.
bool wait_for_events(std::span<pollfd> descriptors, Duration timeout);

class SystemClock {
 public:
  ClockReading read_clock();

 private:
  Duration next_check_{};
  bool was_ever_synchronized_ = false;
  std::optional<Duration> max_error_;
  std::uint32_t boot_id_ = read_boot_id();
  Duration boot_offset_{};
  Duration slew_offset_{};
};

}  // namespace wabp
