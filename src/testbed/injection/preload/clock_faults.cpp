#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "platform/runtime/clock.hpp"
#include "testbed/injection/preload/interposition.hpp"

namespace wabp {
namespace {

Duration get_clock_offset(clockid_t clock) {
  const ClockError error = get_injection_page().clock_error.load();
  const Duration offset = error.drift_ppm == 0 ? error.offset : error.get_offset(read_true_time());
  return clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME ? offset - error.step_sum : offset;
}

/// Returns `timeout` in true time, which may be in `storage`.
const timespec* scale_timeout(const timespec* timeout, timespec& storage) {
  const double drift_rate = get_injection_page().clock_error.load().drift_ppm * 1e-6;
  if (timeout == nullptr || drift_rate == 0) {
    return timeout;
  }
  storage = to_timespec(std::chrono::ceil<Duration>(from_timespec(*timeout) / (1 + drift_rate)));
  return &storage;
}

}  // namespace

Timestamp read_true_time() {
  timespec tai{};
  timespec utc{};
  WABP_ORIGINAL(clock_gettime)(CLOCK_TAI, &tai);
  WABP_ORIGINAL(clock_gettime)(CLOCK_REALTIME, &utc);
  return KernelTimes{from_timespec(tai), from_timespec(utc)}.get_time();
}

WABP_INTERPOSED int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = WABP_ORIGINAL(clock_gettime)(clock, time);
  if (result == 0 &&
      (clock == CLOCK_REALTIME || clock == CLOCK_TAI || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)) {
    if (const Duration offset = get_clock_offset(clock); offset != Duration{}) {
      *time = to_timespec(from_timespec(*time) + offset);
    }
  }
  return result;
}

WABP_INTERPOSED int recvmmsg(int descriptor, mmsghdr* headers, unsigned int capacity, int flags, timespec* timeout) {
  const int count = WABP_ORIGINAL(recvmmsg)(descriptor, headers, capacity, flags, timeout);
  if (const Duration offset = get_clock_offset(CLOCK_REALTIME); offset != Duration{}) {
    for (int index = 0; index < count; ++index) {
      convert_receive_time(headers[index].msg_hdr, [&](Duration time) { return time + offset; });
    }
  }
  return count;
}

WABP_INTERPOSED int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout, const sigset_t* signal_mask) {
  timespec storage{};
  return WABP_ORIGINAL(ppoll)(descriptors, count, scale_timeout(timeout, storage), signal_mask);
}

WABP_INTERPOSED int epoll_pwait2(int descriptor, epoll_event* events, int capacity, const timespec* timeout,
                                 const sigset_t* signal_mask) {
  timespec storage{};
  return WABP_ORIGINAL(epoll_pwait2)(descriptor, events, capacity, scale_timeout(timeout, storage), signal_mask);
}

WABP_INTERPOSED int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock,
                                            const timespec* deadline) noexcept {
  const timespec true_deadline = to_timespec(from_timespec(*deadline) - get_clock_offset(clock));
  return WABP_ORIGINAL(pthread_mutex_clocklock)(mutex, clock, &true_deadline);
}

}  // namespace wabp
