#pragma once

#include "testbed/scenario/scenario.hpp"

namespace wabp {

/// The two revisions of a scenario's [grid_change], as the planner makes them. Their permanent ids are the indices of
/// the scenario's plan.
struct GridChangePlans {
  /// Without the element, and with another line renamed.
  Plan reduced;
  /// With the element added again, and the old name.
  Plan restored;
  /// The branch terminals that `reduced` lacks.
  std::vector<TerminalId> terminals;
};

/// Draws the element among those whose removal leaves the areas, sites and witnesses as they are. Throws InputError if
/// there is none.
GridChangePlans plan_grid_change(const GridChangeSpecification& change, const Plan& plan, std::uint64_t seed);

}  // namespace wabp
