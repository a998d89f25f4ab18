#pragma once

#include "core/decision.hpp"
#include "protection/differential.hpp"

namespace wabp {

/// Returns whether a branch's differential current flows at the tick of `evidence`, and also flowed
/// kPersistenceTickCount ticks earlier. No single pulse does both.
bool is_differential_persistent(const Evidence& evidence);

/// Returns whether a branch's differential may be that of a pulse which has ended, or which the substations' interlocks
/// would not stop because another event keeps their own currents changing. No record may be missing.
bool may_be_pulse(ZoneRecords records);

}  // namespace wabp
