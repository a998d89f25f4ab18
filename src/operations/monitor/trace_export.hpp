#pragma once

#include "operations/history/merged_history.hpp"
#include "platform/adapters/comtrade/comtrade_record.hpp"

namespace wabp {

/// Returns the frames that either master recorded around the fault. Each terminal has the magnitude and angle of its
/// phase currents as analog channels, and its direction and flags as status channels. Throws InputError without frames.
ComtradeRecord make_trace_record(const FaultHistory& fault, double frequency_hz);

}  // namespace wabp
