#include "checker/evidence_times.hpp"

#include <algorithm>

namespace wabp {

std::optional<Timestamp> find_stated_evidence_time(const RunAnalysis& analysis, const IndexedWindow& window,
                                                   NodeId master) {
  const NodeTimeline& timeline = analysis.get_timeline(master);
  const Duration command_deadline = analysis.get_area(window.first.zone).timing.command_deadline;
  Timestamp time = kNever;
  for (const CommandTraffic* command : window.second.commands) {
    if (command->master == master) {
      time = std::min(time, command->deadline - command_deadline);
    }
  }
  for (const LoggedDecision& decision : window.second.decisions) {
    if (decision.master == master) {
      time = std::min(time, decision.evidence_at);
    }
  }
  for (const CommandResult& execution : window.second.executions) {
    if (execution.logged && execution.logged->master == master) {
      time = std::min(time, execution.logged->deadline - command_deadline);
    }
  }
  if (time == kNever) {
    return std::nullopt;
  }
  return timeline.to_true_time(time, *window.second.get_first_evidence_tick());
}

std::optional<Timestamp> find_evidence_delivery(const RunAnalysis& analysis, ZoneId zone, NodeId master, Tick tick) {
  Timestamp time;
  for (const NodeId substation : get_substations(analysis.get_zone(zone).terminals)) {
    time = std::max(time, analysis.frames.find_delivery(substation, master, tick).value_or(kNever));
  }
  return time == kNever ? std::nullopt : std::optional(time);
}

std::optional<Timestamp> find_first_evidence_time(const RunAnalysis& analysis, const IndexedWindow& window) {
  const Tick tick = *window.second.get_first_evidence_tick();
  std::optional<Timestamp> first_time;
  for (const NodeId master : analysis.get_area(window.first.zone).masters) {
    std::optional<Timestamp> time = find_stated_evidence_time(analysis, window, master);
    if (const auto delivery = find_evidence_delivery(analysis, window.first.zone, master, tick);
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
