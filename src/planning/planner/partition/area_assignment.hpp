#pragma once

#include "planning/planner/partition/partition_problem.hpp"

namespace wabp {

/// An incremental bipartite matching of substations to the areas that cover them. It keeps the total violation of the
/// size limits minimal by moving substations along augmenting paths.
class AreaAssignment {
 public:
  static constexpr AreaIndex kUnassigned = std::numeric_limits<AreaIndex>::max();

  AreaAssignment(std::size_t substation_count, const PartitionLimits& limits);

  /// Sets the substations that `area` covers, which are in ascending order. Call rebalance_sizes afterwards.
  void set_coverage(AreaIndex area, std::vector<SubstationIndex> substations);

  /// Returns the remaining sum over the areas of the substations above the maximum or below the minimum size.
  std::size_t rebalance_sizes();

  /// Returns the area of each substation; kUnassigned if no area covers it.
  [[nodiscard]] const std::vector<AreaIndex>& get_areas() const { return areas_; }
  [[nodiscard]] const std::vector<SubstationIndex>& get_coverage(AreaIndex area) const { return coverage_[area]; }
  [[nodiscard]] const std::vector<AreaIndex>& get_covering_areas(SubstationIndex substation) const {
    return covering_areas_[substation];
  }
  [[nodiscard]] std::size_t get_size(AreaIndex area) const { return sizes_[area]; }
  [[nodiscard]] std::size_t get_size_violation(std::size_t size) const;

  /// `area` must cover `substation`.
  void move_substation(SubstationIndex substation, AreaIndex area);

 private:
  /// Moves one substation out of `root`, or into it, through a chain of areas whose sizes do not change.
  bool augment_area(AreaIndex root, bool is_oversized);
  [[nodiscard]] bool can_end_path(AreaIndex area, bool is_receiving) const;

  PartitionLimits limits_;
  std::vector<AreaIndex> areas_;
  std::vector<std::size_t> sizes_;
  std::vector<std::vector<SubstationIndex>> coverage_;
  std::vector<std::vector<AreaIndex>> covering_areas_;
};

}  // namespace wabp
