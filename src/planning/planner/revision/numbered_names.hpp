#pragma once

#include "planning/planner/revision/element_matching.hpp"

namespace wabp {

/// Throws InputError if a substation, bus or branch of `previous` is not in `renames`, has a name that depends on the
/// order of the rows, and differs from the element of that name in `plan`; or if such a name may give a returning
/// circuit the ids of another.
void check_numbered_names(const Plan& previous, const Plan& plan, const Renames& renames);

}  // namespace wabp
