#pragma once

#include "common/core/config.hpp"
#include "common/core/decision.hpp"
#include "protection/rule/differential.hpp"

namespace wabp {

using BreakerSelection = StaticVector<ZoneTerminal, kMaxZoneBreakers>;

/// Returns whether select_breakers() can return fewer than all of the zone's breakers.
inline bool has_selectable_breakers(const ZoneConfig& zone) {
  return zone.ends || zone.far_breakers || zone.busbar_breakers;
}

/// Returns ZoneConfig::breakers without those that an open disconnector separates from the fault. `evidence` must trip
/// `zone`. A position thus decides only which breakers of a faulted zone trip, and never whether it is faulted.
BreakerSelection select_breakers(const ZoneConfig& zone, const Evidence& evidence);

/// Returns whether open disconnectors of the substation separate all of its breakers in `decision` from the failed
/// breaker of `zone`, whose own substation cannot know that. `records` are those of SubstationConfig::terminals.
bool are_far_breakers_isolated(const ZoneConfig& zone, const Decision& decision, const SubstationConfig& config,
                               std::span<const TerminalRecord> records);

/// Returns false while a disconnector that reads closed may be open, with a closed breaker on its healthy side, or
/// while neither side of an open one is proven faulted. No record may be missing.
bool are_disconnectors_proven(const ZoneSettings& settings, ZoneRecords records);

}  // namespace wabp
