#pragma once

#include <functional>

#include "planning/planner/revision/layout_editor.hpp"

namespace wabp {

using PlanAssembler = std::function<Plan(const std::vector<AreaLayout>&)>;

/// Counts the violations of Plan::constraints. An area's size counts once for each substation beyond its limit.
std::size_t count_violations(const Plan& plan);

/// Selects the witnesses of `area` again and, with `moves_masters`, first its masters' hosts.
void select_roles(Plan& plan, AreaId area, bool moves_masters);

/// Makes the least disruptive changes that each lower count_violations(), until it is at most `tolerated_count` or no
/// change helps: a new substation's area, an area's witnesses, its masters' hosts, and last an old substation's area.
Plan repair_plan(Plan plan, const LayoutEditor& editor, const PlanAssembler& assemble, std::size_t tolerated_count);

}  // namespace wabp
