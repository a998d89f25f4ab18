#pragma once

#include "protection/rule/fault_rule.hpp"

namespace wabp {

/// Returns the latest tick at which the records of `summary` prove that the zone was isolated or had no fault, not even
/// one that another fault masked; `known_tick` if they prove none after it. They are complete and usable, and `result`
/// is their evaluation.
Tick find_fault_free_tick(const ZoneConfig& zone, Tick tick, const RecordSummary& summary, const RuleResult& result,
                          Tick known_tick);

/// Like find_fault_free_tick(), but proves only that the fault that `records` show had not begun. That is possible
/// during an undervoltage too, because a masked fault stays masked until the voltage rises.
Tick find_inception_bound(const ZoneConfig& zone, Tick tick, ZoneRecords records, Tick known_tick);

}  // namespace wabp
