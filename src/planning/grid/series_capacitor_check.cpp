#include "planning/grid/series_capacitor_check.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"

namespace wabp {

void check_series_capacitors(GridDraft& draft) {
  // A reactance between this and 0 is a switch's placeholder or a rounding error.
  constexpr double kMaxCapacitorReactancePu = -kBusTieImpedance.imag();
  GridModel& grid = draft.grid;
  std::vector<std::string> names;
  for (const Branch& branch : grid.branches) {
    if (branch.kind != BranchKind::line || branch.sections[0].impedance_pu.imag() >= kMaxCapacitorReactancePu) {
      continue;
    }
    // A substation that was derived from transformers may also hold the negative arm of a star equivalent.
    const auto& [substation_name, position] = draft.bus_locations[branch.buses[0]];
    if (get_branch_substations(grid, branch).size() == 1 && (!substation_name.empty() || position)) {
      throw InputError(fmt::format(
          R"({}: "{}" has a negative reactance within substation "{}", so it is a series capacitor. As a branch it )"
          "would need a breaker and a CT of its own at each end. Remove it and its inner bus, end its line at the "
          "busbar, add its reactance to the line's, and give the line's charging susceptance",
          draft.origin, branch.name, grid.substations[grid.buses[branch.buses[0]].substation].name));
    }
    names.push_back(branch.name);
  }
  add_named_assumption(grid, names, grid.branches.size(),
                       "branches are lines with a negative reactance: each is assumed to have a breaker and a CT at "
                       "each end; add a series capacitor's reactance to its line's instead");
}

}  // namespace wabp
