#pragma once

#include "planning/grid/link_design.hpp"
#include "planning/planner/planner.hpp"
#include "platform/adapters/test_station.hpp"

namespace wabp {

/// Substation "s0" of a 220 kV, 50 Hz grid has a line "line<N>" to each substation "s<N>", with the given charging
/// susceptance.
inline Plan make_star_plan(const std::vector<double>& susceptances_pu) {
  GridModel grid{.frequency_hz = 50};
  for (BusIndex bus = 0; bus <= susceptances_pu.size(); ++bus) {
    const std::string number = std::to_string(bus);
    grid.substations.push_back({"s" + number, {60.0 * bus, 0}});
    grid.buses.push_back({.name = "bus" + number, .substation = bus, .base_kv = kTestBaseKv, .load_pu = 1});
    if (bus > 0) {
      const BranchSection section{{0, 0.05}, {0, 0.15}, susceptances_pu[bus - 1], susceptances_pu[bus - 1], 60};
      grid.branches.push_back({.name = "line" + number, .buses = {0, bus}, .sections = {section}});
    }
  }
  const CommunicationGraph links = derive_links(grid);
  return make_plan({grid, links}, {});
}

}  // namespace wabp
