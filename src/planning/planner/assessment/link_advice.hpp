#pragma once

#include "planning/planner/assessment/constraint_check.hpp"

namespace wabp {

/// Returns the plan's wide-area links, upgraded and extended so that the same areas, masters and witnesses meet every
/// constraint that links can meet. Existing links keep their indices.
CommunicationGraph propose_links(const Plan& plan);

/// Returns one sentence for each link to add or upgrade, and for each of `violations` that no link can repair.
std::vector<std::string> make_advice(const Plan& plan, const std::vector<ConstraintViolation>& violations);

/// Returns `plan` with other wide-area links.
Plan replace_links(const Plan& plan, CommunicationGraph graph);

}  // namespace wabp
