#pragma once

#include "planning/planner/plan.hpp"

namespace wabp {

/// Fills the terminals and zones of a plan that has its nodes. `branch_owners` has each branch's area. Throws
/// InputError for a layout without fixed zones, or a zone that exceeds a size limit.
void add_terminals_and_zones(Plan& plan, const std::vector<AreaId>& branch_owners);

}  // namespace wabp
