#include <algorithm>
#include <set>

#include "common/core/equipment_ports.hpp"
#include "testbed/checker/evidence_times.hpp"
#include "testbed/checker/promise_checks.hpp"

namespace wabp {
namespace {

/// The socket of a paused simulated master holds at least this much of its traffic.
constexpr Duration kSimulatedSocketCapacity = 50ms;

void check_execution_times(const RunAnalysis& analysis, const IndexedWindow& window, Report& report) {
  const ZoneConfig& zone = analysis.get_zone(window.first.zone);
  const Timestamp closed_at =
      window.first.start + zone.settings.trip_delay + analysis.get_area(zone.area).timing.window_length;
  for (const CommandResult& execution : window.second.executions) {
    if (execution.logged && execution.result.time > execution.logged->deadline) {
      add_violation(report, Promise::p4, "{}, past its deadline of {}",
                    analysis.format_execution(window.first, execution),
                    analysis.format_time(execution.logged->deadline));
    } else if (execution.result.time > closed_at) {
      add_violation(report, Promise::p4, "{}, after the window had closed",
                    analysis.format_execution(window.first, execution));
    }
  }
}

/// A delivered frame can still be delayed by the real network between machines, dropped by the full socket of a paused
/// master, or dropped by the rate limit on a flooding substation.
bool is_delivery_binding(const RunAnalysis& analysis, const CommandTraffic& command, TimeSpan span) {
  const auto is_disrupted = [&](NodeId node) { return analysis.get_timeline(node).is_disrupted(span); };
  const Timestamp earlier = span.from - kSimulatedSocketCapacity;
  const bool may_have_overflowed =
      is_disrupted(command.master) && (!analysis.description.is_virtual_time ||
                                       analysis.get_timeline(command.master).is_disrupted({earlier, earlier + 1ms}));
  return analysis.record.hosts.size() <= 1 && !may_have_overflowed &&
         std::ranges::none_of(analysis.get_zone(command.window.zone).terminals, is_disrupted,
                              &ZoneTerminal::substation);
}

/// Counts the demands of `window`. Overlapping demands have the same span, and count once.
std::size_t count_separate_demands(const RunAnalysis& analysis, const IndexedWindow& window) {
  std::set<Timestamp> start_times;
  for (const Demand& demand : analysis.demands) {
    if (demand.zone != window.first.zone) {
      continue;
    }
    // Demand::windows lists a window for only one instant of a repeated tick.
    const TimeSpan span{demand.span.from - 1ms, demand.span.until + kFilterMemory};
    const auto is_in_span = [&](Timestamp time) { return span.contains(time); };
    const auto has_measured_in_span = [&](const ZoneTerminal& member) {
      return std::ranges::any_of(
          analysis.get_timeline(member.substation).find_true_times(*window.second.get_first_evidence_tick()),
          is_in_span);
    };
    if (std::ranges::count(demand.windows, &window) > 0 ||
        std::ranges::any_of(analysis.get_zone(demand.zone).terminals, has_measured_in_span)) {
      start_times.insert(demand.span.from);
    }
  }
  return start_times.size();
}

/// A master must derive each deadline from the delivery of the frames that its decision rests on.
void check_stated_deadlines(const RunAnalysis& analysis, const IndexedWindow& window, Report& report) {
  const Duration command_deadline = analysis.get_area(window.first.zone).timing.command_deadline;
  for (const CommandTraffic* command : window.second.commands) {
    const NodeTimeline& timeline = analysis.get_timeline(command->master);
    const TimeSpan span{command->evidence_tick, command->first_sent_at};
    // Two faults at one tick of the original and of the repeated time share their window, but not their frames.
    const auto is_of_other_fault = [&](const CommandTraffic* other) {
      const auto [earlier, later] = std::minmax(command->first_sent_at, other->first_sent_at);
      return other->master == command->master &&
             timeline.get_clock_offset(earlier) - timeline.get_clock_offset(later) >= kMaxTickRegression &&
             count_separate_demands(analysis, window) > 1;
    };
    if (timeline.is_down(span) || std::ranges::any_of(window.second.commands, is_of_other_fault)) {
      continue;
    }
    Timestamp latest = *find_stated_evidence_time(analysis, window, command->master);
    const auto delivery = find_evidence_delivery(analysis, window, command->master, command->evidence_tick);
    // A master drops a frame that is too far ahead of its own clock, and may then decide on its peer's evidence.
    const auto is_too_far_ahead = [&](const ZoneTerminal& member) {
      return analysis.get_timeline(member.substation).get_clock_offset(span.until) -
                 timeline.get_clock_offset(span.until) >
             FrameTrace::kMaxTickLead;
    };
    if (delivery && std::ranges::none_of(analysis.get_zone(window.first.zone).terminals, is_too_far_ahead) &&
        is_delivery_binding(analysis, *command, span)) {
      latest = std::min(latest, analysis.get_latest_arrival(*delivery));
    }
    const Timestamp stated = to_true_evidence_time(analysis, window, command->master, command->evidence_tick,
                                                   command->deadline - command_deadline);
    const Duration offset_change =
        timeline.has_clock_step(span)
            ? timeline.get_clock_error(span)
            : std::chrono::abs(timeline.get_clock_offset(span.until) - timeline.get_clock_offset(span.from));
    if (stated > latest + offset_change) {
      add_violation(report, Promise::p4,
                    "{} counted the deadline for {} from {}, but held the last required frame by {}",
                    analysis.get_node_name(command->master), analysis.format_window(window.first),
                    analysis.format_time(stated), analysis.format_time(latest));
      return;
    }
  }
}

void check_reported_outcome(const RunAnalysis& analysis, const WindowHistory& history, const OutcomeEntry& outcome,
                            Report& report) {
  const ZoneConfig& zone = analysis.get_zone(outcome.window.zone);
  // An open disconnector keeps some of the zone's breakers out of a decision.
  std::vector<ZoneTerminal> breakers = zone.breakers;
  std::erase_if(breakers, [&](const ZoneTerminal& breaker) {
    return !history.decisions.empty() &&
           !std::ranges::binary_search(history.decisions.front().breakers, breaker.terminal);
  });
  const SubstationSet targets = get_substations(breakers);
  const TimeSpan command_span{outcome.window.start, outcome.window.start + zone.settings.trip_delay +
                                                        analysis.get_area(zone.area).timing.window_length};
  const auto has_executed = [&](NodeId substation) {
    const CommandResult* execution = history.find_execution(substation);
    return execution != nullptr && !is_incomplete_execution(execution->result.verdict);
  };
  if (outcome.outcome == Outcome::late && !analysis.is_any_master(outcome.master) && has_executed(outcome.master)) {
    add_violation(report, Promise::p4, "the log of {} proved {} as late, although that substation executed it",
                  analysis.get_node_name(outcome.master), analysis.format_window(outcome.window));
  } else if (outcome.outcome == Outcome::late && std::ranges::all_of(as_span(targets), has_executed)) {
    add_violation(report, Promise::p4, "{} reported {} as late, although every target executed it",
                  analysis.get_node_name(outcome.master), analysis.format_window(outcome.window));
  }
  for (const NodeId substation : targets) {
    // The necessary breakers show whether such a target was right not to trip.
    if (std::ranges::any_of(history.rejections, [&](const CommandResult& answer) {
          return answer.result.substation == substation && answer.result.verdict == Verdict::isolated;
        })) {
      continue;
    }
    const auto result =
        std::find_if(outcome.results.begin(), outcome.results.end(), [&](const TargetResult& candidate) {
          return candidate.substation == substation && candidate.verdict == Verdict::executed;
        });
    const bool is_correct = result != outcome.results.end()
                                ? std::ranges::count(history.executions, *result, &CommandResult::result) > 0
                                : outcome.outcome != Outcome::on_time || has_executed(substation);
    if (!is_correct && analysis.is_observed(substation, command_span)) {
      add_violation(report, Promise::p4, "{} reported {} as {} with an execution by {} that did not take place",
                    analysis.get_node_name(outcome.master), analysis.format_window(outcome.window),
                    get_name(outcome.outcome), analysis.get_node_name(substation));
    }
  }
}

}  // namespace

void check_deadlines(const RunAnalysis& analysis, Report& report) {
  for (const IndexedWindow& window : analysis.windows) {
    check_execution_times(analysis, window, report);
    check_stated_deadlines(analysis, window, report);
    for (const OutcomeEntry& outcome : window.second.outcomes) {
      check_reported_outcome(analysis, window.second, outcome, report);
    }
  }
  for (const std::string& message : analysis.record.unexpected_exits) {
    report.violations.push_back({Promise::p4, message});
  }
}

}  // namespace wabp
