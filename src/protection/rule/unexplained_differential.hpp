#pragma once

#include "common/core/config.hpp"
#include "protection/rule/record_summary.hpp"

namespace wabp {

/// Returns whether only the voltages could show a fault of `zone`, and one of the complete `records` omits them.
bool lacks_required_voltages(const ZoneConfig& zone, ZoneRecords records);

/// Returns whether the complete records of `tick` contradict a healthy `zone` by over `level` times the reporting
/// threshold. No error bound, direction or restraint of the fault rule applies; see docs/internals/refusals.md.
bool has_unexplained_differential(const ZoneConfig& zone, Tick tick, ZoneRecords records, double level);

}  // namespace wabp
