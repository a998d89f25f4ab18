#pragma once

#include "testbed/scenario/scenario.hpp"

namespace wabp {

struct ZoneMoveCounts {
  std::size_t commit_count = 0;
  std::size_t abort_count = 0;
  /// Commands that were killed at a random step.
  std::size_t crash_count = 0;
  std::size_t node_kill_count = 0;
  std::size_t lost_disk_count = 0;
  /// Trip signals of zones that move in the run.
  std::size_t moved_trip_count = 0;
  /// The longest time from the start of a successful `commit` or `abort` until every zone was armed.
  double max_arming_time_ms = 0;
};
BOOST_DESCRIBE_STRUCT(ZoneMoveCounts, (),
                      (commit_count, abort_count, crash_count, node_kill_count, lost_disk_count, moved_trip_count,
                       max_arming_time_ms))

struct ZoneMoveResult {
  ZoneMoveCounts counts;
  std::size_t order_count = 0;
  std::size_t confirmed_order_count = 0;
  std::vector<std::string> failures;
};

/// Moves zones to another area and back with RolloutProcedure, under the faults of `scenario` and beside random orders,
/// kills, lost disks and aborts; see docs/internals/simulation.md. `plan` has at least two areas.
ZoneMoveResult simulate_zone_moves(const Scenario& scenario, Plan plan);

}  // namespace wabp
