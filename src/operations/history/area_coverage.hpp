#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/core/config.hpp"
#include "common/core/log_entry.hpp"
#include "operations/history/misdated_coverage.hpp"
#include "operations/history/own_order_coverage.hpp"
#include "operations/history/tick_set.hpp"

namespace wabp {

/// A time in which the logs may lack faults in the zones of `substations`.
struct CoverageGap {
  TickInterval ticks;
  std::set<NodeId> substations;
};

/// Derives the gaps in one area's history from the intervals that its nodes logged; see docs/internals/refusals.md.
class AreaCoverage {
 public:
  /// Adds the entries of the log of `master`. Its own ones that end at `extended_entry_end`, by default those that end
  /// last, hold until `covered_until`, if that is later. They are all that the coverage of `ticks` depends on.
  void add_entries(std::span<const CoverageEntry> entries, NodeId master, Tick covered_until,
                   Tick extended_entry_end = {}, TickInterval ticks = {Tick::min(), Tick::max()});
  /// Adds the time of `entry` if a substation refused it as its own outage, as releases up to 0.4.0 did.
  void add_outage(const RefusalEntry& entry, const TimingSettings& timing);
  /// Adds evidence that a master of the area ran at `tick`.
  void add_activity(Tick tick) { first_activity_ = std::min(first_activity_, tick); }
  /// Notes that `master` began to hold authority at `tick`.
  void add_term_start(NodeId master, Tick tick) { term_starts_.emplace(master, tick); }

  /// Returns where the history of `substations` starts, or nullopt if nothing is known of it. The nodes of a new area
  /// start one after another, so that is when the last was first covered, unless there is a sign of earlier service.
  std::optional<Tick> find_start(const std::set<NodeId>& substations) const;
  /// Returns the latest result that find_start() can have, which depends on no later coverage.
  Tick get_latest_start() const;
  /// Returns the end of the latest entry that a master wrote; nullopt if there is none.
  std::optional<Tick> find_end() const { return end_; }
  /// Returns the gaps of `substations` inside `range`, newest first. Gaps with about the same start and end are joined.
  std::vector<CoverageGap> find_gaps(const std::set<NodeId>& substations, TickInterval range) const;
  /// Returns the times inside `range` at which no master is known to have run, newest first.
  std::vector<CoverageGap> find_master_outages(TickInterval range) const { return find_gaps({kOwnOrdersId}, range); }
  /// Returns whether the masters received the frames of `substation` throughout `ticks`, and logged every report of
  /// them.
  bool is_covered_by_masters(NodeId substation, TickInterval ticks) const;
  /// The same for `master` alone. `substation` may be kDelayedFaultsId.
  bool is_covered_by(NodeId master, NodeId substation, TickInterval ticks) const;
  /// Returns whether the logs would show a trip that `substation` executed during `ticks`.
  bool has_executions_of(NodeId substation, TickInterval ticks) const;
  bool has_term_start(NodeId master, TickInterval ticks) const {
    return term_starts_.lower_bound({master, ticks.from}) != term_starts_.upper_bound({master, ticks.until});
  }
  /// False for the logs of releases up to 0.6.0, in which has_reports_of() is never true.
  bool has_any_reports_of(NodeId master) const { return own_orders_.has_master(master); }
  /// Returns whether the logs have every decision and refusal that `master` reported for `ticks`.
  bool has_reports_of(NodeId master, TickInterval ticks) const { return own_orders_.is_running(master, ticks); }

 private:
  void add_entry(const CoverageEntry& entry, const MisdatedCoverage& misdated, Tick until);
  TickSet find_covered_ticks(NodeId substation, TickInterval range) const;
  /// Returns whether a clock step has revoked or overwritten the coverage of `substation` at any of `ticks`.
  bool is_invalidated(NodeId substation, TickInterval ticks) const;

  std::map<NodeId, TickSet> covered_ticks_;
  /// The part of `covered_ticks_` that masters have logged, by substation and then by master.
  std::map<NodeId, std::map<NodeId, TickSet>> master_ticks_;
  /// The end of the latest entry that each substation has logged itself.
  std::map<NodeId, Tick> own_entry_ends_;
  std::set<std::pair<NodeId, Tick>> term_starts_;
  std::map<NodeId, TickSet> overwritten_gaps_;
  std::map<NodeId, TickSet> outages_;
  OwnOrderCoverage own_orders_;
  /// The time in which releases up to 0.4.0 wrote the logs.
  TickSet legacy_ticks_;
  /// The earliest start of a master that the logs record.
  Tick service_start_ = Tick::max();
  Tick first_activity_ = Tick::max();
  std::optional<Tick> end_;
};

}  // namespace wabp
