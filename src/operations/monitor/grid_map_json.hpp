#pragma once

#include <nlohmann/json.hpp>

#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns the argument of createGridMap() in web/grid_map.js.
nlohmann::ordered_json make_grid_map_json(const Plan& plan);

}  // namespace wabp
