#include "planning/grid/grid_model.hpp"

#include "planning/grid/sort_unique.hpp"

namespace wabp {

std::vector<SubstationIndex> get_branch_substations(const GridModel& grid, const Branch& branch) {
  std::vector<SubstationIndex> substations;
  substations.reserve(branch.buses.size());
  for (const BusIndex bus : branch.buses) {
    substations.push_back(grid.buses[bus].substation);
  }
  sort_unique(substations);
  return substations;
}

EndWinding get_end_winding(const Branch& branch, std::size_t end_index) {
  if (end_index == 0) {
    return {branch.from_winding, branch.ratio, get_total_shift_degrees(branch), branch.clock_number};
  }
  if (end_index == 2 && branch.third_winding) {
    // The sections are in phase with buses[1].
    const int clock_number = (12 + branch.clock_number - branch.third_winding->clock_number) % 12;
    return {branch.third_winding->winding, 1, 30.0 * clock_number, clock_number};
  }
  return {branch.to_winding};
}

std::vector<bool> find_switched_buses(const GridModel& grid) {
  std::vector<bool> is_switched(grid.buses.size());
  for (const Switch& device : grid.switches) {
    is_switched[device.buses[0]] = is_switched[device.buses[1]] = true;
  }
  return is_switched;
}

std::vector<bool> find_feeder_buses(const GridModel& grid) {
  std::vector<bool> has_feeder;
  has_feeder.reserve(grid.buses.size());
  for (const Bus& bus : grid.buses) {
    has_feeder.push_back(bus.load_pu != 0.0 || bus.shunt_pu != 0.0 || bus.has_idle_feeder == true ||
                         bus.feeder_ct != CurrentTransformer{});
  }
  for (const Source& source : grid.sources) {
    has_feeder[source.bus] = true;
  }
  return has_feeder;
}

}  // namespace wabp
