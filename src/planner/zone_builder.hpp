#pragma once

#include "planner/plan.hpp"

namespace wabp {

/// Fills the terminals and zones of a plan that has its nodes. `branch_owners` has each branch's area.
void add_terminals_and_zones(Plan& plan, const std::vector<AreaId>& branch_owners);

/// Returns the settings that the planner gives `zone`.
ZoneSettings get_planned_settings(const Plan& plan, const ZoneConfig& zone);

}  // namespace wabp
