#pragma once

#include "protection/rule/fault_rule.hpp"

namespace wabp {

/// Finds a branch's differential current that outlasts any fault, as from wrong plant data: a cable's charging
/// current, an undeclared reactor or a tapped load.
class StandingDifferential {
 public:
  /// Takes complete records at intervals, whether or not a terminal is picked up.
  void add_records(const ZoneSettings& settings, Tick tick, const RecordSummary& summary);

  /// Returns whether the standing current leaves no checkpoint fault-free, so that a fault may be refused.
  bool impairs_zone() const { return last_period_.looks_faulted && period_.looks_faulted; }
  /// Returns whether it accounts for the differential current of `records`, of which none may be missing. The load
  /// that has restrained it can end at any time.
  bool explains_mismatch(const ZoneSettings& settings, ZoneRecords records) const;

 private:
  /// What all the records of a period have in common.
  struct Period {
    std::int64_t least_current_milli_pu = 0;
    bool looks_faulted = false;
  };

  Period last_period_;
  Period period_;
  Tick period_start_;
  Tick last_sample_tick_;
};

}  // namespace wabp
