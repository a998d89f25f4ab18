#pragma once

#include "planning/grid/node_groups.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

template <class T>
T& get_or_create(std::optional<T>& value) {
  return value ? *value : value.emplace();
}

/// Fills Plan::terminals, ::substation_terminals and ::substation_buses. Throws InputError for an end of a branch with
/// too many disconnectors.
void add_terminals(Plan& plan, const NodeGroups& groups);

}  // namespace wabp
