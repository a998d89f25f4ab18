#pragma once

#include "operations/monitor/area_event.hpp"
#include "platform/adapters/comtrade/comtrade_record.hpp"

namespace wabp {

/// Returns the substations' recordings of the fault's zone and, for a terminal without one, the masters' frames in per
/// unit. The frequency is 0 if there is no recording. Throws InputError if there are no frames either.
ComtradeRecord make_trace_record(const AreaEvent& event);

}  // namespace wabp
