#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/core/config.hpp"

namespace wabp {

/// From `start_ms` of the record on, the clock of `substation` is ahead by `step_ms` plus its drift.
struct ClockError {
  std::string substation;
  double start_ms = 0;
  double step_ms = 0;
  double drift_ppm = 0;

  /// Returns whether the clock steps within the record. Only the merging units' clock does, because a host would
  /// detect its own step at once.
  bool is_step() const { return start_ms > 0 && step_ms != 0; }
  /// `offset` is relative to the start of the record.
  Duration compute_error(Duration offset) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClockError, substation, start_ms, step_ms, drift_ppm)

/// Returns the verdict of the substation's ClockMonitor at each tick from `first_offset` of the record. The monitor
/// exchanges heartbeats with two masters whose clocks are exact. Its operating system reports no error and no step.
std::vector<bool> supervise_clock(const AreaConfig& area, const ClockError& error,
                                  std::chrono::milliseconds first_offset, std::size_t tick_count);

}  // namespace wabp
