// Each timed wait lasts until its deadline in elastic time, and publishes that deadline to the supervisor.

#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <cerrno>
#include <cstdarg>

#include "testbed/clock/preload/elastic_time.hpp"
#include "testbed/process/preload_support.hpp"

namespace wabp {
namespace {

/// Limits the rate at which a thread checks a held clock.
constexpr Duration kMinRepeatedTimeout = 400us;
/// Keeps sums with a timeout of Duration::max() in range.
constexpr Duration kMaxTimeout = std::chrono::years{100};

[[gnu::tls_model("initial-exec")]] thread_local ThreadSlot* own_slot = nullptr;

[[gnu::constructor]] void register_fork_handler() {
  ::pthread_atfork(nullptr, nullptr, [] { own_slot = nullptr; });
}

ThreadSlot& claim_slot(ClockPage& page) {
  const pid_t thread_id = ::gettid();
  for (std::size_t index = 0; index < page.slots.size(); ++index) {
    if (pid_t free_id = 0; page.slots[index].thread_id.compare_exchange_strong(free_id, thread_id)) {
      for (std::size_t count = 0; count <= index && !page.used_slot_count.compare_exchange_weak(count, index + 1);) {
      }
      return page.slots[index];
    }
  }
  std::fprintf(stderr, "the elastic clock supports at most %zu threads\n", page.slots.size());
  std::abort();
}

/// Calls `has_timed_out` with a timeout in the host's time, until it returns false or the elastic `deadline` passes.
/// A thread whose deadline has already passed has a backlog, so it stays due since its last wait.
template <class Wait>
void wait_until_deadline(Duration deadline, const Wait& has_timed_out) {
  Duration timeout = std::min(deadline - read_elastic_time(), kMaxTimeout);
  if (timeout <= Duration{}) {
    has_timed_out(Duration{});
    return;
  }
  if (own_slot == nullptr) {
    own_slot = &claim_slot(*find_clock_page());
  }
  ThreadSlot& slot = *own_slot;
  slot.is_waiting = true;
  while (true) {
    slot.host_due_at = read_host_clock() + timeout;
    slot.due_at = deadline;
    const bool is_timeout = has_timed_out(timeout);
    const Duration now = read_elastic_time();
    if (!is_timeout || now >= deadline) {
      slot.host_due_at = read_host_clock();
      slot.due_at = std::min(now, deadline);
      slot.is_waiting = false;
      return;
    }
    timeout = std::max(deadline - now, kMinRepeatedTimeout);
  }
}

/// For a call that takes a relative `timeout` and returns 0 when it expires.
template <class Wait>
int wait_with_timeout(const timespec* timeout, const Wait& wait) {
  if (find_clock_page() == nullptr || timeout == nullptr) {
    return wait(timeout);
  }
  int result = 0;
  wait_until_deadline(read_elastic_time() + std::min(from_timespec(*timeout), kMaxTimeout), [&](Duration remainder) {
    const timespec host_timeout = to_timespec(remainder);
    result = wait(&host_timeout);
    return result == 0;
  });
  return result;
}

/// For a call that takes an absolute `deadline` of `clock` and fails with ETIMEDOUT when it expires.
template <class Wait>
auto wait_with_deadline(clockid_t clock, const timespec* deadline, const Wait& wait) {
  const std::optional<Duration> offset = find_clock_offset(clock);
  if (!offset || deadline == nullptr) {
    return wait(deadline);
  }
  decltype(wait(deadline)) result = 0;
  wait_until_deadline(from_timespec(*deadline) - *offset, [&](Duration remainder) {
    const timespec host_deadline = to_timespec(read_host_clock(clock) + remainder);
    result = wait(&host_deadline);
    return result < 0 && errno == ETIMEDOUT;
  });
  return result;
}

}  // namespace

WABP_INTERPOSED int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout, const sigset_t* signal_mask) {
  return wait_with_timeout(
      timeout, [&](const timespec* time) { return WABP_ORIGINAL(ppoll)(descriptors, count, time, signal_mask); });
}

WABP_INTERPOSED int poll(pollfd* descriptors, nfds_t count, int timeout_ms) {
  const timespec timeout = to_timespec(std::chrono::milliseconds{timeout_ms});
  return ppoll(descriptors, count, timeout_ms < 0 ? nullptr : &timeout, nullptr);
}

WABP_INTERPOSED int epoll_pwait2(int descriptor, epoll_event* events, int capacity, const timespec* timeout,
                                 const sigset_t* signal_mask) {
  return wait_with_timeout(timeout, [&](const timespec* time) {
    return WABP_ORIGINAL(epoll_pwait2)(descriptor, events, capacity, time, signal_mask);
  });
}

WABP_INTERPOSED int nanosleep(const timespec* timeout, timespec* remainder) {
  return wait_with_timeout(timeout, [&](const timespec* time) { return WABP_ORIGINAL(nanosleep)(time, remainder); });
}

WABP_INTERPOSED int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  return wait_with_deadline(clock, deadline,
                            [&](const timespec* time) { return WABP_ORIGINAL(sem_clockwait)(semaphore, clock, time); });
}

WABP_INTERPOSED int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock,
                                            const timespec* deadline) noexcept {
  const int result = wait_with_deadline(clock, deadline, [&](const timespec* time) {
    errno = WABP_ORIGINAL(pthread_mutex_clocklock)(mutex, clock, time);
    return -errno;
  });
  return -result;
}

/// A second wait could miss a notification, so a timeout while the clock is held is returned as a spurious wake-up.
WABP_INTERPOSED int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                                           const timespec* deadline) {
  const int result = wait_with_deadline(clock, deadline, [&](const timespec* time) {
    return WABP_ORIGINAL(pthread_cond_clockwait)(condition, mutex, clock, time);
  });
  const std::optional<Duration> offset = find_clock_offset(clock);
  return result == ETIMEDOUT && offset && read_elastic_time() + *offset < from_timespec(*deadline) ? 0 : result;
}

/// std::future waits with FUTEX_WAIT_BITSET.
WABP_INTERPOSED long syscall(long number, ...) noexcept {
  std::array<void*, 6> arguments{};
  std::va_list list;
  va_start(list, number);
  for (void*& argument : arguments) {
    argument = va_arg(list, void*);
  }
  va_end(list);
  const auto call_original = [&](const void* fourth_argument) {
    return WABP_ORIGINAL(syscall)(number, arguments[0], arguments[1], arguments[2], fourth_argument, arguments[4],
                                  arguments[5]);
  };
  const auto operation = static_cast<int>(reinterpret_cast<std::intptr_t>(arguments[1]));
  if (number != SYS_futex || (operation & FUTEX_CMD_MASK) != FUTEX_WAIT_BITSET) {
    return call_original(arguments[3]);
  }
  return wait_with_deadline((operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC,
                            static_cast<const timespec*>(arguments[3]), call_original);
}

}  // namespace wabp
