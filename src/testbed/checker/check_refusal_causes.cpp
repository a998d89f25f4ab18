#include <set>

#include "testbed/checker/coverage_index.hpp"
#include "testbed/checker/feasibility.hpp"
#include "testbed/checker/node_health.hpp"
#include "testbed/checker/promise_checks.hpp"
#include "testbed/checker/refusal_index.hpp"

namespace wabp {
namespace {

/// A substation tolerates one lost heartbeat of each master, and a master 55 ms without a frame, of which 17 ms are the
/// idle interval. A stall must take half of the smaller margin, because the testbed measures only a part of it.
constexpr Duration kMinSilencingStall = 19ms;
/// Stalls that are at most this far apart count as one.
constexpr Duration kStallGap = 4ms;

/// Returns how long after a disturbance a terminal may stay picked up: until it has left the filter and the
/// checkpoints.
Duration compute_disturbance_memory(const std::vector<ZoneConfig>& zones) {
  std::size_t checkpoint_count = 0;
  for (const ZoneConfig& zone : zones) {
    checkpoint_count = std::max(checkpoint_count, get_checkpoint_count(zone.settings));
  }
  return kFilterMemory + kCheckpointInterval * static_cast<int>(checkpoint_count + 1);
}

/// Finds refusals of faults that did not occur.
class RefusalCauseCheck {
 public:
  explicit RefusalCauseCheck(const RunAnalysis& analysis)
      : analysis_(analysis),
        coverage_(analysis, collect_final_master_logs(analysis)),
        disturbance_memory_(compute_disturbance_memory(analysis.description.topology.zones)) {
    const GridRecord& grid = analysis.record.grid;
    std::vector<TimeSpan> disturbances;
    for (const GridDisturbance& disturbance : grid.disturbances.value_or(std::vector<GridDisturbance>{})) {
      disturbances.push_back({disturbance.from, disturbance.until + 1ns});
    }
    for (const Demand& demand : analysis.demands) {
      disturbances.push_back({demand.span.from, demand.span.until + 1ns});
      fault_spans_[demand.zone].push_back(disturbances.back());
    }
    disturbances_ = TimeSet(disturbances);
    for (const ZoneConfig& zone : analysis.description.topology.zones) {
      const SubstationSet ends = get_substations(zone.terminals);
      for (const NodeId end : ends) {
        neighbors_[end].insert(ends.begin(), ends.end());
      }
    }
    for (const auto& [window, history] : analysis.windows) {
      if (is_only_reported_by_master(window, history)) {
        for (const ZoneTerminal& member : analysis.get_zone(window.zone).terminals) {
          master_report_starts_[member.substation].insert(window.start);
        }
      }
    }
  }

  void check_refusal(const RefusalEntry& entry, Report& report) const {
    const Window& window = entry.refusal.window;
    const ZoneConfig& zone = analysis_.get_zone(window.zone);
    const AreaConfig& area = analysis_.get_area(zone.area);
    const TimeSpan span = get_cause_span(window);
    if (has_instrument_failure(zone, span)) {
      return;
    }
    const std::string& reporter = analysis_.get_node_name(entry.reporter);
    if (!disturbances_.intersects(span)) {
      add_violation(report, Promise::p4, "{} refused {}, although nothing disturbed the grid", reporter,
                    analysis_.format_window(window));
    } else if (!is_master(area, entry.reporter) && !is_faulted(zone.id, span) && !analysis_.is_revised(entry) &&
               !analysis_.get_timeline(entry.reporter).is_feed_stalled({window.start, span.until}) &&
               could_masters_answer(entry.reporter, area, {window.start, window.start + kMaxRefusalDelay})) {
      if (is_superseded_after_loss(entry, area)) {
        ++report.excused_refusal_count;
      } else {
        add_violation(report, Promise::p4, "{} refused {}, a healthy zone that both masters observed", reporter,
                      analysis_.format_window(window));
      }
    }
  }

  bool is_healthy(const Window& window) const { return !is_faulted(window.zone, get_cause_span(window)); }

  bool is_listed_and_healthy(const RefusalEntry& entry) const {
    return is_healthy(entry.refusal.window) && !coverage_.is_superseded(entry);
  }

 private:
  /// Returns the time in which a disturbance can cause a refusal of `window`.
  TimeSpan get_cause_span(const Window& window) const {
    const ZoneConfig& zone = analysis_.get_zone(window.zone);
    return {window.start - disturbance_memory_ - get_dead_station_delay(zone.id),
            window.start + analysis_.get_area(zone.area).timing.window_length + zone.settings.trip_delay};
  }

  /// Returns 0 for a zone of another kind.
  Duration get_dead_station_delay(ZoneId zone) const {
    const std::vector<DeadStationZone>& stations = analysis_.description.topology.dead_stations;
    const auto station = std::ranges::find(stations, zone, &DeadStationZone::zone);
    return station == stations.end() ? Duration{} : station->delay;
  }

  /// Returns whether a master refused `window`, or decided it without learning that every target accepted.
  bool is_only_reported_by_master(const Window& window, const WindowHistory& history) const {
    const AreaConfig& area = analysis_.get_area(window.zone);
    return std::ranges::any_of(history.refusals, [&](const auto& entry) { return is_master(area, entry.reporter); }) ||
           std::ranges::count(history.outcomes, Outcome::unconfirmed, &OutcomeEntry::outcome) > 0;
  }

  /// Returns whether the history omits `entry`, and between its window's start and the refusal a path from a master to
  /// its reporter dropped or queued a datagram, or the host of either stalled for kMinSilencingStall.
  bool is_superseded_after_loss(const RefusalEntry& entry, const AreaConfig& area) const {
    const Tick start = entry.refusal.window.start;
    const Timestamp end = std::min<Timestamp>(entry.time, start + kMaxRefusalDelay);
    const auto is_disruption = [&](const PathDisruption& path) {
      return is_master(area, path.source) && path.destination == entry.reporter && path.from <= end &&
             path.until >= start;
    };
    const auto is_on_path = [&](NodeId node) { return node == entry.reporter || is_master(area, node); };
    std::vector<TimeSpan> stalls;
    for (const HostRecord& host : analysis_.record.hosts) {
      for (const HostStall& stall : host.stalls) {
        if (stall.at <= end && stall.at + stall.duration >= start && std::ranges::any_of(host.nodes, is_on_path)) {
          stalls.push_back(TimeSpan{stall.at, stall.at + stall.duration}.widen_by(kStallGap / 2, kStallGap / 2));
        }
      }
    }
    const auto is_long = [](const TimeSpan& stall) {
      return stall.until - stall.from >= kMinSilencingStall + kStallGap;
    };
    const TimeSet merged_stalls(stalls);
    return coverage_.is_superseded(entry) &&
           (std::ranges::any_of(merged_stalls.get_spans(), is_long) ||
            std::ranges::any_of(analysis_.record.traffic.path_disruptions, is_disruption));
  }

  bool is_faulted(ZoneId zone, TimeSpan span) const {
    const auto spans = fault_spans_.find(zone);
    return spans != fault_spans_.end() && TimeSet(spans->second).intersects(span);
  }

  /// A substation's clock is an instrument too: its error rotates the phasors, and misdates what they show.
  bool has_instrument_failure(const ZoneConfig& zone, TimeSpan span) const {
    const auto has_failed = [&](NodeId substation) {
      const Duration shift =
          analysis_.get_timeline(substation).get_clock_error({Timestamp{}, analysis_.description.ended_at});
      const auto is_present = [&](const InstrumentFailure& failure) {
        return analysis_.get_substation(failure.terminal) == substation && failure.from <= span.until &&
               failure.until.value_or(kNever) >= span.from - kRecoveryTime;
      };
      return std::ranges::any_of(analysis_.record.grid.instrument_failures, is_present) ||
             !has_sound_clock(analysis_, substation, analysis_.get_area(zone.area),
                              span.widen_by(shift + kRecoveryTime, shift));
    };
    return std::ranges::any_of(
        zone.kind == ZoneKind::dead_station ? zone.breakers : zone.terminals,
        [&](const ZoneTerminal& member) { return std::ranges::any_of(neighbors_.at(member.substation), has_failed); });
  }

  /// Returns whether nothing kept the masters from telling `substation` that its pickup needs no report.
  bool could_masters_answer(NodeId substation, const AreaConfig& area, TimeSpan span) const {
    const TimeSpan wide_span = span.widen_by(kRecoveryTime, 0s);
    const auto starts = master_report_starts_.find(substation);
    const bool has_master_report = starts != master_report_starts_.end() &&
                                   starts->second.lower_bound(wide_span.from) != starts->second.upper_bound(span.until);
    const auto could_answer = [&](NodeId master) {
      return is_sound(analysis_, master, area, span) && has_sound_path(analysis_, substation, master, wide_span) &&
             !may_lose_unsynced_entries(analysis_, master, span) &&
             !(has_master_report && analysis_.get_timeline(master).is_disk_impaired(wide_span));
    };
    const auto is_steady_holder = [&](NodeId master) { return analysis_.held_times.at(master).covers(wide_span); };
    return is_sound(analysis_, substation, area, span) && std::ranges::all_of(area.masters, could_answer) &&
           std::ranges::any_of(area.masters, is_steady_holder);
  }

  const RunAnalysis& analysis_;
  CoverageIndex coverage_;
  Duration disturbance_memory_;
  TimeSet disturbances_;
  std::map<ZoneId, std::vector<TimeSpan>> fault_spans_;
  /// The substations that share a zone with each substation, itself included.
  std::map<NodeId, std::set<NodeId>> neighbors_;
  /// The windows of each substation's zones whose only report is in a master's log.
  std::map<NodeId, std::set<Timestamp>> master_report_starts_;
};

}  // namespace

void check_refusal_causes(const RunAnalysis& analysis, Report& report) {
  if (!analysis.record.grid.disturbances) {
    return;
  }
  const RefusalCauseCheck check(analysis);
  for (const auto& [window, history] : analysis.windows) {
    for (const RefusalEntry& entry : history.refusals) {
      check.check_refusal(entry, report);
    }
    report.healthy_refusal_count += std::ranges::any_of(
        history.refusals, [&](const RefusalEntry& entry) { return check.is_listed_and_healthy(entry); });
    report.healthy_master_refusal_count += std::ranges::any_of(history.refusals, [&](const RefusalEntry& entry) {
      return analysis.is_any_master(entry.reporter) && check.is_healthy(entry.refusal.window);
    });
  }
}

}  // namespace wabp
