#pragma once

#include "planning/planner/partition/partition_problem.hpp"

namespace wabp {

struct HostSearchResult {
  /// A host may be assigned to another area than its own.
  Partition partition;
  /// Every corridor is within this delay of one area's hosts, and every substation of its own area's.
  DelayUs radius_us = kMaxDelayUs;
};

/// Minimizes the radius by a local search with constraint weighting, starting from `initial_hosts`.
HostSearchResult search_hosts(const PartitionProblem& problem, const std::vector<HostPair>& initial_hosts,
                              std::size_t step_count, std::uint64_t seed, const ProgressCallback& report_progress);

}  // namespace wabp
