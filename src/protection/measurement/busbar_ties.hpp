#pragma once

#include "protection/measurement/busbar_parts.hpp"

// Checks whether a bay with two closed selectors ties two busbars, whatever its position inputs read.
namespace wabp {

/// Returns whether a current leaves `part` that saturation cannot explain. It must not be that of a tie which has
/// opened since the reference: the phasors then pass from the reference's sum to zero, in the circle of that diameter.
bool has_lasting_sum(const BusbarLayout& layout, const BusbarPart& part, const BusbarEvidence& evidence);

/// Returns whether the present currents show that a tie still joins the parts into which `untied` divides `busbars`.
bool is_tie_conducting(const BusbarLayout& layout, const BusbarEvidence& evidence, const BayConnections& untied,
                       BusbarSet busbars);

/// Returns whether a tie without current may join `selection` to further closed breakers, with at most one bay's inputs
/// wrong.
bool may_have_hidden_tie(const BusbarLayout& layout, const BusbarEvidence& evidence, const BusbarSelection& selection);

/// Returns whether a closed selector that reads open can be what unbalances the reference.
bool may_tie_carry_mismatch(const BusbarLayout& layout, const BusbarEvidence& evidence);

}  // namespace wabp
