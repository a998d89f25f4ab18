#pragma once

#include "protection/differential.hpp"

// The part of a branch's fault rule that is specific to CTs with two cores. No record may be missing.

namespace wabp {

std::size_t count_two_core_ends(ZoneRecords records);

/// Blocks the phases whose differential current may be a saturated CT's error or inrush.
/// Bit i of `other_cores` selects CoreEvidence::other_currents of end i.
CoreRestraint find_core_restraint(ZoneRecords records, unsigned other_cores);

/// Returns whether the differential operates whichever core of each end is right.
bool operates_with_every_core(const ZoneSettings& settings, ZoneRecords records);

}  // namespace wabp
