#include "planning/planner/partition/area_assignment.hpp"

#include <algorithm>

namespace wabp {

AreaAssignment::AreaAssignment(std::size_t substation_count, const PartitionLimits& limits)
    : limits_(limits),
      areas_(substation_count, kUnassigned),
      sizes_(limits.area_count),
      coverage_(limits.area_count),
      covering_areas_(substation_count) {}

void AreaAssignment::set_coverage(AreaIndex area, std::vector<SubstationIndex> substations) {
  std::vector<SubstationIndex> changed;
  std::ranges::set_symmetric_difference(coverage_[area], substations, std::back_inserter(changed));
  coverage_[area] = std::move(substations);
  for (const SubstationIndex substation : changed) {
    std::vector<AreaIndex>& covering = covering_areas_[substation];
    if (std::erase(covering, area) == 0) {
      covering.push_back(area);
    }
    if (areas_[substation] == area || areas_[substation] == kUnassigned) {
      const auto get_area_size = [&](AreaIndex candidate) { return sizes_[candidate]; };
      move_substation(substation, covering.empty() ? kUnassigned : std::ranges::min(covering, {}, get_area_size));
    }
  }
}

std::size_t AreaAssignment::rebalance_sizes() {
  for (std::size_t area = 0; area < sizes_.size(); ++area) {
    while (get_size_violation(sizes_[area]) > 0 && augment_area(area, sizes_[area] > limits_.max_area_size)) {
    }
  }
  std::size_t violation = 0;
  for (const std::size_t size : sizes_) {
    violation += get_size_violation(size);
  }
  return violation;
}

std::size_t AreaAssignment::get_size_violation(std::size_t size) const {
  return std::max(size, limits_.min_area_size) - std::min(size, limits_.max_area_size);
}

void AreaAssignment::move_substation(SubstationIndex substation, AreaIndex area) {
  if (areas_[substation] != kUnassigned) {
    --sizes_[areas_[substation]];
  }
  if (area != kUnassigned) {
    ++sizes_[area];
  }
  areas_[substation] = area;
}

bool AreaAssignment::can_end_path(AreaIndex area, bool is_receiving) const {
  return is_receiving ? sizes_[area] < limits_.max_area_size : sizes_[area] > limits_.min_area_size;
}

bool AreaAssignment::augment_area(AreaIndex root, bool is_oversized) {
  struct Step {
    AreaIndex area;
    std::size_t parent_index;
    /// Moves between this area and the parent's.
    SubstationIndex substation;
  };
  std::vector<Step> queue{{root, 0, 0}};
  std::vector<std::uint8_t> is_queued(sizes_.size());
  is_queued[root] = 1;
  bool has_slack = false;
  const auto enqueue_step = [&](const Step& step) {
    if (is_queued[step.area] == 0 && !has_slack) {
      is_queued[step.area] = 1;
      queue.push_back(step);
      has_slack = can_end_path(step.area, is_oversized);
    }
  };
  for (std::size_t index = 0; index < queue.size() && !has_slack; ++index) {
    const AreaIndex area = queue[index].area;
    for (auto substation = coverage_[area].begin(); substation != coverage_[area].end() && !has_slack; ++substation) {
      if (!is_oversized) {
        enqueue_step({areas_[*substation], index, *substation});
      } else if (areas_[*substation] == area) {
        for (const AreaIndex other : covering_areas_[*substation]) {
          enqueue_step({other, index, *substation});
        }
      }
    }
  }
  if (!has_slack) {
    return false;
  }
  for (std::size_t index = queue.size() - 1; index != 0; index = queue[index].parent_index) {
    move_substation(queue[index].substation, queue[is_oversized ? index : queue[index].parent_index].area);
  }
  return true;
}

}  // namespace wabp
