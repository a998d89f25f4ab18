#pragma once

#include "planning/planner/plan.hpp"

namespace wabp {

/// Gives each zone of `plan` that has a new id, and the name and kind of a zone that the revision removes, that zone's
/// point addresses. Every other zone keeps its own.
void inherit_point_ids(const Plan& previous, Plan& plan);

}  // namespace wabp
