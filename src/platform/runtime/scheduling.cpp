#include "platform/runtime/scheduling.hpp"

#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

namespace wabp {

int count_available_cores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

bool set_realtime_priority(int priority) {
  const sched_param parameters{.sched_priority = priority};
  return ::sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters) == 0;
}

bool pin_to_core(int cpu_index) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(cpu_index, &cores);
  return ::sched_setaffinity(0, sizeof cores, &cores) == 0;
}

bool lock_memory() {
  rlimit limit{};
  ::getrlimit(RLIMIT_MEMLOCK, &limit);
  // Under a limit of zero, only a process that is exempt from the limit succeeds.
  const rlimit trial_limit{limit.rlim_max == RLIM_INFINITY ? RLIM_INFINITY : 0, limit.rlim_max};
  // Without MCL_ONFAULT, every thread's whole stack would become resident.
  if (::setrlimit(RLIMIT_MEMLOCK, &trial_limit) == 0 && ::mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) == 0) {
    return true;
  }
  ::setrlimit(RLIMIT_MEMLOCK, &limit);
  return false;
}

void minimize_timer_slack() { ::prctl(PR_SET_TIMERSLACK, 1UL); }

}  // namespace wabp
