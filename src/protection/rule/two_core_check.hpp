#pragma once

#include "common/core/decision.hpp"
#include "protection/rule/differential.hpp"

// The part of a branch's fault rule that is specific to CTs with two cores. No record may be missing.

namespace wabp {

std::size_t count_two_core_ends(ZoneRecords records);

/// Bounds the differential current that a saturated CT or inrush can cause.
CoreRestraint find_core_restraint(ZoneRecords records);

/// Returns whether `predicate` holds for the ends' currents, as a range of pointers, with some choice of their cores.
template <class Predicate>
bool any_core_choice(ZoneRecords records, Predicate predicate) {
  // The limits only bound the work for an invalid configuration.
  const std::size_t end_count = std::min(records.size(), kMaxBranchTerminals);
  for (unsigned other_cores = 0; other_cores < 1U << end_count; ++other_cores) {
    StaticVector<const PhaseCurrents*, kMaxZoneTerminals> currents;
    bool is_distinct = true;
    for (std::size_t index = 0; index < std::min(records.size(), kMaxZoneTerminals); ++index) {
      const TerminalRecord& end = *records[index];
      const bool uses_other_core = index < end_count && (other_cores >> index & 1U) != 0;
      const bool has_other_core = end.cores && end.cores->other_currents;
      is_distinct &= has_other_core || !uses_other_core;
      currents.push_back(uses_other_core && has_other_core ? &*end.cores->other_currents : &end.currents);
    }
    if (is_distinct && predicate(as_span(currents))) {
      return true;
    }
  }
  return false;
}

/// Returns whether the differential operates whichever core of each end is right.
bool operates_with_every_core(const ZoneSettings& settings, ZoneRecords records);
/// Returns whether an end's cores disagree, and the differential operates with some choice of them.
bool operates_with_disagreeing_core(const ZoneSettings& settings, ZoneRecords records);

}  // namespace wabp
