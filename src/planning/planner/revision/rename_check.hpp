#pragma once

#include "planning/planner/revision/element_matching.hpp"

namespace wabp {

/// Compares `renames` with the connections and data of the elements. Throws InputError if a rename seems to be in
/// `previous` already, or if a bus or switch without one has taken exactly the connections of another.
void check_renames(const Plan& previous, const Plan& plan, const Renames& renames);

}  // namespace wabp
