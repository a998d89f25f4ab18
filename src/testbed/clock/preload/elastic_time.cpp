#include "testbed/clock/preload/elastic_time.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/time.h>
#include <cstdarg>

#include "testbed/process/preload_support.hpp"

namespace wabp {
namespace {

/// Returns the host's CLOCK_REALTIME minus its CLOCK_MONOTONIC. That is `initial_offset`, which keeps the order of
/// timestamps, unless the host's clock has been stepped.
Duration read_host_utc_offset(Duration initial_offset) {
  while (true) {
    const Duration before = read_host_clock();
    const Duration offset = read_host_clock(CLOCK_REALTIME) - before;
    if (std::chrono::abs(offset - initial_offset) <= 2 * kMaxClockReadDuration) {
      return initial_offset;
    }
    if (read_host_clock() - before <= kMaxClockReadDuration) {
      return offset;
    }
  }
}

/// `time` is a timestamp of the host's CLOCK_REALTIME.
Duration convert_kernel_time(Duration time) {
  const ClockPage* page = find_clock_page();
  return page == nullptr
             ? time
             : page->time_scale.to_elastic_time(time - read_host_utc_offset(page->utc_offset)) + page->utc_offset;
}

/// The program may later change its environment or its user.
[[gnu::constructor]] void attach_at_load() { find_clock_page(); }

}  // namespace

ClockPage* find_clock_page() {
  static ClockPage* const page = attach_clock_page();
  return page;
}

Duration read_host_clock(clockid_t clock) {
  timespec time{};
  WABP_ORIGINAL(clock_gettime)(clock, &time);
  return from_timespec(time);
}

Duration read_elastic_time() { return find_clock_page()->time_scale.to_elastic_time(read_host_clock()); }

std::optional<Duration> find_clock_offset(clockid_t clock) {
  const ClockPage* page = find_clock_page();
  if (page == nullptr) {
    return std::nullopt;
  }
  switch (clock) {
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_RAW:
      return Duration{};
    case CLOCK_REALTIME:
      return page->utc_offset;
    case CLOCK_TAI:
      return page->tai_offset;
    case CLOCK_BOOTTIME:
      return page->boot_offset;
    default:
      return std::nullopt;
  }
}

WABP_INTERPOSED int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const std::optional<Duration> offset = find_clock_offset(clock);
  if (!offset) {
    return WABP_ORIGINAL(clock_gettime)(clock, time);
  }
  *time = to_timespec(read_elastic_time() + *offset);
  return 0;
}

WABP_INTERPOSED int gettimeofday(timeval* time, void* zone) noexcept {
  const int result = WABP_ORIGINAL(gettimeofday)(time, zone);
  if (const std::optional<Duration> offset = find_clock_offset(CLOCK_REALTIME)) {
    const timespec now = to_timespec(read_elastic_time() + *offset);
    TIMESPEC_TO_TIMEVAL(time, &now);
  }
  return result;
}

WABP_INTERPOSED int recvmmsg(int descriptor, mmsghdr* headers, unsigned int capacity, int flags, timespec* timeout) {
  const int count = WABP_ORIGINAL(recvmmsg)(descriptor, headers, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) {
    convert_receive_time(headers[index].msg_hdr, convert_kernel_time);
  }
  return count;
}

WABP_INTERPOSED ssize_t recvmsg(int descriptor, msghdr* header, int flags) {
  const ssize_t size = WABP_ORIGINAL(recvmsg)(descriptor, header, flags);
  if (size >= 0) {
    convert_receive_time(*header, convert_kernel_time);
  }
  return size;
}

WABP_INTERPOSED int ioctl(int descriptor, unsigned long request, ...) noexcept {
  std::va_list list;
  va_start(list, request);
  void* argument = va_arg(list, void*);
  va_end(list);
  const int result = WABP_ORIGINAL(ioctl)(descriptor, request, argument);
  if (result == 0 && request == SIOCGSTAMPNS) {
    auto& time = *static_cast<timespec*>(argument);
    time = to_timespec(convert_kernel_time(from_timespec(time)));
  }
  return result;
}

}  // namespace wabp
