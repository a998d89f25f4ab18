#pragma once

#include "operations/history/area_coverage.hpp"
#include "operations/history/fault_history.hpp"

namespace wabp {

/// Erases each refusal that a substation wrote only because no confirmation reached it, if `coverage` shows that the
/// masters observed it throughout the window. Their logs then hold the report of any fault.
void erase_superseded_refusals(FaultHistory& window, const AreaCoverage& coverage);

}  // namespace wabp
