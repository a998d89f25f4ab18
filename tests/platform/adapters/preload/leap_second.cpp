// A library for LD_PRELOAD that gives its process the kernel's clocks after the next leap second.

#include <sys/syscall.h>
#include <unistd.h>
#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* time) noexcept {
  constexpr int kTaiOffsetS = 38;
  const auto result = static_cast<int>(::syscall(SYS_clock_gettime, clock == CLOCK_TAI ? CLOCK_REALTIME : clock, time));
  time->tv_sec += clock == CLOCK_TAI ? kTaiOffsetS : 0;
  return result;
}
