#pragma once

#include "planning/planner/partition/partition_problem.hpp"

namespace wabp {

struct WeightedCorridor {
  CorridorIndex corridor = 0;
  double weight = 0;
};

struct ScoredPair {
  HostPair hosts{};
  /// The weight of the corridors whose ends are all within the radius of both hosts.
  double covered_weight = 0;
};

struct PairQuery {
  DelayUs radius_us = 0;
  /// Ties go to the earlier hosts.
  std::vector<SubstationIndex> hosts;
  std::vector<WeightedCorridor> corridors;
  std::size_t pair_count = 1;
  /// Only pairs that cover more than this are returned.
  double min_weight = 0;
  /// An optional further condition.
  std::function<bool(const HostPair&)> is_eligible;
};

/// Returns the pairs that cover the most weight, best first, among those whose hosts are at the minimum distance and
/// within the radius of each other. The search is exact.
std::vector<ScoredPair> select_host_pairs(const PartitionProblem& problem, const PairQuery& query);

}  // namespace wabp
