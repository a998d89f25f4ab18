#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/coverage.hpp"
#include "core/log_entry.hpp"

namespace wabp {

/// Returns, for each substation, the breaks in a master's coverage that lie wholly inside an interval of another
/// process of that master. Two processes cover the same ticks only if one had a wrong clock, so such a break is a gap.
std::map<NodeId, std::vector<TickInterval>> find_overwritten_gaps(std::span<const CoverageEntry> entries);

}  // namespace wabp
