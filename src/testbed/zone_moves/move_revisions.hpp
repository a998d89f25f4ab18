#pragma once

#include "common/core/random.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns `plan`, a revision that moves a random tie line or substation to another area or merges the last area into
/// the first, and a revision that undoes this. `plan` has at least two areas.
std::vector<Plan> draw_move_revisions(const Plan& plan, Random& random);

}  // namespace wabp
