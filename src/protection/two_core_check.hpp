#pragma once

#include "protection/differential.hpp"

// The part of a branch's fault rule that is specific to CTs with two cores. No record may be missing.

namespace wabp {

std::size_t count_two_core_ends(ZoneRecords records);

/// Bounds the differential current that a saturated CT or inrush can cause.
CoreRestraint find_core_restraint(ZoneRecords records);

/// Returns whether the differential operates whichever core of each end is right.
bool operates_with_every_core(const ZoneSettings& settings, ZoneRecords records);

}  // namespace wabp
