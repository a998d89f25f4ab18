#include "planning/planner/partition/baseline_partitions.hpp"

#include <metis.h>
#include <algorithm>
#include <map>
#include <mutex>
#include <numeric>
#include <optional>
#include <stdexcept>

namespace wabp {
namespace {

std::vector<AreaIndex> run_metis(const PartitionProblem& problem) {
  std::vector<idx_t> offsets{0};
  std::vector<idx_t> neighbors;
  std::vector<idx_t> weights;
  for (SubstationIndex substation = 0; substation < problem.positions.size(); ++substation) {
    std::map<SubstationIndex, std::size_t> line_counts;
    for (const CorridorIndex corridor : problem.substation_corridors[substation]) {
      for (const SubstationIndex end : problem.corridors[corridor].substations) {
        line_counts[end] += problem.corridors[corridor].branches.size();
      }
    }
    line_counts.erase(substation);
    for (const auto& [neighbor, line_count] : line_counts) {
      neighbors.push_back(static_cast<idx_t>(neighbor));
      weights.push_back(static_cast<idx_t>(line_count));
    }
    offsets.push_back(static_cast<idx_t>(neighbors.size()));
  }
  auto vertex_count = static_cast<idx_t>(problem.positions.size());
  auto part_count = static_cast<idx_t>(problem.limits.area_count);
  idx_t constraint_count = 1;
  idx_t cut_weight = 0;
  std::vector<idx_t> parts(vertex_count);
  // METIS keeps its random state in a global variable.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  if (part_count > 1 && METIS_PartGraphRecursive(&vertex_count, &constraint_count, offsets.data(), neighbors.data(),
                                                 nullptr, nullptr, weights.data(), &part_count, nullptr, nullptr,
                                                 nullptr, &cut_weight, parts.data()) != METIS_OK) {
    throw std::runtime_error("METIS_PartGraphRecursive failed");
  }
  return {parts.begin(), parts.end()};
}

std::vector<SubstationIndex> list_substations(const PartitionProblem& problem) {
  std::vector<SubstationIndex> substations(problem.positions.size());
  std::iota(substations.begin(), substations.end(), 0);
  return substations;
}

/// Returns the best pair of `free_hosts` for `members`, in which the second is the first one's nearest valid partner.
HostPair find_central_hosts(const PartitionProblem& problem, const std::vector<SubstationIndex>& members,
                            const std::vector<SubstationIndex>& free_hosts) {
  std::vector<SubstationIndex> candidates;
  std::ranges::set_intersection(members, free_hosts, std::back_inserter(candidates));
  std::vector<HostPair> pairs;
  for (const SubstationIndex host : candidates.empty() ? free_hosts : candidates) {
    pairs.push_back({host, find_nearest_partner(problem, host, free_hosts)});
  }
  return std::ranges::min(pairs, {}, [&](const HostPair& hosts) {
    // The sum of squares still ranks the pairs where one member is beyond the matrix's horizon.
    double squared_delay_sum = 0;
    for (const SubstationIndex member : members) {
      squared_delay_sum += std::pow(problem.delays.get_max_delay(hosts, {&member, 1}), 2);
    }
    return std::pair(get_distance_deficit_km(problem, hosts), squared_delay_sum);
  });
}

std::size_t count_lines(const PartitionProblem& problem, SubstationIndex substation) {
  std::size_t line_count = 0;
  for (const CorridorIndex corridor : problem.substation_corridors[substation]) {
    line_count += problem.corridors[corridor].branches.size();
  }
  return line_count;
}

}  // namespace

Partition partition_with_metis(const PartitionProblem& problem) {
  Partition partition{run_metis(problem), {}};
  std::vector<SubstationIndex> free_hosts = list_substations(problem);
  for (const auto& members : get_area_members(partition.areas, problem.limits.area_count)) {
    partition.hosts.push_back(find_central_hosts(problem, members, free_hosts));
    for (const SubstationIndex host : partition.hosts.back()) {
      std::erase(free_hosts, host);
      partition.areas[host] = partition.hosts.size() - 1;
    }
  }
  return partition;
}

Partition partition_by_hubs(const PartitionProblem& problem) {
  const std::size_t neighborhood_size = problem.positions.size() / problem.limits.area_count;
  std::vector<SubstationIndex> hubs;
  for (std::vector<SubstationIndex> candidates = list_substations(problem); hubs.size() < problem.limits.area_count;) {
    hubs.push_back(std::ranges::max(candidates, {}, [&](auto candidate) { return count_lines(problem, candidate); }));
    std::ranges::stable_sort(candidates, std::greater(),
                             [&](auto candidate) { return problem.delays.get_row(hubs.back())[candidate]; });
    candidates.resize(candidates.size() - neighborhood_size);
  }
  Partition partition;
  for (const SubstationIndex substation : list_substations(problem)) {
    const auto get_delay = [&](SubstationIndex hub) { return problem.delays.get_row(hub)[substation]; };
    partition.areas.push_back(std::ranges::min_element(hubs, {}, get_delay) - hubs.begin());
  }
  for (const SubstationIndex hub : hubs) {
    const auto get_rank = [&](SubstationIndex other) {
      return std::tuple(partition.areas[other] == partition.hosts.size(),
                        -get_distance_deficit_km(problem, {hub, other}), count_lines(problem, other),
                        -problem.delays.get_row(hub)[other]);
    };
    partition.hosts.push_back({hub, std::ranges::max(list_substations(problem), {}, get_rank)});
  }
  return partition;
}

}  // namespace wabp
