#include "operations/monitor/event_omissions.hpp"

#include <fmt/format.h>

#include "operations/history/text_formats.hpp"
#include "operations/monitor/breaker_commands.hpp"

namespace wabp {
namespace {

/// Returns the latest time at which the chatter that `marker` reports may have suppressed a change.
Timestamp find_chatter_end(const AreaEvent& event, const BreakerEventEntry& marker) {
  const auto next = std::ranges::find_if(event.switchings, [&](const SwitchingEntry& entry) {
    return entry.terminal == marker.terminal && entry.time >= marker.time;
  });
  return std::min(next != event.switchings.end() ? next->time : kNever, marker.time + kChatterInterval);
}

void add_failed_disks(const OrderedJson& status, std::set<std::string>& substations) {
  for (const OrderedJson& link : status.value("substations", OrderedJson::array())) {
    for (const OrderedJson& alarm : link.value("alarms", OrderedJson::array())) {
      if (alarm == get_name(Alarm::disk_failed) || alarm == get_name(Alarm::disk_stalled)) {
        substations.insert(link["name"].get<std::string>());
      }
    }
  }
}

}  // namespace

std::set<std::string> find_unmerged_substations(const AreaEvent& event) {
  std::set<std::string> substations;
  const auto add_substation = [&](const AreaCatalog& catalog, TerminalId terminal) {
    if (const std::optional<NodeId> substation = catalog.find_substation(terminal)) {
      substations.insert(catalog.get_node_name(*substation));
    }
  };
  for (const TerminalId terminal : find_unrecorded_terminals(event)) {
    add_substation(*event.fault.catalog, terminal);
  }
  for (const auto& [breaker, commands] : collect_breaker_commands(event)) {
    for (const BreakerCommand& command : commands) {
      const Tick last_tick = std::min(command.fault->window.start + kRecordingLagTime, event.range.until) - 1ms;
      if (expand_recordings(event, breaker, {last_tick, last_tick + 1ms}).empty()) {
        add_substation(*command.fault->catalog, breaker);
      }
    }
  }
  return substations;
}

std::vector<std::string> describe_omissions(const AreaEvent& event, std::span<const OrderedJson> statuses) {
  std::vector<std::string> warnings;
  if (!event.history.is_complete()) {
    warnings.push_back(fmt::format("the area's history from {} until {} is incomplete, so the report may lack events",
                                   format_time(event.range.from), format_time(event.range.until)));
  }
  std::set<std::string> substations = find_unmerged_substations(event);
  for (const OrderedJson& status : statuses) {
    add_failed_disks(status, substations);
  }
  if (!substations.empty()) {
    warnings.push_back(
        fmt::format("the masters lack log entries of {}, so the report may lack breaker operations there",
                    fmt::join(substations, ", ")));
  }
  std::set<TerminalId> unknown_breakers;
  for (const BreakerEventEntry& entry : event.breaker_events) {
    if (entry.event == BreakerEvent::position_unknown && entry.time >= event.range.from &&
        unknown_breakers.insert(entry.terminal).second) {
      warnings.push_back(
          fmt::format("the position of {} was unknown at {}, so the report may lack the times of its changes",
                      event.fault.catalog->get_terminal_name(entry.terminal), format_time(entry.time)));
    }
    if (entry.event == BreakerEvent::position_chatter && find_chatter_end(event, entry) >= event.range.from) {
      warnings.push_back(fmt::format("the position input of {} chattered from {}, so the report may lack its changes",
                                     event.fault.catalog->get_terminal_name(entry.terminal), format_time(entry.time)));
    }
  }
  return warnings;
}

}  // namespace wabp
