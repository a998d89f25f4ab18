#pragma once

#include <array>
#include <functional>
#include <string_view>

#include "planning/grid/corridor.hpp"
#include "planning/planner/partition/delay_matrix.hpp"

namespace wabp {

using AreaIndex = std::uint16_t;
using CorridorIndex = std::uint32_t;
/// The substations that house an area's masters.
using HostPair = std::array<SubstationIndex, 2>;
using ProgressCallback = std::function<void(std::string_view message)>;

struct PartitionLimits {
  std::size_t area_count = 1;
  /// The limits must admit a partition: area_count * min_area_size <= substations <= area_count * max_area_size.
  std::size_t min_area_size = 2;
  std::size_t max_area_size = 2;
  double min_master_distance_km = 0;
};

/// Divide the substations into areas, and choose each area's hosts, so that the largest delay between an end of a
/// corridor and a host of the corridor's area is least.
struct PartitionProblem {
  PartitionLimits limits;
  std::vector<Position> positions;
  DelayMatrix delays;
  /// A substation without lines has a corridor of its own, with no branches.
  std::vector<Corridor> corridors;
  std::vector<std::vector<CorridorIndex>> substation_corridors;
};

struct Partition {
  /// For each substation.
  std::vector<AreaIndex> areas;
  /// For each area.
  std::vector<HostPair> hosts;
};

/// If the links do not connect all substations, the delays are those with the shortest missing links added.
PartitionProblem make_partition_problem(const GridInput& input, const PartitionLimits& limits);

/// Returns the substations of each area.
std::vector<std::vector<SubstationIndex>> get_area_members(const std::vector<AreaIndex>& areas, std::size_t area_count);

/// Returns by how much `hosts` are closer than the minimum distance, or 0.
inline double get_distance_deficit_km(const PartitionProblem& problem, const HostPair& hosts) {
  const double distance_km = compute_distance_km(problem.positions[hosts[0]], problem.positions[hosts[1]]);
  return std::max(0.0, problem.limits.min_master_distance_km - distance_km);
}

/// Returns the one of `candidates` with the least delay to `host` among those at the minimum distance, else the
/// farthest one, else `host`.
SubstationIndex find_nearest_partner(const PartitionProblem& problem, SubstationIndex host,
                                     const std::vector<SubstationIndex>& candidates);

/// Returns the corridors whose ends are all among `substations`.
std::vector<CorridorIndex> find_covered_corridors(const PartitionProblem& problem,
                                                  const std::vector<SubstationIndex>& substations);

/// Returns the largest path delay of `corridor` under the best of the areas at its ends, and that area.
std::pair<DelayUs, AreaIndex> find_best_owner(const PartitionProblem& problem, const Partition& partition,
                                              const Corridor& corridor);

/// Returns the tie lines that each area owns: those that it reaches soonest, and if possible at least one.
std::vector<std::vector<BranchIndex>> assign_tie_lines(const PartitionProblem& problem, const Partition& partition);

}  // namespace wabp
