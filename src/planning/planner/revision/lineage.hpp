#pragma once

#include <set>
#include <utility>

#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns the permanent ids of each bus zone of `previous` and each other one that takes a bay from it. A bay
/// whose breaker is replaced by one to each zone has not moved.
std::set<std::pair<ZoneId, ZoneId>> find_bay_moves(const Plan& previous, const Plan& plan);

/// Adds to the registry of `plan` the zones and breakers of `previous` that each of its own continues, with their
/// earlier predecessors, so that the nodes apply the orders on those. Where plant may only have been renamed without
/// --rename, it counts as continued.
void record_predecessors(const Plan& previous, Plan& plan);

}  // namespace wabp
