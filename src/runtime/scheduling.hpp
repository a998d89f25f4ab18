#pragma once

namespace wabp {

/// Returns the number of cores in the calling thread's affinity mask.
int count_available_cores();

/// Each acts on the calling thread and returns false, with errno set, if the kernel refuses.
bool set_realtime_priority(int priority);
bool pin_to_core(int cpu_index);

/// Removes the default 50 us of slack from the calling thread's timeouts.
void minimize_timer_slack();

}  // namespace wabp
