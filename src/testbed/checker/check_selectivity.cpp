#include <algorithm>
#include <set>

#include "testbed/checker/outage_effects.hpp"
#include "testbed/checker/promise_checks.hpp"
#include "testbed/checker/trip_signals.hpp"

namespace wabp {
namespace {

/// A tick, and a clock that drifts by 5,000 ppm.
constexpr Duration kTimerTolerance = 2ms;
/// Exceeds the time from any trip to its breaker-failure stage.
constexpr Duration kMaxTimerAge = 1s;

void report_late_signals(const RunAnalysis& analysis, std::span<const LateTripSignal> late_signals, Report& report) {
  if (late_signals.empty()) {
    return;
  }
  const TripSignal slowest =
      std::ranges::max(late_signals, {}, [](const LateTripSignal& late) { return late.signal.get_delay(); }).signal;
  select_delay_findings(analysis, report)
      .push_back(fmt::format("the testbed delayed {} trip signal(s) by up to {:.0f} ms ({} at {}), so their breakers "
                             "seemed to have failed",
                             late_signals.size(), to_milliseconds(slowest.get_delay()),
                             analysis.get_terminal_name(slowest.breaker), analysis.format_time(slowest.sent_at)));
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
    select_delay_findings(analysis, report).push_back(detail + "; the testbed had delayed its trip signal");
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

/// A breaker has not failed until a whole timeout after its first trip for the fault, by wabp or by a local relay.
void check_failure_timeouts(const RunAnalysis& analysis, Report& report) {
  std::set<std::pair<TerminalId, Timestamp>> trips;
  for_each_trip(analysis.record, [&](const BreakerOperation& operation, const TripSignal& signal) {
    trips.emplace(operation.breaker, signal.sent_at);
  });
  for (const BreakerOperation& operation : analysis.record.grid.breaker_operations) {
    trips.emplace(operation.breaker, operation.tripped_at);
  }
  for (const Demand& demand : analysis.demands) {
    for (const IndexedWindow* window :
         demand.kind == DemandKind::breaker_failure ? demand.windows : std::vector<const IndexedWindow*>{}) {
      const TerminalId breaker = analysis.get_failed_breaker(analysis.get_zone(demand.zone));
      const Duration timeout =
          MeasurementSettings{}.breaker_failure_timeout - kTimerTolerance - analysis.get_delivery_tolerance();
      for (const CommandResult& execution : window->second.executions) {
        const auto trip = trips.lower_bound({breaker, execution.true_time - kMaxTimerAge});
        if (execution.result.verdict == Verdict::executed &&
            (trip == trips.end() || *trip > std::pair(breaker, execution.true_time - timeout))) {
          add_violation(report, Promise::p6, "{}, less than a breaker-failure timeout after that breaker's trip",
                        analysis.format_execution(window->first, execution));
        }
      }
    }
  }
}

/// The grid simulator runs ahead, so it knows of a lockout only this long after its trip.
constexpr Duration kLockoutLead = 50ms;

/// A recloser that obeys lockouts closes no breaker that wabp has tripped.
void check_lockouts(const RunAnalysis& analysis, Report& report) {
  for (const InjectedFault& fault : analysis.record.grid.faults) {
    for (const BreakerOperation& operation : fault.automatic_reclose_at
                                                 ? std::span(analysis.record.grid.breaker_operations)
                                                 : std::span<const BreakerOperation>()) {
      const TimeSpan span{fault.periods.front().from, *fault.automatic_reclose_at - kLockoutLead};
      // The recloser of the breaker's other line may have closed it before, whatever its lockout.
      const bool was_closed_before =
          operation.breaker != fault.stuck_breaker &&
          analysis.plant.is_breaker_closed(operation.breaker, *fault.automatic_reclose_at - 1ms);
      if (operation.origin == TripOrigin::wabp && span.contains(operation.tripped_at) && !was_closed_before &&
          std::ranges::count(fault.necessary_breakers, operation.breaker) >
              std::ranges::count(fault.locked_out_breakers, operation.breaker) &&
          !analysis.get_timeline(analysis.get_substation(operation.breaker)).is_down(span)) {
        add_violation(report, Promise::p4, "breaker {} was tripped at {}, and reclosed without a lockout",
                      analysis.get_terminal_name(operation.breaker), analysis.format_time(operation.tripped_at));
      }
    }
  }
}

}  // namespace

void check_selectivity(const RunAnalysis& analysis, Report& report) {
  std::vector<LateTripSignal> late_signals = find_late_trip_signals(analysis.record);
  std::erase_if(late_signals, [&](const LateTripSignal& late) { return is_delayed_by_outage(analysis, late.signal); });
  report_late_signals(analysis, late_signals, report);
  check_failure_timeouts(analysis, report);
  check_lockouts(analysis, report);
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
