#pragma once

#include <algorithm>

#include "core/identifiers.hpp"
#include "core/protection_settings.hpp"

namespace wabp {

/// After a longer gap in its measurements, the direction elements of a substation have no reference from before it.
inline constexpr Duration kMaxBridgedGap = 2 * kCheckpointInterval;

/// A drift, or a clock step up to this size, does not matter to the bounds of a gap, and so ends no covered interval.
inline constexpr Duration kMaxBridgedStep = 10ms;

/// Takes the place of a substation in a master's CoverageEntry. Its interval begins with the master's process. The log
/// has every order of that time or, if the id occurs twice, of the second interval. Releases up to 0.5.0 omit it.
inline constexpr NodeId kMasterServiceId{0xFFFF};

/// The reporter and the only substation of a CoverageEntry whose interval is a gap, whatever other entries say: a clock
/// that was ahead has covered it before it began. Releases up to 0.5.0 ignore it.
inline constexpr NodeId kRevokedCoverageId{0xFFFD};

/// Takes the place of a substation in a master's CoverageEntry. No entry of that process covers a substation before the
/// end of this one, because its clock may have been behind. Only release 0.6.0 wrote it.
inline constexpr NodeId kMisdatedCoverageId{0xFFFC};

/// Takes the place of a substation in a CoverageEntry. The reporter's trusted clock stepped forward from the entry's
/// end to this member's start. Releases up to 0.6.0 ignore it.
inline constexpr NodeId kSkippedTimeId{0xFFFB};

/// The ticks from `from` up to, but not including, `until`.
struct TickInterval {
  Tick from;
  Tick until;

  bool is_empty() const { return until <= from; }
  bool operator==(const TickInterval&) const = default;
};

/// Returns the time between two coverage entries of a node that has seen no disturbance for `quiet_duration`.
constexpr Duration get_coverage_entry_interval(Duration quiet_duration) {
  return std::clamp<Duration>(quiet_duration / 8, 1s, 5min);
}

}  // namespace wabp
