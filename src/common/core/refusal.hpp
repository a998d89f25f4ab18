#pragma once

#include <algorithm>

#include "common/core/decision.hpp"

namespace wabp {

enum class RefusalReason : std::uint8_t {
  missing_frames,
  bad_quality,
  contradictory_evidence,
  before_start,
  no_holder,
  /// The evidence became sufficient only after the fault's window had closed or had been refused.
  window_closed,
  /// The clocks of the branch's ends disagree.
  misaligned,
  /// A clock error that the branch's measurements do not rule out would cause the same currents.
  alignment_unverified,
  /// The zone has other breakers in the configuration of its substation.
  config_mismatch,
  /// Only in status: the branch's differential current has outlasted any fault.
  standing_differential,
  /// No miss: other relays isolated the zone before its trip delay ran out. The history shows it as an outcome.
  cleared_by_main,
  /// The zone's measurements contradict a healthy zone, and the fault rule has neither tripped nor refused it.
  unexplained_differential
};
BOOST_DESCRIBE_ENUM(RefusalReason, missing_frames, bad_quality, contradictory_evidence, before_start, no_holder,
                    window_closed, misaligned, alignment_unverified, config_mismatch, standing_differential,
                    cleared_by_main, unexplained_differential)

/// Returns whether `reason` arises from complete, usable records whose currents do not sum to zero.
constexpr bool has_differential_current(RefusalReason reason) {
  return reason == RefusalReason::contradictory_evidence || reason == RefusalReason::misaligned ||
         reason == RefusalReason::alignment_unverified;
}

/// Returns whether a refusal with `reason` forbids a later trip of its fault.
constexpr bool can_become_final(RefusalReason reason) { return reason != RefusalReason::unexplained_differential; }

/// A window that closed without a decision although the zone may be faulted.
struct Refusal {
  Window window;
  RefusalReason reason = RefusalReason::missing_frames;
  /// The substations whose records were missing or of bad quality.
  SubstationSet substations;

  bool operator==(const Refusal&) const = default;
};

/// Appends `substation` unless `substations` contains it or is full.
inline void add_substation(SubstationSet& substations, NodeId substation) {
  if (substations.size() < SubstationSet::static_capacity &&
      std::find(substations.begin(), substations.end(), substation) == substations.end()) {
    substations.push_back(substation);
  }
}

}  // namespace wabp
