#pragma once

#include "core/config.hpp"
#include "protection/record_summary.hpp"

namespace wabp {

/// Returns whether `records` of `tick` are complete, usable, and not between two that have the voltages of a line end.
bool has_reporter_evidence(Tick tick, ZoneRecords records);

/// Returns whether the complete records of `tick` contradict a healthy `zone` by over `level` times the reporting
/// threshold. No error bound, direction or restraint of the fault rule applies; see docs/refusals.md.
bool has_unexplained_differential(const ZoneConfig& zone, Tick tick, ZoneRecords records, double level);

}  // namespace wabp
