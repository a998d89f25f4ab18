#pragma once

#include "planning/grid/grid_model.hpp"

namespace wabp {

/// Merges the sources of each bus, derives unknown source impedances, gives each island exactly one slack source,
/// and derives the loads and the dispatch of an island that has none. See ImportOptions for `infeed_buses`.
void complete_sources(GridModel& grid, const std::set<std::string>& infeed_buses = {});

}  // namespace wabp
