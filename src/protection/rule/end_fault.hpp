#pragma once

#include "protection/rule/differential.hpp"

namespace wabp {

/// Returns whether the differential of a line or transformer may be the current of an end fault: one between an open
/// breaker and its CT, which is fed from outside the zone. A trip would then open the zone's other breakers, and not
/// end the fault. No record may be missing.
bool may_be_end_fault(const ZoneSettings& settings, ZoneRecords records);

}  // namespace wabp
