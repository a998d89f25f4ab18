#pragma once

namespace wabp {

/// Returns the number of cores in the calling thread's affinity mask.
int count_available_cores();

/// Each acts on the calling thread and returns false, with errno set, if the kernel refuses.
bool set_realtime_priority(int priority);
bool pin_to_core(int cpu_index);

/// Keeps each page of the process in memory from its first use on. Returns false if the kernel refuses
/// or limits the locked size, because an allocation would fail at that limit.
bool lock_memory();

/// Removes the default 50 us of slack from the calling thread's timeouts.
void minimize_timer_slack();

}  // namespace wabp
