#pragma once

#include <span>

#include "operations/history/coverage_members.hpp"

namespace wabp {

/// Returns, for each substation, the breaks in a master's coverage that lie wholly inside an interval of another
/// process of that master. Two processes cover the same ticks only if one had a wrong clock, so such a break is a gap.
NodeGaps find_overwritten_gaps(std::span<const CoverageEntry> entries);

/// A restart of a substation lies inside a master's interval of it only if a clock was wrong. Returns a gap of one tick
/// for each such restart: at the end of that interval if the coverage from the restart passes it, or else at the
/// restart.
NodeGaps find_overwritten_restarts(std::span<const CoverageEntry> entries);

}  // namespace wabp
