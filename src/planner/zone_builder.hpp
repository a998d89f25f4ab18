#pragma once

#include "planner/plan.hpp"

namespace wabp {

/// Fills the terminals and zones of a plan that has its nodes. `branch_owners` has each branch's area.
void add_terminals_and_zones(Plan& plan, const std::vector<AreaId>& branch_owners);

}  // namespace wabp
