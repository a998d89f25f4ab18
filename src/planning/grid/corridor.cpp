#include "planning/grid/corridor.hpp"

#include <map>

namespace wabp {
namespace {

double get_end_to_end_length_km(const Branch& branch) {
  double total_km = 0;
  for (const BranchSection& section : branch.sections) {
    total_km += section.length_km;
  }
  return 2 * total_km / static_cast<double>(branch.buses.size());
}

}  // namespace

std::vector<Corridor> find_corridors(const GridModel& grid) {
  std::vector<Corridor> corridors;
  std::map<std::vector<SubstationIndex>, std::size_t> corridor_indices;
  for (BranchIndex branch = 0; branch < grid.branches.size(); ++branch) {
    const std::vector<SubstationIndex> substations = get_branch_substations(grid, grid.branches[branch]);
    if (substations.size() < 2) {
      continue;
    }
    const double length_km = get_end_to_end_length_km(grid.branches[branch]);
    const auto [entry, is_new] = corridor_indices.emplace(substations, corridors.size());
    if (is_new) {
      corridors.push_back({substations, {}, length_km});
    }
    Corridor& corridor = corridors[entry->second];
    corridor.branches.push_back(branch);
    corridor.length_km = std::min(corridor.length_km, length_km);
  }
  return corridors;
}

}  // namespace wabp
