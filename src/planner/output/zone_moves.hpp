#pragma once

#include <set>

#include "planner/output/existing_nodes.hpp"
#include "planner/plan.hpp"

namespace wabp {

/// Adds a revision to IdRegistry::zone_moves if `plan` gives a zone another area than the files of `existing` do.
/// `previous`, which may be nullptr, supplies the areas whose masters have no files. Also updates
/// IdRegistry::removed_zones; a zone that returns to another area counts as moved.
void record_zone_moves(const ExistingNodes& existing, const Plan* previous,
                       const std::set<AreaId>& initial_shadow_areas, Plan& plan);

}  // namespace wabp
