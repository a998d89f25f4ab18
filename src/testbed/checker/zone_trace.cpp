#include "testbed/checker/zone_trace.hpp"

#include <fmt/format.h>
#include <boost/range/join.hpp>

#include "common/core/errors.hpp"
#include "testbed/checker/evidence_times.hpp"

namespace wabp {
namespace {

class ZoneTrace {
 public:
  explicit ZoneTrace(const RunAnalysis& analysis) : analysis_(analysis) {}

  void add_failures_and_leader_terms() {
    for (const InjectedEvent& event : analysis_.record.events) {
      add_line(event.at, "event {}: {} {}{}{}{}", event.event_index, get_name(event.action),
               format_nodes(event.targets), event.peers.empty() ? "" : " with ", format_nodes(event.peers),
               format_end(event.until));
    }
    for (const InstrumentFailure& failure : analysis_.record.grid.instrument_failures) {
      add_line(failure.from, "{} at {}{}", failure.kind, analysis_.get_terminal_name(failure.terminal),
               format_end(failure.until));
    }
    for (const auto& [key, leader_term] : analysis_.leader_terms) {
      const NodeId master = get_epoch_master(analysis_.get_area(key.first), key.second);
      for (const TimeSpan& span : leader_term.held.get_spans()) {
        add_line(span.from, "{} is granted epoch {}{}", analysis_.get_node_name(master), to_underlying(key.second),
                 format_end(span.until));
      }
    }
  }

  void add_demand(const Demand& demand) {
    const InjectedFault& fault = analysis_.record.grid.faults[demand.fault_index];
    add_line(demand.span.from, "{} ({}, {:.1f} ohm, under the pickup for {} ms){}", analysis_.format_demand(demand),
             fault.type, fault.resistance_ohm, to_milliseconds(demand.masked_duration), format_end(demand.span.until));
  }

  void add_window(const Window& window, const WindowHistory& history) {
    const std::string name = analysis_.format_window(window);
    for (const LoggedDecision& decision : history.decisions) {
      add_line(to_true_evidence_time(analysis_, *analysis_.windows.find(window), decision.master,
                                     decision.evidence_tick, decision.evidence_at),
               "{}: {} decides on the tick at {}", name, analysis_.get_node_name(decision.master),
               analysis_.format_time(decision.evidence_tick));
    }
    for (const CommandTraffic* command : history.commands) {
      add_line(command->first_sent_at, "{}: {} sends a {} to {}, {}", name, analysis_.get_node_name(command->master),
               command->is_staged ? "staged decision" : "command", analysis_.get_node_name(command->substation),
               command->first_delivered_at ? "delivered at " + analysis_.format_time(*command->first_delivered_at)
                                           : "never delivered");
    }
    for (const CommandResult& command : boost::join(history.executions, history.rejections)) {
      if (command.result.verdict != Verdict::duplicate) {
        add_line(command.true_time, "{}: verdict of {} is {}, epoch {}", name,
                 analysis_.get_node_name(command.result.substation), get_name(command.result.verdict),
                 to_underlying(command.result.epoch));
      }
    }
    for (const RefusalEntry& entry : history.refusals) {
      add_line(analysis_.get_timeline(entry.reporter).to_true_time(entry.time), "{}: {} refuses, {} [{}]", name,
               analysis_.get_node_name(entry.reporter), get_name(entry.refusal.reason),
               format_nodes(as_span(entry.refusal.substations)));
    }
  }

  std::string format_lines() const {
    std::string text;
    for (const auto& [time, line] : lines_) {
      text += fmt::format("{:>14}  {}\n", analysis_.format_time(time), line);
    }
    return text;
  }

 private:
  template <class... Arguments>
  void add_line(Timestamp time, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    lines_.emplace(time, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  std::string format_end(std::optional<Timestamp> until) const {
    return until ? " until " + analysis_.format_time(*until) : "";
  }

  std::string format_nodes(std::span<const NodeId> nodes) const {
    std::vector<std::string_view> names;
    for (const NodeId node : nodes) {
      names.emplace_back(analysis_.get_node_name(node));
    }
    return fmt::format("{}", fmt::join(names, ", "));
  }

  const RunAnalysis& analysis_;
  std::multimap<Timestamp, std::string> lines_;
};

}  // namespace

std::string format_zone_trace(const RunRecord& record, std::string_view name_part) {
  const RunAnalysis analysis(record);
  const auto is_selected = [&](const ZoneConfig& zone) { return zone.name.find(name_part) != std::string::npos; };
  if (std::ranges::none_of(analysis.description.topology.zones, is_selected)) {
    throw InputError(fmt::format("no zone's name contains \"{}\"", name_part));
  }
  ZoneTrace trace(analysis);
  trace.add_failures_and_leader_terms();
  for (const Demand& demand : analysis.demands) {
    if (is_selected(analysis.get_zone(demand.zone))) {
      trace.add_demand(demand);
    }
  }
  for (const auto& [window, history] : analysis.windows) {
    if (is_selected(analysis.get_zone(window.zone))) {
      trace.add_window(window, history);
    }
  }
  return trace.format_lines();
}

}  // namespace wabp
