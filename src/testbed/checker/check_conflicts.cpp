#include <algorithm>

#include "testbed/checker/promise_checks.hpp"

namespace wabp {
namespace {

void check_window_conflicts(const RunAnalysis& analysis, const Window& window, const WindowHistory& history,
                            Report& report) {
  const std::vector<BreakerSet> sets = history.get_received_breaker_sets();
  if (std::adjacent_find(sets.begin(), sets.end(), std::not_equal_to<>()) != sets.end()) {
    add_violation(report, Promise::p2, "breakers received different breaker sets for {}",
                  analysis.format_window(window));
  }
  for (const CommandResult& execution : history.executions) {
    if (history.find_execution(execution.result.substation) != &execution) {
      add_violation(report, Promise::p2, "{} for the second time", analysis.format_execution(window, execution));
    }
  }
}

void check_single_window(const RunAnalysis& analysis, const Demand& demand, Report& report) {
  const Window* first_received = nullptr;
  for (const IndexedWindow* window : demand.windows) {
    if (window->second.executions.empty() && window->second.get_received_breaker_sets().empty()) {
      continue;
    }
    if (first_received != nullptr) {
      add_violation(report, Promise::p2, "breakers received two decisions for {}: {} and {}",
                    analysis.format_demand(demand), analysis.format_window(*first_received),
                    analysis.format_window(window->first));
      return;
    }
    first_received = &window->first;
  }
  if (demand.windows.size() > 1) {
    ++report.unexecuted_wrong_decision_count;
    report.notes.push_back(fmt::format("{} has {} decided windows, of which at most one reached a breaker",
                                       analysis.format_demand(demand), demand.windows.size()));
  }
}

/// Returns the true time at which the window of `refusal` started.
Timestamp find_refused_start(const RunAnalysis& analysis, const RefusalEntry& refusal, Tick start,
                             Timestamp refused_at) {
  const NodeTimeline& timeline = analysis.get_timeline(refusal.reporter);
  // A master refuses each window of a disturbance that spans a forward step, also those that all its clocks skipped.
  const auto has_skipped_start = [&](const ZoneTerminal& member) {
    return analysis.get_timeline(member.substation).find_skipping_step(start).has_value();
  };
  if (const std::optional<Timestamp> stepped_at = timeline.find_skipping_step(start);
      stepped_at && analysis.is_any_master(refusal.reporter) &&
      std::ranges::all_of(analysis.get_zone(refusal.refusal.window.zone).terminals, has_skipped_start)) {
    return *stepped_at;
  }
  return std::ranges::min(timeline.find_true_times(start), {},
                          [&](Timestamp time) { return std::pair(time > refused_at, refused_at - time); });
}

/// Returns the true time of the first final refusal of `demand`, or kNever.
Timestamp find_first_refusal(const RunAnalysis& analysis, const Demand& demand) {
  // A fault's window starts at most one checkpoint interval before its inception. An earlier one concerns another
  // disturbance.
  const TimeSpan start_span{demand.span.from - kCheckpointInterval, demand.span.until};
  Timestamp first_refused_at = kNever;
  const auto end = analysis.windows.upper_bound({demand.zone, 1, Tick::max()});
  for (auto window = analysis.windows.lower_bound({demand.zone, 1, Tick::min()}); window != end; ++window) {
    for (const RefusalEntry& refusal : window->second.refusals) {
      const Timestamp refused_at = analysis.get_timeline(refusal.reporter).to_latest_true_time(refusal.time);
      const Timestamp started_at = find_refused_start(analysis, refusal, window->first.start, refused_at);
      if (can_become_final(refusal.refusal.reason) && refused_at >= demand.span.from &&
          (start_span.contains(started_at) || std::ranges::count(demand.windows, &*window) > 0)) {
        first_refused_at = std::min(first_refused_at, refused_at);
      }
    }
  }
  return first_refused_at;
}

void check_no_trip_after_refusal(const RunAnalysis& analysis, const Demand& demand, Report& report) {
  const Timestamp refused_at = find_first_refusal(analysis, demand);
  for (const IndexedWindow* window : demand.windows) {
    for (const CommandResult& execution : window->second.executions) {
      if (execution.true_time - analysis.get_host_clock_tolerance(demand.zone) > refused_at) {
        add_violation(report, Promise::p2, "{}, after {} had been refused at {}",
                      analysis.format_execution(window->first, execution), analysis.format_demand(demand),
                      analysis.format_time(refused_at));
      }
    }
  }
}

}  // namespace

void check_conflicts(const RunAnalysis& analysis, Report& report) {
  for (const auto& [window, history] : analysis.windows) {
    check_window_conflicts(analysis, window, history, report);
  }
  for (const Demand& demand : analysis.demands) {
    if (demand.kind != DemandKind::breaker_failure) {
      check_single_window(analysis, demand, report);
      check_no_trip_after_refusal(analysis, demand, report);
    }
  }
}

}  // namespace wabp
