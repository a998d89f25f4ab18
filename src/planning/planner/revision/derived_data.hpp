#pragma once

#include "planning/planner/revision/element_matching.hpp"

namespace wabp {

/// A substation that the input does not name is named after its first bus, which depends on the order of the rows. This
/// gives it the name of the substation of `previous` that had one of its buses. Throws InputError if a bus's name has
/// gained or lost its voltage, which also depends on that order.
void keep_derived_names(const GridModel& previous, const Renames& renames, GridModel& grid);

/// Positions and links that are derived depend on the whole grid, so one new line would change them all. This replaces
/// those of `input` with the ones of `previous`, and derives only what the new substations need. It also keeps the
/// main bus of each zone where the layout allows that.
void keep_derived_data(const Plan& previous, const ElementMatching& matching, GridInput& input);

}  // namespace wabp
