// Preloaded into a daemon, reports each iteration of its event loop that blocks or exceeds kMaxCpuTime. Neither measure
// includes the time in which the thread waits for a core.

#include <poll.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>
#include <cstdio>

#include "testbed/process/preload_support.hpp"

namespace wabp {
namespace {

constexpr Duration kMaxCpuTime = 2ms;

struct ThreadUsage {
  Duration cpu_time{};
  long voluntary_switch_count = 0;
};

/// Empty outside the event loop's thread, and before its first receive.
[[gnu::tls_model("initial-exec")]] thread_local std::optional<ThreadUsage> iteration_start;

Duration read_clock_time(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return from_timespec(time);
}

ThreadUsage read_thread_usage() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return {read_clock_time(CLOCK_THREAD_CPUTIME_ID), usage.ru_nvcsw};
}

void report_slow_iteration(const ThreadUsage& start) {
  const ThreadUsage end = read_thread_usage();
  const Duration cpu_time = end.cpu_time - start.cpu_time;
  const long switch_count = end.voluntary_switch_count - start.voluntary_switch_count;
  if (cpu_time > kMaxCpuTime || switch_count > 0) {
    ::dprintf(STDERR_FILENO, "audit: slow iteration at %ld ns: cpu_time %ld us, voluntary_switch_count %ld\n",
              read_clock_time(CLOCK_REALTIME).count(), cpu_time / 1us, switch_count);
  }
}

template <class Wait>
int wait_between_iterations(const Wait& wait) {
  if (!iteration_start) {
    return wait();
  }
  report_slow_iteration(*iteration_start);
  const int result = wait();
  iteration_start = read_thread_usage();
  return result;
}

}  // namespace

WABP_INTERPOSED int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout, const sigset_t* signal_mask) {
  return wait_between_iterations([&] { return WABP_ORIGINAL(ppoll)(descriptors, count, timeout, signal_mask); });
}

WABP_INTERPOSED int epoll_pwait2(int descriptor, epoll_event* events, int capacity, const timespec* timeout,
                                 const sigset_t* signal_mask) {
  return wait_between_iterations(
      [&] { return WABP_ORIGINAL(epoll_pwait2)(descriptor, events, capacity, timeout, signal_mask); });
}

/// A loop with a backlog does not wait, so a receive starts an iteration too.
WABP_INTERPOSED int recvmmsg(int descriptor, mmsghdr* headers, unsigned int capacity, int flags, timespec* timeout) {
  if (iteration_start) {
    report_slow_iteration(*iteration_start);
    iteration_start = read_thread_usage();
  } else if (::gettid() == ::getpid()) {
    ::dprintf(STDERR_FILENO, "audit: started\n");
    iteration_start = read_thread_usage();
  }
  return WABP_ORIGINAL(recvmmsg)(descriptor, headers, capacity, flags, timeout);
}

}  // namespace wabp
