#pragma once

#include <chrono>
#include <cstdint>

namespace wabp {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// An instant on the shared time scale: TAI minus 37 s, which is UTC from 2017 until the next leap second.
using Timestamp = std::chrono::sys_time<Duration>;
/// A whole millisecond on the shared time scale. Converts implicitly to the Timestamp at which it starts.
using Tick = std::chrono::sys_time<std::chrono::milliseconds>;

inline constexpr Timestamp kNever = Timestamp::max();

constexpr Tick to_tick(Timestamp time) { return std::chrono::floor<std::chrono::milliseconds>(time); }

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

constexpr Duration from_milliseconds(double milliseconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(milliseconds));
}

/// One sample of a node's clocks. A change of `time - monotonic` is a clock step.
struct ClockReading {
  Timestamp time;
  Duration monotonic{};
  /// False while the kernel reports that it has lost a synchronization that it had.
  bool is_synchronized = true;
  /// The kernel's bound on the error of `time`; Duration::max() if it is not synchronized.
  Duration max_error{};
  /// Identifies the host's present boot; 0 if the clock has no host.
  std::uint32_t boot_id = 0;
  /// CLOCK_BOOTTIME minus `monotonic`.
  Duration boot_offset{};
  /// CLOCK_MONOTONIC minus CLOCK_MONOTONIC_RAW, as last read: what the time daemon has slewed since the boot.
  Duration slew_offset{};

  /// Returns when the host booted, by this clock. Within one boot, only a step changes it.
  Timestamp get_boot_time() const { return time - monotonic - boot_offset; }
};

}  // namespace wabp
