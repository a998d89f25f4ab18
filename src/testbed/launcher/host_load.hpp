#pragma once

#include "core/time.hpp"

namespace wabp {

/// Returns the number of runnable threads on this machine, without the caller.
int count_other_runnable_threads();

/// Returns the time since boot for which the cores of this virtual machine, together, waited for the host's.
Duration read_steal_time();

}  // namespace wabp
