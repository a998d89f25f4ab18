#pragma once

#include "common/wire/dead_station_messages.hpp"
#include "protection/rule/fault_rule.hpp"

namespace wabp {

/// One tick's report of each of get_far_substations(), or nullptr where it is missing.
using DeadStationReports = StaticVector<const DeadStationReport*, kMaxTargetSubstations>;

/// The rule of the dead-station stage; see docs/internals/dead-station.md. Like evaluate_zone(), it is pure, in integer
/// arithmetic and defined for any values. It has a window only if no report's sender hears the station.
RuleResult evaluate_dead_station(const ZoneConfig& zone, const ZoneSettings& settings, Tick tick,
                                 const DeadStationReports& reports);

}  // namespace wabp
