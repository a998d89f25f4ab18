#pragma once

#include "grid/node_groups.hpp"
#include "planner/plan.hpp"

namespace wabp {

/// Fills Plan::terminals, ::substation_terminals and ::substation_buses. Throws InputError for an end of a branch with
/// too many disconnectors.
void add_terminals(Plan& plan, const NodeGroups& groups);

}  // namespace wabp
