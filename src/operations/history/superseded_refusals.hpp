#pragma once

#include "operations/history/area_coverage.hpp"
#include "operations/history/fault_history.hpp"

namespace wabp {

/// Erases each refusal that a substation wrote only because no confirmation reached it, if `coverage` shows that the
/// masters observed it throughout the window. Their logs then hold the report of any fault.
void erase_superseded_refusals(FaultHistory& window, const AreaCoverage& coverage);

/// Returns whether `fault` has only refusals of substations or of a master without authority, and `coverage` lacks the
/// reports of `peer`, the master whose log is unreadable, for that time. `peer` may then have tripped the zone.
bool may_lack_peer_decision(const FaultHistory& fault, const AreaCoverage& coverage, NodeId peer);

}  // namespace wabp
