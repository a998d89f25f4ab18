#pragma once

#include "protection/rule/differential.hpp"

namespace wabp {

/// Returns whether the differential of a line or transformer may be the current of an end fault: one between an open
/// breaker and its CT, which is fed from outside the zone. A trip would then open the zone's other breakers, and not
/// end the fault. No record may be missing.
bool may_be_end_fault(const ZoneSettings& settings, ZoneRecords records);

/// Returns whether the idle terminal `far`, which has no position, is separated from the fault of `records`. Either its
/// own breaker is open, or this is an end fault of another breaker, so it needs no trip. No record may be missing.
bool is_separated_from_fault(const ZoneSettings& settings, ZoneRecords records, const TerminalRecord& far);

}  // namespace wabp
