#pragma once

#include "planning/grid/grid_model.hpp"

namespace wabp {

/// How a bus reaches one busbar of a double busbar.
struct BusbarLink {
  BusIndex busbar = 0;
  /// Absent if the bus is the busbar, or reaches only that one.
  std::optional<SwitchIndex> selector;
};

/// Returns the links of each bus that is in a double busbar, and none for any other. A double busbar is a set of buses
/// that disconnectors join, in which bays select among busbars, and at which no branch ends.
std::vector<std::vector<BusbarLink>> find_busbar_links(const GridModel& grid);

}  // namespace wabp
