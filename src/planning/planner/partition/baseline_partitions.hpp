#pragma once

#include "planning/planner/partition/partition_problem.hpp"

namespace wabp {

/// Divides the graph of lines into equal parts with the fewest tie lines, ignoring delays. Each area's hosts are then
/// its most central substation and the nearest one at the minimum distance.
Partition partition_with_metis(const PartitionProblem& problem);

/// Ranks the substations by their number of lines, takes the best ones that are not in an earlier hub's neighborhood as
/// hubs, and assigns each substation to the hub with the least delay, ignoring the size limits. The standby is at the
/// area's next-ranked substation at the minimum distance.
Partition partition_by_hubs(const PartitionProblem& problem);

}  // namespace wabp
