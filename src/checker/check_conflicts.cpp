#include <algorithm>

#include "checker/promise_checks.hpp"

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
    report.notes.push_back(fmt::format("{} has {} decided windows, of which at most one reached a breaker",
                                       analysis.format_demand(demand), demand.windows.size()));
  }
}

/// A standby that lacks frames cannot know what the holder received, so that refusal does not bind the holder.
bool is_final_for(const RunAnalysis& analysis, const RefusalEntry& entry, NodeId master) {
  const Window& window = entry.refusal.window;
  const TimeSpan span{window.start, std::max<Timestamp>(window.start, entry.time)};
  return entry.reporter != get_peer_master(analysis.get_area(window.zone), master) ||
         entry.refusal.reason != RefusalReason::missing_frames || analysis.is_holder(entry.reporter, span) ||
         !analysis.is_holder(master, {span.until, span.until});
}

/// Returns the true time of the first refusal of `demand` that binds `master`, or kNever.
Timestamp find_first_refusal(const RunAnalysis& analysis, const Demand& demand, NodeId master) {
  Timestamp refused_at = kNever;
  const auto add_refusals = [&](const WindowHistory& history) {
    for (const RefusalEntry& refusal : history.refusals) {
      if (is_final_for(analysis, refusal, master)) {
        refused_at = std::min(refused_at, analysis.get_timeline(refusal.reporter).to_latest_true_time(refusal.time));
      }
    }
  };
  for (const IndexedWindow* window : demand.windows) {
    add_refusals(window->second);
  }
  const auto end = analysis.windows.upper_bound({demand.zone, 1, to_tick(demand.span.until)});
  for (auto window = analysis.windows.lower_bound({demand.zone, 1, to_tick(demand.span.from)}); window != end;
       ++window) {
    add_refusals(window->second);
  }
  return refused_at;
}

void check_no_trip_after_refusal(const RunAnalysis& analysis, const Demand& demand, Report& report) {
  for (const IndexedWindow* window : demand.windows) {
    for (const CommandResult& execution : window->second.executions) {
      const NodeId master = get_epoch_master(analysis.get_area(demand.zone), execution.result.epoch);
      const Timestamp refused_at = find_first_refusal(analysis, demand, master);
      if (execution.true_time - analysis.get_host_clock_tolerance() > refused_at) {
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
