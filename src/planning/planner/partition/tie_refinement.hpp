#pragma once

#include "planning/planner/partition/host_search.hpp"

namespace wabp {

/// Assigns each host to its own area, then minimizes the number of tie lines by simulated annealing, within the size
/// limits and the radius. `sweep_count` is the number of trial moves for each substation.
Partition minimize_tie_lines(const PartitionProblem& problem, const HostSearchResult& start, std::size_t sweep_count);

}  // namespace wabp
