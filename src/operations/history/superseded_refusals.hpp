#pragma once

#include "operations/history/area_coverage.hpp"
#include "operations/history/fault_history.hpp"

namespace wabp {

/// Erases each refusal that a substation wrote only because no confirmation reached it, if `coverage` shows that the
/// masters observed it throughout the window. Their logs then hold the report of any fault.
void erase_superseded_refusals(FaultHistory& window, const AreaCoverage& coverage);

/// Returns whether `fault` has only refusals of one master without authority, and `coverage` lacks the peer's reports
/// of that time. The peer may then have tripped the zone.
bool may_lack_peer_decision(const FaultHistory& fault, const AreaCoverage& coverage);

}  // namespace wabp
