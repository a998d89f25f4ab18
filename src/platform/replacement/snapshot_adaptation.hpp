#pragma once

#include "node/substation/substation_snapshot.hpp"

namespace wabp {

/// Converts the snapshot of a process with other buses or terminals to `layout`, so that the zones that both processes
/// have stay protected. What the predecessor did not measure gets records of bad quality.
void adapt_snapshot(SubstationSnapshot& snapshot, const MeasurementLayout& layout);

}  // namespace wabp
