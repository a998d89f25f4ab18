#pragma once

#include <optional>

#include "protection/record_summary.hpp"

namespace wabp {

/// Retains that a branch's load has shown an open one-core CT, until that CT reads a current again. Beside an unmetered
/// feeder, a branch fault that only this CT feeds unbalances neither the branch nor the bus.
class OpenCtTracker {
 public:
  /// Takes complete records at intervals, whether or not a terminal is picked up.
  void add_records(Tick tick, const RecordSummary& summary);
  /// Returns whether the latest `records` show a voltage loss at that CT, which no bus sum verifies.
  bool may_hide_fault(ZoneRecords records) const;

 private:
  struct Suspect {
    /// An index into the records.
    std::size_t end_index = 0;
    std::size_t phase = 0;
    Tick first_tick;
    bool is_confirmed = false;
  };

  std::optional<Suspect> suspect_;
};

}  // namespace wabp
