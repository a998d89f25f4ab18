#pragma once

#include "checker/run_analysis.hpp"

namespace wabp {

/// Finds the refusal that reports a demand.
class RefusalIndex {
 public:
  explicit RefusalIndex(const RunAnalysis& analysis);

  /// Returns the most informative refusal in the demand's time span, or nullptr: one of its own zone, or else one of
  /// any zone that involves one of `silent_substations`.
  const RefusalEntry* find_refusal(const Demand& demand, const std::vector<NodeId>& silent_substations) const;

 private:
  /// By the true time of their window's start.
  using Refusals = std::multimap<Timestamp, const RefusalEntry*>;

  const RefusalEntry* select_refusal(const Refusals& refusals, const Demand& demand) const;

  const RunAnalysis& analysis_;
  std::map<ZoneId, Refusals> zone_refusals_;
  std::map<NodeId, Refusals> substation_refusals_;
};

}  // namespace wabp
