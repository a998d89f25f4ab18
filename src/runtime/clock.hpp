#pragma once

#include <poll.h>
#include <ctime>
#include <optional>
#include <span>

#include "core/time.hpp"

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
};

}  // namespace wabp
