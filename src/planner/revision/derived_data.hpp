#pragma once

#include "planner/revision/element_matching.hpp"

namespace wabp {

/// Positions and links that are derived depend on the whole grid, so one new line would change them all. This replaces
/// those of `input` with the ones of `previous`, and derives only what the new substations need.
void keep_derived_data(const Plan& previous, const ElementMatching& matching, GridInput& input);

}  // namespace wabp
