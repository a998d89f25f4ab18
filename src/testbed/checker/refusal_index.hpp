#pragma once

#include "testbed/checker/run_analysis.hpp"

namespace wabp {

/// The documented longest time from a fault until each node that saw it has written its refusal.
inline constexpr Duration kMaxRefusalDelay = 2500ms;

/// Returns whether no node could report `demand`, so that a gap in the history, or the refusal of an interval with
/// which release 0.4.0 stood for one, accounts for it. Otherwise that would hide that a running node ignored the fault.
bool is_unreportable(const RunAnalysis& analysis, const Demand& demand);

/// Finds the refusal that reports a demand.
class RefusalIndex {
 public:
  /// Holds the refusals that `is_selected` accepts; all of them if it is empty.
  explicit RefusalIndex(const RunAnalysis& analysis, const std::function<bool(const RefusalEntry&)>& is_selected = {});

  /// Returns the most informative refusal in the demand's time span, or nullptr: one of its own zone, or else one of
  /// any zone that involves one of `silent_substations`.
  const RefusalEntry* find_refusal(const Demand& demand, const std::vector<NodeId>& silent_substations) const;

 private:
  /// By the true time of their window's start.
  using Refusals = std::multimap<Timestamp, const RefusalEntry*>;

  /// Returns the fault of `zone` that a window from `start` overlaps, or nullptr. Of two, it is the earlier one.
  const Demand* find_demand(ZoneId zone, Timestamp start) const;
  /// Returns whether the `starts` of one window overlap faults that do not overlap each other.
  bool is_ambiguous(ZoneId zone, const std::vector<Timestamp>& starts) const;
  void add_refusal(const RefusalEntry& entry, const std::vector<Timestamp>& starts);
  const RefusalEntry* select_refusal(const Refusals& refusals, const Demand& demand) const;

  const RunAnalysis& analysis_;
  /// In the order of their beginning.
  std::map<ZoneId, std::vector<const Demand*>> zone_demands_;
  std::map<ZoneId, Refusals> zone_refusals_;
  std::map<NodeId, Refusals> substation_refusals_;
};

}  // namespace wabp
