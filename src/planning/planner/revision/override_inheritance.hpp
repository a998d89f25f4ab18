#pragma once

#include "planning/planner/plan.hpp"

namespace wabp {

/// Gives each zone of `plan` the override of the zones of `previous` that had its plant. Both plans must have the same
/// default trip delay. Throws InputError if those zones disagree in their settings.
void inherit_overrides(const Plan& previous, Plan& plan);

/// Throws InputError if `plan` lacks the plant of a zone of `previous` that has an override.
void check_override_successors(const Plan& previous, const Plan& plan);

}  // namespace wabp
