#pragma once

#include <filesystem>

#include "common/core/time.hpp"

namespace wabp {

/// Returns true if this process runs under `wabp-clock`; see "Elastic clock" in docs/internals/testbed.md.
bool is_clock_elastic();

/// Executes this program again, with the same arguments, under the `wabp-clock` at `supervisor_path`. Returns only if
/// the clock is already elastic. Throws std::system_error.
void restart_with_elastic_clock(const std::filesystem::path& supervisor_path);

/// Reads the kernel's monotonic clock, which is never held.
Duration read_host_monotonic_time();

}  // namespace wabp
