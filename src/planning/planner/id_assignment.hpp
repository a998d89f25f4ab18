#pragma once

#include "common/core/errors.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

/// An id is assigned twice, or cannot be assigned.
class IdError : public InputError {
 public:
  using InputError::InputError;
};

/// Sets Plan::permanent_ids and the nodes' names from Plan::registry, and adds the elements that it lacks. `area_ids`
/// has each area's permanent id, or nullopt for a new area. Throws IdError.
void assign_permanent_ids(Plan& plan, const std::vector<std::optional<AreaId>>& area_ids);

/// Makes each permanent id equal to its index, as the testbed requires.
void reset_permanent_ids(Plan& plan);

/// Returns a plan_id for a new plan. It depends only on which element has which id, and on each zone's area.
std::string compute_plan_id(const Plan& plan);

/// Completes Plan::permanent_ids after dead-station zones were added or removed.
void assign_dead_station_ids(Plan& plan);

}  // namespace wabp
