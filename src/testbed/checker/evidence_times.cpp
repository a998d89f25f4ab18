#include "testbed/checker/evidence_times.hpp"

#include <algorithm>

namespace wabp {

Timestamp to_true_evidence_time(const RunAnalysis& analysis, const IndexedWindow& window, NodeId master, Tick tick,
                                Timestamp stated_time) {
  // A repeated command may carry records that are newer than the deadline's origin.
  const Tick first_tick = window.second.get_first_evidence_tick().value_or(tick);
  Timestamp measured_at;
  for (const NodeId substation : get_substations(analysis.get_zone(window.first.zone).terminals)) {
    measured_at =
        std::max(measured_at, std::ranges::min(analysis.get_timeline(substation).find_true_times(first_tick)));
  }
  // A clock that was set back shows a time twice, but no master holds a record before it is measured.
  return std::ranges::min(analysis.get_timeline(master).find_true_times(stated_time), {}, [&](Timestamp time) {
    return std::pair(time + analysis.get_host_clock_tolerance(window.first.zone) < measured_at,
                     std::chrono::abs(time - window.second.estimate_true_time(tick)));
  });
}

std::optional<Timestamp> find_stated_evidence_time(const RunAnalysis& analysis, const IndexedWindow& window,
                                                   NodeId master) {
  const Duration command_deadline = analysis.get_area(window.first.zone).timing.command_deadline;
  Timestamp time = kNever;
  const auto add_statement = [&](NodeId author, Tick tick, Timestamp stated_time) {
    if (author == master) {
      time = std::min(time, to_true_evidence_time(analysis, window, master, tick, stated_time));
    }
  };
  for (const CommandTraffic* command : window.second.commands) {
    add_statement(command->master, command->evidence_tick, command->deadline - command_deadline);
  }
  for (const LoggedDecision& decision : window.second.decisions) {
    add_statement(decision.master, decision.evidence_tick, decision.evidence_at);
  }
  for (const CommandResult& execution : window.second.executions) {
    if (const std::optional<LoggedCommand>& command = execution.logged) {
      add_statement(command->master, command->evidence_tick, command->deadline - command_deadline);
    }
  }
  return time == kNever ? std::nullopt : std::optional(time);
}

std::optional<Timestamp> find_evidence_delivery(const RunAnalysis& analysis, const IndexedWindow& window, NodeId master,
                                                Tick tick) {
  Timestamp time;
  for (const NodeId substation : get_substations(analysis.get_zone(window.first.zone).terminals)) {
    // An earlier frame is another measurement, from before a backward clock step.
    const Timestamp earliest =
        analysis.get_timeline(substation).to_true_time(tick, window.second.estimate_true_time(tick)) -
        FrameTrace::kMaxTickLead;
    time = std::max(
        time, analysis.frames.find_delivery(window.first.zone, substation, master, tick, earliest).value_or(kNever));
  }
  // The record has no delivery times of a dead-station stage's reports.
  return time == kNever || time == Timestamp{} ? std::nullopt : std::optional(time);
}

std::optional<Timestamp> find_first_evidence_time(const RunAnalysis& analysis, const IndexedWindow& window) {
  const Tick tick = *window.second.get_first_evidence_tick();
  std::optional<Timestamp> first_time;
  for (const NodeId master : analysis.get_area(window.first.zone).masters) {
    std::optional<Timestamp> time = find_stated_evidence_time(analysis, window, master);
    if (const auto delivery = find_evidence_delivery(analysis, window, master, tick);
        !time && delivery && !analysis.get_timeline(master).is_down({tick, *delivery - 1ns})) {
      time = delivery;
    }
    if (time) {
      first_time = std::min(first_time.value_or(kNever), *time);
    }
  }
  return first_time;
}

}  // namespace wabp
