#pragma once

#include "planning/planner/planner.hpp"
#include "planning/planner/revision/element_matching.hpp"

namespace wabp {

struct RevisionOptions {
  Renames renames;
  /// Searches for the best areas, as for a new plan. Ids and settings stay. Implied by another number of areas.
  bool repartitions = false;
};

/// Returns `previous` for the changed grid `input`, with as few changes as `options.constraints` allow. Throws
/// InputError if a zone with an override is gone, if joined zones disagree in their settings, or if an element's name
/// may have passed to another.
Plan revise_plan(const Plan& previous, GridInput input, const PlannerOptions& options, RevisionOptions revision);

}  // namespace wabp
