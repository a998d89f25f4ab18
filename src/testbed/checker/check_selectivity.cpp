#include <algorithm>

#include "testbed/checker/outage_effects.hpp"
#include "testbed/checker/promise_checks.hpp"
#include "testbed/checker/trip_signals.hpp"

namespace wabp {
namespace {

void report_late_signals(const RunAnalysis& analysis, std::span<const LateTripSignal> late_signals, Report& report) {
  if (late_signals.empty()) {
    return;
  }
  const TripSignal slowest =
      std::ranges::max(late_signals, {}, [](const LateTripSignal& late) { return late.signal.get_delay(); }).signal;
  report.invalid_reasons.push_back(fmt::format(
      "the testbed delayed {} trip signal(s) by up to {:.0f} ms ({} at {}), so their breakers seemed to have failed",
      late_signals.size(), to_milliseconds(slowest.get_delay()), analysis.get_terminal_name(slowest.breaker),
      analysis.format_time(slowest.sent_at)));
}

/// Returns whether `window` is the breaker-failure stage that `late` demanded of a correct substation.
bool is_caused_by(const RunAnalysis& analysis, const Window& window, const LateTripSignal& late) {
  const ZoneConfig& zone = analysis.get_zone(window.zone);
  if (zone.kind != ZoneKind::breaker_failure || analysis.get_failed_breaker(zone) != late.signal.breaker) {
    return false;
  }
  const Duration tolerance = 2ms + analysis.get_host_clock_tolerance(zone.id);
  return late.apparent_failure.widen_by(tolerance, tolerance)
      .contains(analysis.get_timeline(zone.terminals[0].substation).to_true_time(window.start));
}

void check_healthy_zone(const RunAnalysis& analysis, const IndexedWindow& window,
                        std::span<const LateTripSignal> late_signals, Report& report) {
  if (window.second.executions.empty()) {
    ++report.unexecuted_wrong_decision_count;
    report.notes.push_back(fmt::format("a master decided to trip the healthy zone {}; no breaker executed it",
                                       analysis.format_window(window.first)));
    return;
  }
  const ZoneConfig& zone = analysis.get_zone(window.first.zone);
  const std::string detail =
      fmt::format("{}, but {}", analysis.format_execution(window.first, window.second.executions.front()),
                  zone.kind == ZoneKind::breaker_failure ? "that breaker had not failed" : "that element was healthy");
  if (is_caused_by_feed_outage(analysis, window.first)) {
    report.notes.push_back(detail + "; an outage of the testbed had held back its trip signal");
  } else if (std::ranges::any_of(late_signals,
                                 [&](const auto& late) { return is_caused_by(analysis, window.first, late); })) {
    report.invalid_reasons.push_back(detail + "; the testbed had delayed its trip signal");
  } else {
    report.violations.push_back({Promise::p6, detail});
  }
}

void check_zone_membership(const RunAnalysis& analysis, const Window& window, const CommandResult& execution,
                           Report& report) {
  for (const TerminalId breaker : execution.logged->breakers) {
    if (std::ranges::count(analysis.get_zone(window.zone).breakers, breaker, &ZoneTerminal::terminal) == 0) {
      add_violation(report, Promise::p6, "{} with breaker {}, which is not in that zone",
                    analysis.format_execution(window, execution), analysis.get_terminal_name(breaker));
    }
  }
}

}  // namespace

void check_selectivity(const RunAnalysis& analysis, Report& report) {
  std::vector<LateTripSignal> late_signals = find_late_trip_signals(analysis.record);
  std::erase_if(late_signals, [&](const LateTripSignal& late) { return is_delayed_by_outage(analysis, late.signal); });
  report_late_signals(analysis, late_signals, report);
  for (const IndexedWindow* window : analysis.unmatched_windows) {
    check_healthy_zone(analysis, *window, late_signals, report);
  }
  for (const auto& [window, history] : analysis.windows) {
    for (const CommandResult& execution : history.executions) {
      if (execution.logged) {
        check_zone_membership(analysis, window, execution, report);
      }
    }
  }
}

}  // namespace wabp
