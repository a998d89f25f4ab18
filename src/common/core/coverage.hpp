#pragma once

#include <algorithm>

#include "common/core/identifiers.hpp"
#include "common/core/protection_settings.hpp"

namespace wabp {

/// After a longer gap in its measurements, the direction elements of a substation have no reference from before it.
inline constexpr Duration kMaxBridgedGap = 2 * kCheckpointInterval;

/// A drift, or a clock step up to this size, does not matter to the bounds of a gap, and so ends no covered interval.
inline constexpr Duration kMaxBridgedStep = 10ms;

/// Takes the place of a substation in a master's CoverageEntry. Its interval begins with the master's process. The log
/// has both masters' orders of that time or, if the id occurs twice, of the second interval. Releases up to 0.5.0 omit
/// it.
inline constexpr NodeId kMasterServiceId{0xFFFF};

/// Takes the place of a substation in a master's CoverageEntry. The log has every order that the reporter itself
/// received in this interval. A start before the process is the end of the reporter's last entry in the log that the
/// process opened. Releases up to 0.6.0 omit and ignore it.
inline constexpr NodeId kOwnOrdersId{0xFFF0};

/// The reporter and the only substation of a CoverageEntry whose interval is a gap, whatever other entries say: a clock
/// that was ahead has covered it before it began. Releases up to 0.5.0 ignore it.
inline constexpr NodeId kRevokedCoverageId{0xFFFD};

/// Takes the place of a substation in a master's CoverageEntry. No entry of that process covers a substation before the
/// end of this one, because its clock may have been behind. Only release 0.6.0 wrote it.
inline constexpr NodeId kMisdatedCoverageId{0xFFFC};

/// Takes the place of a substation in a CoverageEntry. The reporter's trusted clock stepped forward from the entry's
/// end to this member's start. Releases up to 0.6.0 ignore it.
inline constexpr NodeId kSkippedTimeId{0xFFFB};

/// Two members of every CoverageEntry of a master. Their starts are ClockReading::boot_id, as a count of ticks, and
/// ClockReading::get_boot_time(). Releases up to 0.6.0 omit and ignore them.
inline constexpr NodeId kHostBootId{0xFFFA};
inline constexpr NodeId kHostBootTimeId{0xFFF9};

/// A member of a substation's CoverageEntry whose interval is the first after a restart, with the same start. Releases
/// up to 0.6.0 omit and ignore it.
inline constexpr NodeId kProcessStartId{0xFFF8};

/// A member of a master's CoverageEntry. At its start, the kernel first told the process that its clock was within
/// kGapAccuracy. Releases up to 0.6.0 omit and ignore it.
inline constexpr NodeId kSynchronizedId{0xFFF7};

/// A member of a master's CoverageEntry. In its interval, the reporter also reports a fault that ends within its zone's
/// trip delay and within a bridged gap. Releases up to 0.7.0 omit and ignore it.
inline constexpr NodeId kDelayedFaultsId{0xFFF6};

/// Returns whether the member `id` of a CoverageEntry is a substation, and none of the reserved ids.
constexpr bool is_covered_substation(NodeId id) { return id < NodeId{0xFFF0}; }

/// A smaller clock step moves the end of a gap by less than its accuracy.
inline constexpr Duration kGapAccuracy = 100ms;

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
