#pragma once

#include "testbed/checker/run_analysis.hpp"

namespace wabp {

/// The gaps that the coverage entries of a set of logs leave. It shares no code with the history's queries.
class CoverageIndex {
 public:
  CoverageIndex(const RunAnalysis& analysis, const std::vector<const NodeLog*>& logs);

  /// Returns the gaps of `substation` in the history of `area`, from the start until the end of the run.
  TimeSet find_gaps(AreaId area, NodeId substation) const;
  /// Returns the substations of the demand's zone that have a gap during it.
  std::vector<NodeId> find_uncovered_substations(const Demand& demand) const;
  /// Returns whether an entry of `area` ends after `time`.
  bool extends_past(AreaId area, Timestamp time) const;
  /// Returns whether every substation of the demand's zone is covered throughout it.
  bool is_covered(const Demand& demand) const;
  /// Returns whether the history omits `entry`, a substation's refusal of a window that the masters cover, or a
  /// master's refusal for lack of records that its peer had.
  bool is_superseded(const RefusalEntry& entry) const;

 private:
  bool is_superseded_by_peer(const RefusalEntry& entry) const;
  /// Returns the stage 1 windows of `zone` that start in `span`, including its end.
  std::vector<const WindowHistory*> list_windows(ZoneId zone, TimeSpan span) const;

  const RunAnalysis& analysis_;
  std::map<std::pair<AreaId, NodeId>, TimeSet> covered_times_;
  /// The part of `covered_times_` that masters have logged.
  std::map<std::pair<AreaId, NodeId>, TimeSet> master_times_;
  /// The same by master and substation.
  std::map<std::pair<NodeId, NodeId>, TimeSet> reporter_times_;
};

/// Returns whether no node could report `demand`, so that a gap of `substation` accounts for it.
bool may_lie_in_gap(const RunAnalysis& analysis, const Demand& demand, NodeId substation);

/// Returns the logs that the queries read.
std::vector<const NodeLog*> collect_final_master_logs(const RunAnalysis& analysis);

/// Returns the final and the archived logs of all nodes.
std::vector<const NodeLog*> collect_all_logs(const RunRecord& record);

}  // namespace wabp
