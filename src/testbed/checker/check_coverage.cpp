#include <boost/range/join.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "testbed/checker/coverage_index.hpp"
#include "testbed/checker/feasibility.hpp"
#include "testbed/checker/node_health.hpp"
#include "testbed/checker/promise_checks.hpp"
#include "testbed/checker/refusal_index.hpp"

namespace wabp {
namespace {

constexpr Duration kSampleInterval = 50ms;
/// A running master dates the start of a substation's outage at least this exactly.
constexpr Duration kOutageTolerance = 100ms;
/// From the end of one window of a lasting pickup until the substation has logged its refusal of the next.
constexpr Duration kMaxSuspectDelay = 400ms;
/// For this long after a master's refusal, a substation leaves the coverage of its pickups to that master.
constexpr Duration kReportedPickupTime = 1s;
/// That master logs such a time within this delay.
constexpr Duration kDelegatedLoggingDelay = 500ms;

/// Returns when a zone of `substation` picked up that a master lacked because of a grid change.
TimeSet find_unshared_pickups(const RunAnalysis& analysis, const AreaConfig& area, NodeId substation) {
  std::vector<TimeSpan> spans;
  const auto add_refusal = [&](const LogEntry& log_entry, ByteSpan /*bytes*/) {
    const auto* entry = std::get_if<RefusalEntry>(&log_entry);
    if (entry == nullptr || entry->reporter != substation || !analysis.is_revised(*entry)) {
      return;
    }
    const Window& window = entry->refusal.window;
    const ZoneConfig& zone = analysis.get_zone(window.zone);
    if (zone.area == area.id) {
      const Timestamp close_at = window.start + zone.settings.trip_delay + area.timing.window_length;
      // A restart loses the refusals of the pickup's later windows.
      const auto killed_at = analysis.get_timeline(substation).find_kill({close_at, close_at + kMaxSuspectDelay});
      spans.push_back({window.start - kOutageTolerance, killed_at.value_or(close_at)});
    }
  };
  if (!analysis.record.removed_terminals.empty()) {
    for (const NodeLog* log : collect_all_logs(analysis.record)) {
      if (log->node == substation) {
        log->for_each_entry(add_refusal);
      }
    }
  }
  return TimeSet(spans);
}

/// Returns the times of `gap` that only a master could cover which crashed before it had logged them. That holds if it
/// had a recent report on `substation`, which ends the substation's own coverage, and the other master has logged that
/// it lacked the substation's frames when the gap began.
TimeSet find_times_of_crashed_master(const RunAnalysis& analysis, const AreaConfig& area, NodeId substation,
                                     TimeSpan gap) {
  std::set<NodeId> masters_without_frames;
  std::map<NodeId, std::vector<TimeSpan>> delegated_spans;
  const auto add_refusal = [&](const LogEntry& log_entry, ByteSpan /*bytes*/) {
    const auto* entry = std::get_if<RefusalEntry>(&log_entry);
    if (entry == nullptr || !is_master(area, entry->reporter)) {
      return;
    }
    const Refusal& refusal = entry->refusal;
    const ZoneConfig& zone = analysis.get_zone(refusal.window.zone);
    if (refusal.reason == RefusalReason::missing_frames &&
        std::ranges::count(as_span(refusal.substations), substation) > 0 &&
        std::chrono::abs(refusal.window.start - gap.from) <= area.timing.window_length) {
      masters_without_frames.insert(entry->reporter);
    }
    if (std::ranges::count(zone.terminals, substation, &ZoneTerminal::substation) > 0) {
      const Duration length = zone.settings.trip_delay + area.timing.window_length;
      delegated_spans[entry->reporter].push_back(
          {refusal.window.start - length, refusal.window.start + 2 * length + kReportedPickupTime});
    }
  };
  for (const NodeLog* log : collect_all_logs(analysis.record)) {
    if (is_master(area, log->node)) {
      log->for_each_entry(add_refusal);
    }
  }
  std::vector<TimeSpan> spans;
  for (const NodeId master : masters_without_frames) {
    const NodeId peer = get_peer_master(area, master);
    const auto killed_at = analysis.get_timeline(peer).find_kill({gap.from, gap.until + kDelegatedLoggingDelay});
    for (const TimeSpan& span : killed_at ? delegated_spans[peer] : std::vector<TimeSpan>{}) {
      if (const TimeSpan unlogged{std::max(span.from, *killed_at - kDelegatedLoggingDelay),
                                  std::min(span.until, *killed_at)};
          unlogged.from < unlogged.until) {
        spans.push_back(unlogged);
      }
    }
  }
  return TimeSet(spans);
}

/// Finds the injected cause of each gap in the history of one area.
class GapCheck {
 public:
  GapCheck(const RunAnalysis& analysis, const AreaConfig& area) : analysis_(analysis), area_(area) {
    fault_starts_.insert(analysis.description.started_at);
    const auto is_member = [&](const ZoneTerminal& terminal) {
      return std::ranges::count(area.substations, terminal.substation) > 0 ||
             std::ranges::count(area.tie_substations, terminal.substation) > 0;
    };
    for (const Demand& demand : analysis.demands) {
      if (demand.is_detectable && std::ranges::any_of(analysis.get_zone(demand.zone).terminals, is_member)) {
        fault_starts_.insert(demand.span.from);
      }
    }
  }

  /// Returns an instant of `gap` that some node could have covered.
  std::optional<Timestamp> find_coverable_time(NodeId substation, TimeSpan gap) const {
    const TimeSet unshared_pickups = find_unshared_pickups(analysis_, area_, substation);
    std::optional<TimeSet> crashed_master_times;
    for (Timestamp time = std::max(gap.from, analysis_.description.started_at); time < gap.until;
         time += kSampleInterval) {
      const TimeSpan logging_span{time, time + get_logging_delay(time)};
      const auto can_master_cover = [&](NodeId master) {
        return !unshared_pickups.intersects({time, time}) && can_log(master, logging_span) &&
               has_sound_path(analysis_, substation, master,
                              TimeSpan{time, time}.widen_by(kRecoveryTime, kRecoveryTime));
      };
      if (has_measured(substation, time) &&
          (std::ranges::any_of(area_.masters, can_master_cover) || must_cover_itself(substation, logging_span))) {
        if (!crashed_master_times) {
          crashed_master_times = find_times_of_crashed_master(analysis_, area_, substation, gap);
        }
        if (!crashed_master_times->intersects({time, time})) {
          return time;
        }
      }
    }
    return std::nullopt;
  }

 private:
  /// Returns the documented longest time from `time` until a node has logged its coverage of it.
  Duration get_logging_delay(Timestamp time) const {
    return kMaxRefusalDelay + (time - *std::prev(fault_starts_.upper_bound(time))) / 7;
  }

  bool has_measured(NodeId substation, Timestamp time) const {
    // A wrong clock moves the gap by its error.
    const Duration shift =
        analysis_.get_timeline(substation).get_clock_error({Timestamp{}, analysis_.description.ended_at});
    const NodeTimeline& timeline = analysis_.get_timeline(substation);
    const TimeSpan span = TimeSpan{time, time}.widen_by(shift, shift + kOutageTolerance);
    const Duration start_time = analysis_.description.is_virtual_time ? kOutageTolerance : kRecoveryTime;
    return !timeline.is_disrupted(span.widen_by(start_time, 0s)) &&
           !timeline.is_feed_stalled(span.widen_by(kOutageTolerance, 0s)) &&
           has_sound_clock(analysis_, substation, area_, span.widen_by(kRecoveryTime, 0s));
  }

  bool can_log(NodeId node, TimeSpan span) const {
    return span.until < analysis_.description.ended_at && is_sound(analysis_, node, area_, span) &&
           !may_lose_unsynced_entries(analysis_, node, span);
  }

  /// A substation that never failed trusts its clock, and leaves no report to masters that are down.
  bool must_cover_itself(NodeId substation, TimeSpan span) const {
    const auto is_down = [&](NodeId master) {
      const TimeSpan window_span{span.from - area_.timing.window_length, span.from};
      return analysis_.get_timeline(master).is_down_throughout(window_span) &&
             analysis_.is_observed(master, window_span);
    };
    return std::ranges::all_of(area_.masters, is_down) &&
           can_log(substation, {analysis_.description.started_at, span.until});
  }

  const RunAnalysis& analysis_;
  const AreaConfig& area_;
  /// Of the faults at the substations of `area_`, which end its quiet time, and of the run.
  std::set<Timestamp> fault_starts_;
};

void check_gap_causes(const RunAnalysis& analysis, Report& report) {
  const CoverageIndex coverage(analysis, collect_all_logs(analysis.record));
  for (const AreaConfig& area : analysis.description.topology.areas) {
    const GapCheck check(analysis, area);
    for (const NodeId substation : boost::join(area.substations, area.tie_substations)) {
      const TimeSet gaps = coverage.find_gaps(area.id, substation);
      for (const TimeSpan& gap : gaps.get_spans()) {
        if (const std::optional<Timestamp> time = check.find_coverable_time(substation, gap)) {
          add_violation(report, Promise::p4,
                        "the history of area {} has a gap for {} from {} to {}, although a node could cover {}",
                        to_underlying(area.id), analysis.get_node_name(substation), analysis.format_time(gap.from),
                        analysis.format_time(gap.until), analysis.format_time(*time));
        }
      }
    }
  }
}

/// The masters' final logs, which the queries read, must not claim to cover a reported fault that they have lost.
void check_covered_faults(const RunAnalysis& analysis, Report& report) {
  const std::vector<const NodeLog*> logs = collect_final_master_logs(analysis);
  boost::unordered_flat_set<std::uint64_t> hashes;
  for (const NodeLog* log : logs) {
    log->for_each_entry([&](const LogEntry& /*entry*/, ByteSpan bytes) { hashes.insert(compute_log_hash(bytes)); });
  }
  const CoverageIndex coverage(analysis, logs);
  const RefusalIndex refusals(
      analysis, [&](const RefusalEntry& entry) { return hashes.contains(compute_log_hash(encode_entry(entry))); });
  const FeasibilityChecker feasibility(analysis);
  const auto is_listed = [](const IndexedWindow* window) {
    return window->second.is_in_final_log[0] || window->second.is_in_final_log[1];
  };
  for (const Demand& demand : analysis.demands) {
    const FaultOutcome outcome = report.faults[demand.fault_index].outcome;
    const bool was_reported =
        !demand.windows.empty() || outcome == FaultOutcome::refused || outcome == FaultOutcome::cleared_by_main;
    if (demand.kind == DemandKind::fault && was_reported && std::ranges::none_of(demand.windows, is_listed) &&
        refusals.find_refusal(demand, feasibility.find_silent_substations(demand)) == nullptr &&
        coverage.is_covered(demand)) {
      add_violation(report, Promise::p4, "the masters' logs lack {}, and show no gap", analysis.format_demand(demand));
    }
  }
}

}  // namespace

void check_coverage(const RunAnalysis& analysis, Report& report) {
  check_gap_causes(analysis, report);
  check_covered_faults(analysis, report);
}

}  // namespace wabp
