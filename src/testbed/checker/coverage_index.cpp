#include "testbed/checker/coverage_index.hpp"

#include "testbed/checker/feasibility.hpp"
#include "testbed/checker/refusal_index.hpp"

namespace wabp {
namespace {

/// A master drops the frames of a clock that is further behind.
constexpr Duration kMaxTickAge = 1s;

bool is_unheard(const NodeTimeline& timeline, TimeSpan span) {
  const auto [least, greatest] =
      std::minmax({timeline.get_clock_offset(span.from), timeline.get_clock_offset(span.until)});
  return timeline.is_down(span) || timeline.is_not_measuring(span) || greatest > FrameTrace::kMaxTickLead ||
         least < -kMaxTickAge;
}

}  // namespace

CoverageIndex::CoverageIndex(const RunAnalysis& analysis, const std::vector<const NodeLog*>& logs)
    : analysis_(analysis) {
  std::map<std::pair<AreaId, NodeId>, std::vector<TimeSpan>> spans;
  decltype(spans) master_spans;
  std::map<std::pair<NodeId, NodeId>, std::vector<TimeSpan>> reporter_spans;
  for (const NodeLog* log : logs) {
    log->for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      if (const auto* coverage = std::get_if<CoverageEntry>(&entry)) {
        for (const auto& [substation, from] : coverage->substations) {
          spans[{coverage->area, substation}].push_back({from, coverage->until});
          if (substation != coverage->reporter) {
            master_spans[{coverage->area, substation}].push_back({from, coverage->until});
            reporter_spans[{coverage->reporter, substation}].push_back({from, coverage->until});
          }
        }
      }
    });
  }
  for (const auto& [key, substation_spans] : spans) {
    covered_times_[key] = TimeSet(substation_spans);
    master_times_[key] = TimeSet(master_spans[key]);
  }
  for (const auto& [key, substation_spans] : reporter_spans) {
    reporter_times_[key] = TimeSet(substation_spans);
  }
}

std::vector<const WindowHistory*> CoverageIndex::list_windows(ZoneId zone, TimeSpan span) const {
  std::vector<const WindowHistory*> windows;
  std::transform(analysis_.windows.lower_bound({zone, 1, to_tick(span.from)}),
                 analysis_.windows.upper_bound({zone, 1, to_tick(span.until)}), std::back_inserter(windows),
                 [](const IndexedWindow& window) { return &window.second; });
  return windows;
}

bool CoverageIndex::is_superseded_by_peer(const RefusalEntry& entry) const {
  const Window& window = entry.refusal.window;
  const ZoneConfig& zone = analysis_.get_zone(window.zone);
  const AreaConfig& area = analysis_.get_area(zone.area);
  if (window.stage != 1 || !is_master(area, entry.reporter)) {
    return false;
  }
  const NodeId peer = get_peer_master(area, entry.reporter);
  const Duration length = area.timing.window_length;
  const Duration delayed_length = length + zone.settings.trip_delay;
  const auto is_covered_by_peer = [&](NodeId member) {
    const auto covered = reporter_times_.find({peer, member});
    return covered != reporter_times_.end() &&
           covered->second.covers({window.start - kMaxBridgedGap, window.start + delayed_length});
  };
  const auto has_peer_refusal = [&](const WindowHistory* history) {
    return std::ranges::any_of(history->refusals, [&](const RefusalEntry& other) {
      return other.reporter == peer && (std::chrono::abs(other.refusal.window.start - window.start) <= length ||
                                        other.refusal.reason == RefusalReason::missing_frames);
    });
  };
  bool has_missed_decision = false;
  for (const WindowHistory* history : list_windows(zone.id, {window.start - 1s, window.start - 1ms})) {
    if (!history->decisions.empty()) {
      has_missed_decision = std::ranges::count(history->decisions, entry.reporter, &LoggedDecision::master) == 0;
    }
  }
  const RefusalReason reason = entry.refusal.reason;
  const bool has_missed_inception = reason == RefusalReason::before_start || reason == RefusalReason::window_closed ||
                                    reason == RefusalReason::unexplained_differential;
  // The coverage of releases up to 0.6.0 lacks kOwnOrdersId, and supersedes no refusal of a master.
  return (reason == RefusalReason::missing_frames || (has_missed_inception && has_missed_decision)) &&
         is_covered_by_peer(kOwnOrdersId) && (delayed_length == length || is_covered_by_peer(kDelayedFaultsId)) &&
         std::ranges::all_of(zone.terminals, is_covered_by_peer, &ZoneTerminal::substation) &&
         std::ranges::none_of(list_windows(zone.id, {window.start - delayed_length, window.start + delayed_length}),
                              has_peer_refusal);
}

bool CoverageIndex::is_superseded(const RefusalEntry& entry) const {
  if (entry.refusal.reason != RefusalReason::no_holder) {
    return is_superseded_by_peer(entry);
  }
  const Window& window = entry.refusal.window;
  const ZoneConfig& zone = analysis_.get_zone(window.zone);
  const auto covered = master_times_.find({zone.area, entry.reporter});
  return covered != master_times_.end() &&
         covered->second.covers({window.start, window.start + zone.settings.trip_delay +
                                                   analysis_.get_area(zone.area).timing.window_length});
}

TimeSet CoverageIndex::find_gaps(AreaId area, NodeId substation) const {
  // Releases up to 0.4.0 recorded no disturbances, and logged refusals instead of coverage.
  if (covered_times_.empty() && !analysis_.record.grid.disturbances) {
    return {};
  }
  std::vector<TimeSpan> gaps{{analysis_.description.started_at, analysis_.description.ended_at}};
  const auto covered = covered_times_.find({area, substation});
  if (covered == covered_times_.end()) {
    return TimeSet(gaps);
  }
  for (const TimeSpan& span : covered->second.get_spans()) {
    gaps.back().until = std::min(gaps.back().until, span.from);
    gaps.push_back({span.until, analysis_.description.ended_at});
  }
  return TimeSet(gaps);
}

std::vector<NodeId> CoverageIndex::find_uncovered_substations(const Demand& demand) const {
  const ZoneConfig& zone = analysis_.get_zone(demand.zone);
  std::vector<NodeId> substations;
  std::ranges::copy_if(get_substations(zone.terminals), std::back_inserter(substations), [&](NodeId substation) {
    const TimeSet gaps = find_gaps(zone.area, substation);
    const NodeTimeline& timeline = analysis_.get_timeline(substation);
    // No tick repeats, so the time that a backward step makes a substation skip belongs after its last tick.
    const Timestamp last_tick = timeline.get_highest_reading(demand.span.from);
    return gaps.intersects(demand.span) ||
           (timeline.is_not_measuring({demand.span.from, demand.span.from}) && gaps.intersects({last_tick, last_tick}));
  });
  return substations;
}

bool CoverageIndex::extends_past(AreaId area, Timestamp time) const {
  return std::ranges::any_of(covered_times_, [&](const auto& item) {
    return item.first.first == area && item.second.intersects({time, kNever});
  });
}

bool CoverageIndex::is_covered(const Demand& demand) const {
  const ZoneConfig& zone = analysis_.get_zone(demand.zone);
  return find_uncovered_substations(demand).empty() &&
         std::ranges::all_of(zone.terminals, [&](const ZoneTerminal& member) {
           const auto covered = covered_times_.find({zone.area, member.substation});
           return covered != covered_times_.end() && covered->second.covers(demand.span);
         });
}

bool may_lie_in_gap(const RunAnalysis& analysis, const Demand& demand, NodeId substation) {
  const TimeSpan onset{demand.span.from, demand.span.from + kFilterMemory};
  const auto are_observers_unheard = [&](TimeSpan span) {
    return are_all_observers(analysis, demand,
                             [&](NodeId node) { return is_unheard(analysis.get_timeline(node), span); });
  };
  const auto has_missed_onset = [&](NodeId master) {
    return analysis.get_timeline(master).is_disrupted({onset.from, onset.from + kMaxRefusalDelay}) ||
           !is_usable(analysis.get_worst_conditions(substation, master, onset));
  };
  return is_unreportable(analysis, demand) || analysis.get_timeline(substation).is_not_measuring(onset) ||
         are_observers_unheard(onset) ||
         (are_observers_unheard(demand.span) &&
          std::ranges::all_of(analysis.get_area(demand.zone).masters, has_missed_onset));
}

std::vector<const NodeLog*> collect_final_master_logs(const RunAnalysis& analysis) {
  std::vector<const NodeLog*> logs;
  for (const NodeLog& log : analysis.record.final_logs) {
    if (analysis.is_any_master(log.node) && !log.is_corrupt) {
      logs.push_back(&log);
    }
  }
  return logs;
}

std::vector<const NodeLog*> collect_all_logs(const RunRecord& record) {
  std::vector<const NodeLog*> logs;
  for (const NodeLog& log : record.final_logs) {
    logs.push_back(&log);
  }
  for (const ArchivedLog& archive : record.archived_logs) {
    logs.push_back(&archive.log);
  }
  return logs;
}

}  // namespace wabp
