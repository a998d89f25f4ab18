#include "planning/planner/partition/tie_refinement.hpp"

#include <algorithm>

#include "common/core/random.hpp"
#include "planning/grid/sort_unique.hpp"
#include "planning/planner/partition/area_assignment.hpp"

namespace wabp {
namespace {

// Costs and temperatures are in tie lines.
constexpr double kInitialTemperature = 0.7;
constexpr double kFinalTemperature = 0.1;
/// Of a corridor that no area at its ends covers, which would raise the worst delay.
constexpr double kUncoveredCost = 6;
constexpr double kSizeViolationCost = 4;
/// Of a substation at the radius, so that equal partitions are decided by their mean delay.
constexpr double kDelayCost = 0.1;
/// The share that is tried of the moves into an area that no line of the substation reaches. Few of them succeed.
constexpr double kEnclaveMoveShare = 0.05;

/// Returns a balanced assignment in which only its own area covers a host, raising `radius_us` until one exists.
AreaAssignment make_pinned_assignment(const PartitionProblem& problem, const Partition& partition, DelayUs& radius_us) {
  std::vector<bool> is_host(problem.positions.size());
  for (const HostPair& hosts : partition.hosts) {
    is_host[hosts[0]] = is_host[hosts[1]] = true;
  }
  AreaAssignment assignment(problem.positions.size(), problem.limits);
  for (;; radius_us = std::min<int>(kMaxDelayUs, radius_us + radius_us / 200 + 1)) {
    for (std::size_t area = 0; area < partition.hosts.size(); ++area) {
      std::vector<SubstationIndex> coverage = problem.delays.find_within(partition.hosts[area], radius_us);
      std::erase_if(coverage, [&](SubstationIndex substation) { return is_host[substation]; });
      std::ranges::copy(partition.hosts[area], std::back_inserter(coverage));
      sort_unique(coverage);
      assignment.set_coverage(area, std::move(coverage));
    }
    for (SubstationIndex substation = 0; substation < problem.positions.size(); ++substation) {
      const auto get_delay = [&](AreaIndex area) {
        return problem.delays.get_max_delay(partition.hosts[area], {&substation, 1});
      };
      assignment.move_substation(substation,
                                 std::ranges::min(assignment.get_covering_areas(substation), {}, get_delay));
    }
    if (assignment.rebalance_sizes() == 0 || radius_us == kMaxDelayUs) {
      return assignment;
    }
  }
}

class TieAnnealer {
 public:
  TieAnnealer(const PartitionProblem& problem, const HostSearchResult& start)
      : problem_(problem),
        radius_us_(start.radius_us),
        assignment_(make_pinned_assignment(problem, start.partition, radius_us_)),
        partition_{assignment_.get_areas(), start.partition.hosts} {}

  void run_sweep(double temperature) {
    for (SubstationIndex substation = 0; substation < partition_.areas.size(); ++substation) {
      const std::vector<AreaIndex>& areas = assignment_.get_covering_areas(substation);
      if (areas.size() < 2) {
        continue;
      }
      const AreaIndex target = areas[random_.draw_index(areas.size())];
      if (has_neighbor_in(substation, target) || random_.draw_bernoulli(kEnclaveMoveShare)) {
        try_move(substation, target, temperature);
      }
    }
  }

  Partition finish_partition() {
    assignment_.rebalance_sizes();
    return {assignment_.get_areas(), partition_.hosts};
  }

 private:
  [[nodiscard]] bool has_neighbor_in(SubstationIndex substation, AreaIndex area) const {
    return std::ranges::any_of(problem_.substation_corridors[substation], [&](CorridorIndex corridor) {
      return std::ranges::any_of(problem_.corridors[corridor].substations,
                                 [&](auto end) { return partition_.areas[end] == area; });
    });
  }

  /// Returns the part of the total cost that depends on the area of `substation`, excluding the sizes.
  [[nodiscard]] double compute_local_cost(SubstationIndex substation) const {
    const AreaIndex area = partition_.areas[substation];
    const double radius_us = std::max<DelayUs>(1, radius_us_);
    double cost = kDelayCost * problem_.delays.get_max_delay(partition_.hosts[area], {&substation, 1}) / radius_us;
    for (const CorridorIndex index : problem_.substation_corridors[substation]) {
      const Corridor& corridor = problem_.corridors[index];
      if (std::ranges::any_of(corridor.substations, [&](auto end) { return partition_.areas[end] != area; })) {
        const double excess = find_best_owner(problem_, partition_, corridor).first / radius_us - 1;
        cost += static_cast<double>(corridor.branches.size()) + (excess > 0 ? kUncoveredCost * (1 + 10 * excess) : 0);
      }
    }
    return cost;
  }

  [[nodiscard]] double compute_size_cost(std::size_t size) const {
    return kSizeViolationCost * std::pow(assignment_.get_size_violation(size), 2);
  }

  void try_move(SubstationIndex substation, AreaIndex target, double temperature) {
    const AreaIndex source = partition_.areas[substation];
    if (source == target) {
      return;
    }
    const std::size_t source_size = assignment_.get_size(source);
    const std::size_t target_size = assignment_.get_size(target);
    const double old_cost =
        compute_local_cost(substation) + compute_size_cost(source_size) + compute_size_cost(target_size);
    partition_.areas[substation] = target;
    const double new_cost =
        compute_local_cost(substation) + compute_size_cost(source_size - 1) + compute_size_cost(target_size + 1);
    if (random_.draw_uniform() < std::exp((old_cost - new_cost) / temperature)) {
      assignment_.move_substation(substation, target);
    } else {
      partition_.areas[substation] = source;
    }
  }

  const PartitionProblem& problem_;
  Random random_{1};
  DelayUs radius_us_;
  AreaAssignment assignment_;
  Partition partition_;
};

}  // namespace

Partition minimize_tie_lines(const PartitionProblem& problem, const HostSearchResult& start, std::size_t sweep_count) {
  TieAnnealer annealer(problem, start);
  for (std::size_t sweep = 0; sweep < sweep_count; ++sweep) {
    annealer.run_sweep(std::lerp(kInitialTemperature, kFinalTemperature,
                                 static_cast<double>(sweep + 1) / static_cast<double>(sweep_count)));
  }
  return annealer.finish_partition();
}

}  // namespace wabp
