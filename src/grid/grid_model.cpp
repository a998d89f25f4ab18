#include "grid/grid_model.hpp"

#include "grid/sort_unique.hpp"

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

}  // namespace wabp
