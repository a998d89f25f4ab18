#pragma once

#include "common/core/random.hpp"
#include "planning/grid/grid_model.hpp"

namespace wabp {

/// Replaces each bus of 230 kV and above, in a grid without switches, with switchgear of a drawn layout. Every bus and
/// branch keeps its index.
void draw_station_layouts(GridModel& grid, Random& random);

}  // namespace wabp
