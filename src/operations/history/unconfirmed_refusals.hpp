#pragma once

#include "operations/history/area_coverage.hpp"
#include "operations/history/fault_history.hpp"

namespace wabp {

/// Returns whether `fault` has only refusals, although a master may have tripped its zone. That requires a master whose
/// reports of that time `coverage` lacks, and whose peer did not hold authority throughout. Unless its log is among
/// the `unread_masters`, it also requires a substation of the zone that `coverage` has not reached since.
bool may_lack_decision(const FaultHistory& fault, const AreaCoverage& coverage, const std::set<NodeId>& unread_masters);

/// Returns whether the coverage that a master has yet to log at `now` may supersede every refusal of `fault`. None is
/// awaited from the `stopped_masters`.
bool may_yet_be_superseded(const FaultHistory& fault, const AreaCoverage& coverage, Tick now,
                           const std::set<NodeId>& stopped_masters);

}  // namespace wabp
