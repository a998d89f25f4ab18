#pragma once

#include "planning/planner/partition/partition_problem.hpp"

namespace wabp {

/// Returns a delay that the worst path of every partition within the problem's limits reaches or exceeds, at most
/// `known_delay_us`, which is that of a known partition. The bound ignores the maximum area size.
DelayUs compute_delay_lower_bound(const PartitionProblem& problem, DelayUs known_delay_us,
                                  const ProgressCallback& report_progress);

}  // namespace wabp
