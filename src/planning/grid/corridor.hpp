#pragma once

#include <vector>

#include "planning/grid/grid_model.hpp"

namespace wabp {

/// All branches that join the same two or more substations.
struct Corridor {
  /// In ascending order.
  std::vector<SubstationIndex> substations;
  std::vector<BranchIndex> branches;
  /// Mean route length between two ends of the shortest branch.
  double length_km = 0;
};

std::vector<Corridor> find_corridors(const GridModel& grid);

}  // namespace wabp
