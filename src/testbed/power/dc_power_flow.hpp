#pragma once

#include <vector>

#include "planning/grid/grid_model.hpp"

namespace wabp {

struct DcPowerFlow {
  /// Of each bus, in radians, including the shifts of the vector groups.
  std::vector<double> angles;
  /// Below 1 if the full load would put more than 35 degrees across a branch.
  double load_scale = 1;
};

/// The sources of each island share its load in proportion to their dispatch.
DcPowerFlow solve_dc_power_flow(const GridModel& grid);

}  // namespace wabp
