#pragma once

#include "protection/differential.hpp"

namespace wabp {

inline constexpr unsigned kAllPhases = (1U << kPhaseCount) - 1;

/// Returns four times the last step of the end's currents, in current units.
std::int64_t get_transient_bound(const TerminalRecord& end);

/// Returns how far a transient may have taken the end's currents from a straight ramp, in current units.
std::int64_t get_ripple_bound(const TerminalRecord& end);

/// Returns whether a branch's differential current may be the error of one end's CT that the record's error bound does
/// not cover; see docs/fault-rule.md. No record may be missing.
bool may_be_ct_error(ZoneRecords records, unsigned operating_phases);

/// Returns the bit of the phase with a branch's largest differential current if no saturated CT can cause it; else 0.
unsigned find_unsaturated_phases(ZoneRecords records);

}  // namespace wabp
