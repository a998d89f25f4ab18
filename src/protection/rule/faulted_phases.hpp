#pragma once

#include "common/core/config.hpp"
#include "common/core/decision.hpp"

namespace wabp {

/// Returns the bit set of the phases in which the complete `evidence` of a trip of `zone` shows fault current. It is 0
/// if the zone's differential does not identify the breakers' poles: for a transformer or a breaker-failure stage.
/// Bits 3 to 5 are the phases with a smaller differential current, which a fault that spreads or an error can cause.
unsigned find_faulted_phases(const ZoneConfig& zone, const Evidence& evidence);

}  // namespace wabp
