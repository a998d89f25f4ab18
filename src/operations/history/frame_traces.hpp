#pragma once

#include "operations/history/merged_history.hpp"

namespace wabp {

using Trace = std::map<Tick, TraceSample>;

/// Returns the union of the frames that the masters logged around `fault`.
std::map<TerminalId, Trace> collect_traces(const FaultHistory& fault);

}  // namespace wabp
