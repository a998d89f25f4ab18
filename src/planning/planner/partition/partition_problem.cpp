#include "planning/planner/partition/partition_problem.hpp"

#include <algorithm>

#include "planning/grid/link_design.hpp"

namespace wabp {
namespace {

/// A host's area lies well within this many areas' worth of its nearest substations.
constexpr std::size_t kHorizonAreaCount = 10;
constexpr std::size_t kMinHorizonSize = 1500;

struct TieCorridor {
  const Corridor* corridor;
  AreaIndex owner;
};

/// Gives `area` the tie corridor that it reaches soonest, among those whose owner keeps another.
void transfer_tie_corridor(const PartitionProblem& problem, const Partition& partition, AreaIndex area,
                           std::vector<TieCorridor>& ties, DelayUs max_delay_us) {
  TieCorridor* best = nullptr;
  for (TieCorridor& tie : ties) {
    const std::vector<SubstationIndex>& ends = tie.corridor->substations;
    const DelayUs delay_us = problem.delays.get_max_delay(partition.hosts[area], ends);
    if (std::ranges::any_of(ends, [&](SubstationIndex end) { return partition.areas[end] == area; }) &&
        delay_us <= max_delay_us && std::ranges::count(ties, tie.owner, &TieCorridor::owner) > 1) {
      best = &tie;
      max_delay_us = delay_us;
    }
  }
  if (best != nullptr) {
    best->owner = area;
  }
}

}  // namespace

PartitionProblem make_partition_problem(const GridInput& input, const PartitionLimits& limits) {
  const std::size_t substation_count = input.grid.substations.size();
  CommunicationGraph graph = input.communication;
  add_connecting_links(input.grid, graph);
  PartitionProblem problem{
      .limits = limits,
      .delays = {graph, substation_count, std::max(kMinHorizonSize, kHorizonAreaCount * limits.max_area_size)},
      .corridors = find_corridors(input.grid)};
  problem.substation_corridors.resize(substation_count);
  for (CorridorIndex corridor = 0; corridor < problem.corridors.size(); ++corridor) {
    for (const SubstationIndex substation : problem.corridors[corridor].substations) {
      problem.substation_corridors[substation].push_back(corridor);
    }
  }
  for (SubstationIndex substation = 0; substation < substation_count; ++substation) {
    problem.positions.push_back(input.grid.substations[substation].position);
    if (problem.substation_corridors[substation].empty()) {
      problem.substation_corridors[substation].push_back(problem.corridors.size());
      problem.corridors.push_back({{substation}});
    }
  }
  return problem;
}

std::vector<std::vector<SubstationIndex>> get_area_members(const std::vector<AreaIndex>& areas,
                                                           std::size_t area_count) {
  std::vector<std::vector<SubstationIndex>> members(area_count);
  for (SubstationIndex substation = 0; substation < areas.size(); ++substation) {
    members[areas[substation]].push_back(substation);
  }
  return members;
}

SubstationIndex find_nearest_partner(const PartitionProblem& problem, SubstationIndex host,
                                     const std::vector<SubstationIndex>& candidates) {
  const std::span<const DelayUs> delays_us = problem.delays.get_row(host);
  std::tuple best(std::numeric_limits<double>::max(), kMaxDelayUs, host);
  const auto& [best_deficit_km, best_delay_us, best_partner] = best;
  for (const SubstationIndex partner : candidates) {
    if (partner != host && (best_deficit_km > 0 || delays_us[partner] < best_delay_us)) {
      best = std::min(best, {get_distance_deficit_km(problem, {host, partner}), delays_us[partner], partner});
    }
  }
  return best_partner;
}

std::vector<CorridorIndex> find_covered_corridors(const PartitionProblem& problem,
                                                  const std::vector<SubstationIndex>& substations) {
  std::vector<CorridorIndex> corridors;
  std::vector<std::uint8_t> end_counts(problem.corridors.size());
  for (const SubstationIndex substation : substations) {
    for (const CorridorIndex corridor : problem.substation_corridors[substation]) {
      if (++end_counts[corridor] == problem.corridors[corridor].substations.size()) {
        corridors.push_back(corridor);
      }
    }
  }
  return corridors;
}

std::pair<DelayUs, AreaIndex> find_best_owner(const PartitionProblem& problem, const Partition& partition,
                                              const Corridor& corridor) {
  std::pair best(kMaxDelayUs, std::numeric_limits<AreaIndex>::max());
  for (const SubstationIndex end : corridor.substations) {
    const AreaIndex area = partition.areas[end];
    best = std::min(best, {problem.delays.get_max_delay(partition.hosts[area], corridor.substations), area});
  }
  return best;
}

std::vector<std::vector<BranchIndex>> assign_tie_lines(const PartitionProblem& problem, const Partition& partition) {
  std::vector<TieCorridor> ties;
  DelayUs worst_delay_us = 0;
  for (const Corridor& corridor : problem.corridors) {
    const std::pair<DelayUs, AreaIndex> owner = find_best_owner(problem, partition, corridor);
    worst_delay_us = std::max(worst_delay_us, owner.first);
    if (std::ranges::any_of(corridor.substations, [&](auto end) { return partition.areas[end] != owner.second; })) {
      ties.push_back({&corridor, owner.second});
    }
  }
  for (std::size_t area = 0; area < partition.hosts.size(); ++area) {
    if (std::ranges::count(ties, area, &TieCorridor::owner) == 0) {
      transfer_tie_corridor(problem, partition, area, ties, worst_delay_us);
    }
  }
  std::vector<std::vector<BranchIndex>> tie_lines(partition.hosts.size());
  for (const TieCorridor& tie : ties) {
    std::ranges::copy(tie.corridor->branches, std::back_inserter(tie_lines[tie.owner]));
  }
  return tie_lines;
}

}  // namespace wabp
