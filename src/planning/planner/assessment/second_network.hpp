#pragma once

#include "planning/planner/assessment/assessment.hpp"

namespace wabp {

/// Checks the two routes between each master and each of its peers, if both are on the second network.
/// `is_on_second_network` is indexed by NodeId. Adds to the violations, the warnings and the routes of `assessment`.
void assess_second_network(const Plan& plan, const std::vector<bool>& is_on_second_network, PlanAssessment& assessment);

}  // namespace wabp
