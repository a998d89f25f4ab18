#include <algorithm>

#include "checker/feasibility.hpp"
#include "checker/promise_checks.hpp"
#include "checker/trip_signals.hpp"

namespace wabp {
namespace {

constexpr Duration kMaxMisalignment = 100us;
/// A measurement of the offset remains in use for 0.35 s. Drift then takes three heartbeats, of which two may be lost.
constexpr Duration kDriftDetectionTime = 650ms;
/// An offset that a change of path delay could explain must persist for 1 s instead.
constexpr Duration kOffsetDetectionTime = 1400ms;

/// Returns whether a master's timestamps showed `substation` its clock error for long enough before `time`, or ever
/// since its restart.
bool is_offset_observable(const RunAnalysis& analysis, const AreaConfig& area, NodeId substation, Timestamp time) {
  const NodeTimeline& timeline = analysis.get_timeline(substation);
  const auto has_constant_round_trip = [&](NodeId master) {
    const auto is_constant = [&](NodeId source, NodeId destination) {
      const Timestamp started_at = analysis.description.started_at;
      return analysis.get_worst_conditions(source, destination, {started_at, time}).delay ==
             analysis.get_conditions(source, destination, Timestamp{}).delay;
    };
    return is_constant(master, substation) && is_constant(substation, master);
  };
  const Duration detection_time =
      std::ranges::all_of(area.masters, has_constant_round_trip) ? kDriftDetectionTime : kOffsetDetectionTime;
  const TimeSpan span{std::max(time - detection_time, timeline.get_restart_time(time)), time};
  const Duration offset = std::min(std::chrono::abs(timeline.get_clock_offset(span.from)),
                                   std::chrono::abs(timeline.get_clock_offset(span.until)));
  const auto has_good_clock = [&](NodeId master) {
    return analysis.get_timeline(master).get_clock_error(span) <= area.authority.clock_error_bound;
  };
  const auto reveals_offset = [&](NodeId master) {
    const InjectedConditions inbound = analysis.get_worst_conditions(master, substation, span);
    const InjectedConditions outbound = analysis.get_worst_conditions(substation, master, span);
    return is_usable(inbound) && is_usable(outbound) && !analysis.get_timeline(master).is_down(span) &&
           offset > area.timing.clock_offset_tolerance + area.authority.clock_error_bound +
                        std::chrono::abs(inbound.delay - outbound.delay) / 2;
  };
  return std::ranges::all_of(area.masters, has_good_clock) && std::ranges::any_of(area.masters, reveals_offset);
}

/// A step or an offset that a substation could observe does not count: it must then report bad quality.
bool has_unobservable_misalignment(const RunAnalysis& analysis, const ZoneConfig& zone, Timestamp time) {
  std::vector<Duration> offsets;
  for (const NodeId substation : get_substations(zone.terminals)) {
    const NodeTimeline& timeline = analysis.get_timeline(substation);
    offsets.push_back(timeline.get_clock_offset(time));
    if (std::min(std::chrono::abs(timeline.get_observable_step(time)), std::chrono::abs(offsets.back())) >
            kMaxMisalignment ||
        is_offset_observable(analysis, analysis.get_area(zone.area), substation, time)) {
      return false;
    }
  }
  return std::ranges::max(offsets) - std::ranges::min(offsets) > kMaxMisalignment;
}

std::optional<std::string_view> find_broken_assumption(const RunAnalysis& analysis, const ZoneConfig& zone,
                                                       Timestamp time) {
  const auto is_failed_in_zone = [&](const InstrumentFailure& failure) {
    return TimeSpan{failure.from, failure.until.value_or(kNever)}.contains(time) &&
           std::ranges::count(zone.terminals, failure.terminal, &ZoneTerminal::terminal) > 0;
  };
  if (std::ranges::count_if(analysis.record.grid.instrument_failures, is_failed_in_zone) > 1) {
    return "more than one of its instruments had failed";
  }
  if (has_unobservable_misalignment(analysis, zone, time)) {
    return "its measurements were more than 100 us apart";
  }
  return std::nullopt;
}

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
  if (zone.kind != ZoneKind::breaker_failure || zone.terminals.at(0).terminal != late.signal.breaker) {
    return false;
  }
  const Duration tolerance = 2ms + analysis.get_host_clock_tolerance();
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
  if (const auto assumption = find_broken_assumption(analysis, zone, *window.second.get_first_evidence_tick())) {
    ++report.excused_healthy_trip_count;
    report.notes.push_back(fmt::format("outside the assumptions of P6, as {}: {}", *assumption, detail));
  } else if (std::ranges::any_of(late_signals,
                                 [&](const auto& late) { return is_caused_by(analysis, window.first, late); })) {
    report.invalid_reasons.push_back(detail + "; the testbed had delayed its trip signal");
  } else {
    report.violations.push_back({Promise::p6, detail});
  }
}

void check_breaker_set(const RunAnalysis& analysis, const Window& window, const CommandResult& execution,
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
  const std::vector<LateTripSignal> late_signals = find_late_trip_signals(analysis.record);
  report_late_signals(analysis, late_signals, report);
  for (const IndexedWindow* window : analysis.unmatched_windows) {
    check_healthy_zone(analysis, *window, late_signals, report);
  }
  for (const auto& [window, history] : analysis.windows) {
    for (const CommandResult& execution : history.executions) {
      if (execution.logged) {
        check_breaker_set(analysis, window, execution, report);
      }
    }
  }
}

}  // namespace wabp
