#pragma once

#include "common/core/config.hpp"
#include "common/core/decision.hpp"
#include "protection/rule/differential.hpp"

namespace wabp {

using BreakerSelection = StaticVector<ZoneTerminal, kMaxZoneBreakers>;

/// Returns whether select_breakers() can return fewer than all of the zone's breakers.
inline bool has_selectable_breakers(const ZoneConfig& zone) {
  return zone.ends || zone.far_breakers || zone.busbar_breakers || zone.dead_station;
}

/// Returns ZoneConfig::breakers without those that an open disconnector separates from the fault. `evidence` must trip
/// `zone`. A position thus decides only which breakers of a faulted zone trip, and never whether it is faulted.
BreakerSelection select_breakers(const ZoneConfig& zone, const Evidence& evidence);

/// Returns whether no current leaves the part of a zone that `records` bound, with some choice of their cores.
bool is_part_balanced(const ZoneSettings& settings, ZoneRecords records);

/// Checks the invariants of a decision that is commanded or executed: it names only breakers of `zone`, and `evidence`
/// has a record of each terminal.
void check_decision(const ZoneConfig& zone, const Decision& decision, const Evidence& evidence);

/// Returns whether the substation's breakers in `decision` are connected to the failed breaker of `zone`, whose own
/// substation cannot know that. `records` are those of SubstationConfig::terminals at the tick of `evidence`.
FarConnection find_far_connection(const ZoneConfig& zone, const Decision& decision, const Evidence& evidence,
                                  const SubstationConfig& config, std::span<const TerminalRecord> records);

/// Returns false while a disconnector that reads closed may be open, with a closed breaker on its healthy side, or
/// while one that reads open may be closed, with a closed breaker on a side without infeed. No record may be missing.
bool are_disconnectors_proven(const ZoneSettings& settings, ZoneRecords records);

}  // namespace wabp
