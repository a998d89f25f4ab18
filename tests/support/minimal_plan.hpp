#pragma once

#include "planning/planner/zone_builder.hpp"

namespace wabp {

/// Returns a plan of one area with the substations, terminals and zones of `grid`, and no communication network.
inline Plan make_minimal_plan(GridModel grid) {
  Plan plan{.grid = std::move(grid), .areas = {AreaConfig{}}, .late_substations = {{}}};
  for (SubstationIndex index = 0; index < plan.grid.substations.size(); ++index) {
    plan.nodes.push_back(
        {.id = static_cast<NodeId>(index), .name = plan.grid.substations[index].name, .substation = index});
  }
  add_terminals_and_zones(plan, std::vector<AreaId>(plan.grid.branches.size()));
  return plan;
}

}  // namespace wabp
