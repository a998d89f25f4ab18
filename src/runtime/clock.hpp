#pragma once

#include <poll.h>
#include <ctime>
#include <span>

#include "core/time.hpp"

namespace wabp {

Duration from_timespec(const timespec& time);
timespec to_timespec(Duration duration);

/// Reads CLOCK_REALTIME.
Timestamp read_system_time();
Duration read_monotonic_time();

/// Sleeps until one of `descriptors` is ready, a signal arrives or `timeout` passes. A negative timeout counts as 0.
/// Returns false if a signal or an error ended the wait.
bool wait_for_events(std::span<pollfd> descriptors, Duration timeout);

class SystemClock {
 public:
  /// `is_synchronized` is false while the kernel reports that it has lost a synchronization that it had.
  ClockReading read_clock();

 private:
  void check_synchronization();

  Duration next_check_{};
  bool was_ever_synchronized_ = false;
  bool has_lost_synchronization_ = false;
};

}  // namespace wabp
