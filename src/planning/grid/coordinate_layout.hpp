#pragma once

#include <optional>
#include <vector>

#include "planning/grid/grid_model.hpp"

namespace wabp {

/// Sets each substation's position: to its entry of `known_positions`, or else to one derived from the line lengths.
void assign_coordinates(GridModel& grid, const std::vector<std::optional<Position>>& known_positions);

}  // namespace wabp
