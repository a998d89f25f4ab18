#pragma once

#include "grid/grid_model.hpp"

namespace wabp {

/// Merges the sources of each bus, derives unknown source impedances, gives each island exactly one slack source,
/// and derives the loads and the dispatch of an island that has none.
void complete_sources(GridModel& grid);

}  // namespace wabp
