#pragma once

#include <sys/types.h>
#include <optional>

#include "common/core/time.hpp"

namespace wabp {

/// Returns the number of runnable threads on this machine, without the caller.
int count_other_runnable_threads();

/// For how long, and how often, a thread has waited for a core.
struct WaitTotals {
  std::int64_t wait_ns = 0;
  std::int64_t run_count = 0;
};

/// Returns nothing if the process has ended, or the kernel keeps no such totals.
std::optional<WaitTotals> read_wait_totals(pid_t process_id);

}  // namespace wabp
