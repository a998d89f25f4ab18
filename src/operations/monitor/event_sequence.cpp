#include "operations/monitor/event_sequence.hpp"

#include <fmt/format.h>

#include "operations/history/audit_trail.hpp"
#include "operations/history/frame_traces.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/breaker_commands.hpp"
#include "operations/monitor/text_output.hpp"

namespace wabp {
namespace {

/// Longer after a command, an opening has another cause.
constexpr Duration kMaxOpeningTime = 1s;

struct EventRow {
  Timestamp time;
  std::string event;
  std::string node;
  std::string element;
  std::string detail;
  /// The row of the history that the event belongs to, if any.
  const FaultHistory* fault = nullptr;
  std::optional<Duration> since_command;
};

using EventRows = std::vector<EventRow>;

EventRow make_terminal_row(const AreaCatalog& catalog, TerminalId terminal, Timestamp time, std::string event) {
  const std::optional<NodeId> substation = catalog.find_substation(terminal);
  return {time, std::move(event), substation ? catalog.get_node_name(*substation) : "",
          catalog.get_terminal_name(terminal)};
}

/// Relates `row` to the latest command for `breaker`.
void add_preceding_command(const BreakerCommands& commands, TerminalId breaker, EventRow& row) {
  const auto found = commands.find(breaker);
  if (found == commands.end()) {
    return;
  }
  for (const BreakerCommand& command : found->second) {
    if (const Duration elapsed = row.time - command.time;
        elapsed >= 0s && elapsed < row.since_command.value_or(kMaxOpeningTime)) {
      row.fault = command.fault;
      row.since_command = elapsed;
      row.detail = fmt::format("command {}", get_name(command.verdict));
    }
  }
}

void add_pickups(const FaultHistory& fault, EventRows& rows) {
  for (const auto& [terminal, trace] : collect_traces(fault)) {
    // The first frame shows what another fault has left.
    std::set<Direction> seen_directions{trace.begin()->second.direction};
    for (const auto& [tick, sample] : trace) {
      if (is_disturbed(sample.direction) && seen_directions.insert(sample.direction).second) {
        EventRow& row = rows.emplace_back(make_terminal_row(*fault.catalog, terminal, tick, "pickup"));
        row.detail = get_name(sample.direction);
        row.fault = &fault;
      }
    }
  }
}

/// A breaker without a position input has no other record of its opening.
void add_interruptions(const AreaEvent& event, const BreakerCommands& commands, const FaultHistory& fault,
                       EventRows& rows) {
  constexpr double kResidualShare = 0.01;
  constexpr double kMinPeakCurrentA = 50;
  for (const TerminalId terminal : list_zone_terminals(fault)) {
    double peak_a = 0;
    for (const auto& [tick, sample] :
         expand_recordings(event, terminal, {fault.window.start, fault.window.start + kMaxRecordingLength})) {
      const double current_a =
          std::abs(std::ranges::max(sample.currents_a, {}, [](Phasor value) { return std::abs(value); }));
      peak_a = current_a > peak_a ? current_a : peak_a;
      if (peak_a >= kMinPeakCurrentA && current_a < kResidualShare * peak_a) {
        EventRow& row = rows.emplace_back(make_terminal_row(*fault.catalog, terminal, tick, "current_ended"));
        add_preceding_command(commands, terminal, row);
        row.fault = &fault;
        row.detail = fmt::format("peak {:.0f} A", peak_a);
        break;
      }
    }
  }
}

void add_fault_rows(const AreaEvent& event, const BreakerCommands& commands, const FaultHistory& fault,
                    EventRows& rows) {
  const OrderedJson summary = summarize_fault(fault);
  const std::string reason = summary["reason"].is_null() ? "" : ": " + summary["reason"].get<std::string>();
  rows.push_back({.time = fault.window.start,
                  .event = "fault",
                  .element = summary["zone"],
                  .detail = summary["outcome"].get<std::string>() + reason,
                  .fault = &fault});
  add_pickups(fault, rows);
  for (const OrderedJson& step : make_timeline(fault)) {
    rows.push_back({.time = fault.window.start + from_milliseconds(step["offset_ms"]),
                    .event = step["step"],
                    .node = step["node"],
                    .detail = step["detail"],
                    .fault = &fault});
  }
  add_interruptions(event, commands, fault, rows);
}

EventRows collect_rows(const AreaEvent& event) {
  const AreaCatalog& catalog = *event.fault.catalog;
  const BreakerCommands commands = collect_breaker_commands(event);
  EventRows rows;
  for (const FaultHistory& fault : event.faults) {
    if (!fault.has_only_traces()) {
      add_fault_rows(event, commands, fault, rows);
    }
  }
  for (const SwitchingEntry& entry : event.switchings) {
    if (entry.time >= event.range.from) {
      // The area may have gained or lost the terminal between this entry and the fault.
      const AreaCatalog& terminal_catalog =
          event.history.get_catalogs(catalog.get_area().id).find_catalog(entry.time, [&](const AreaCatalog& candidate) {
            return candidate.has_terminal(entry.terminal);
          });
      rows.push_back(make_terminal_row(terminal_catalog, entry.terminal, entry.time,
                                       entry.is_closed ? "breaker_closed" : "breaker_opened"));
      if (std::ranges::count(event.breaker_events,
                             BreakerEventEntry{entry.terminal, entry.time, BreakerEvent::position_unknown}) > 0) {
        // The breaker has moved at an unknown time before this one.
        rows.back().event = "position_restored";
        rows.back().detail = entry.is_closed ? "closed" : "open";
      } else if (!entry.is_closed) {
        add_preceding_command(commands, entry.terminal, rows.back());
      }
    }
  }
  for (const EpochEntry& entry : event.epochs) {
    if (entry.time >= event.range.from && is_master(catalog.get_area(), entry.node)) {
      rows.push_back({entry.time, "authority_taken", catalog.get_node_name(entry.node), "",
                      fmt::format("epoch {}", to_underlying(entry.epoch))});
    }
  }
  for (const OperatorOrder& order : event.orders) {
    const OrderedJson description =
        describe_order(find_order_catalog(event.history, catalog.get_area().id, order, order.issued_at), order);
    rows.push_back({order.issued_at, fmt::format("order_{}", get_name(order.action)), "", description["target"],
                    description["operator"].get<std::string>() + ": " + description["reason"].get<std::string>()});
  }
  std::ranges::stable_sort(rows, {}, &EventRow::time);
  return rows;
}

}  // namespace

std::string format_event_sequence(const AreaEvent& event) {
  const auto round_milliseconds = [](Duration duration) { return std::round(to_milliseconds(duration) * 1000) / 1000; };
  std::string text =
      format_csv_row({"time", "offset_ms", "event", "node", "element", "zone", "id", "since_command_ms", "detail"});
  for (const EventRow& row : collect_rows(event)) {
    const ZoneConfig* zone = row.fault != nullptr ? row.fault->catalog->find_zone(row.fault->window.zone) : nullptr;
    text += format_csv_row({format_time(row.time), round_milliseconds(row.time - event.fault.window.start), row.event,
                            row.node, row.element, zone != nullptr ? zone->name : "",
                            row.fault != nullptr ? format_decision_id(row.fault->window) : "",
                            row.since_command ? OrderedJson(round_milliseconds(*row.since_command)) : OrderedJson(),
                            row.detail});
  }
  return text;
}

}  // namespace wabp
