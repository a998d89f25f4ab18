#include <algorithm>

#include "testbed/checker/feasibility.hpp"
#include "testbed/checker/promise_checks.hpp"
#include "testbed/checker/trip_signals.hpp"

namespace wabp {
namespace {

/// Largest time between an execution and the sending of its trip signal.
constexpr Duration kTripTransferTime = 100ms;

using Defect = std::optional<std::string>;

/// Returns when the datagrams that led to `execution` may have been sent.
TimeSpan get_cause_span(const CommandResult& execution) {
  return {execution.true_time - kTripTransferTime, execution.true_time};
}

Defect find_epoch_defect(const RunAnalysis& analysis, const AreaConfig& area, const CommandResult& execution) {
  const Epoch epoch = execution.result.epoch;
  if (execution.logged && epoch != execution.logged->current_epoch) {
    return fmt::format("under epoch {}, while its current epoch was {}", to_underlying(epoch),
                       to_underlying(execution.logged->current_epoch));
  }
  if (!analysis.leader_terms.contains({area.id, epoch}) &&
      !analysis.find_unobserved_grant_times(area, get_epoch_master(area, epoch))
           .intersects(get_cause_span(execution))) {
    return fmt::format("under epoch {}, which no majority of witnesses granted, nor the peer", to_underlying(epoch));
  }
  return std::nullopt;
}

Defect find_command_defect(const RunAnalysis& analysis, const IndexedWindow& window, const CommandResult& execution) {
  const NodeId master = get_epoch_master(analysis.get_area(window.first.zone), execution.result.epoch);
  const auto is_cause = [&](const CommandTraffic* command) {
    return command->master == master && command->substation == execution.result.substation &&
           command->epoch == execution.result.epoch &&
           command->first_delivered_at.value_or(kNever) <=
               execution.true_time + analysis.get_ordering_tolerance(window.first.zone);
  };
  if (analysis.is_observed(master, get_cause_span(execution)) &&
      std::ranges::none_of(window.second.commands, is_cause)) {
    return fmt::format("although no command of {} for epoch {} had reached it", analysis.get_node_name(master),
                       to_underlying(execution.result.epoch));
  }
  return std::nullopt;
}

/// Returns whether a grid change had removed `terminal`, and its breaker was open, throughout `span`.
bool is_out_of_grid(const RunRecord& record, TerminalId terminal, TimeSpan span) {
  const auto covers_span = [&](const RemovedTerminal& removed) {
    return removed.terminal == terminal && removed.from <= span.from && span.until <= removed.until;
  };
  return std::ranges::any_of(record.removed_terminals, covers_span) && is_open_throughout(record.grid, terminal, span);
}

Defect find_evidence_defect(const RunAnalysis& analysis, const IndexedWindow& window, const CommandResult& execution) {
  if (!execution.logged) {
    return std::nullopt;
  }
  const LoggedCommand& command = *execution.logged;
  for (const ZoneTerminal& required : analysis.get_zone(window.first.zone).terminals) {
    if (std::ranges::count(command.records, required.terminal, &TerminalRecord::terminal) == 0) {
      const Timestamp evidence_at =
          analysis.get_timeline(execution.result.substation).to_true_time(command.evidence_tick, execution.true_time);
      if (is_out_of_grid(analysis.record, required.terminal, {evidence_at, execution.true_time})) {
        continue;
      }
      return fmt::format("without a record of {}", analysis.get_terminal_name(required.terminal));
    }
    const auto lacks_frame = [&](NodeId master) {
      return analysis.frames.find_delivery(window.first.zone, required.substation, master, command.evidence_tick)
                 .value_or(Timestamp{}) > execution.true_time + analysis.get_ordering_tolerance(window.first.zone);
    };
    const NodeTimeline& source = analysis.get_timeline(required.substation);
    const TimeSpan frame_span = TimeSpan{source.to_true_time(command.evidence_tick), execution.true_time}.widen_by(
        analysis.get_delivery_tolerance() + analysis.get_host_clock_tolerance(window.first.zone), 0s);
    if (std::ranges::all_of(analysis.get_area(window.first.zone).masters, lacks_frame) ||
        (source.is_down_throughout(frame_span) && analysis.is_observed(required.substation, frame_span))) {
      return fmt::format("although no master had the frame of {} for the tick at {}",
                         analysis.get_node_name(required.substation), analysis.format_time(command.evidence_tick));
    }
  }
  for (const CommandResult& other : window.second.executions) {
    if (other.logged && other.logged->evidence_tick == command.evidence_tick &&
        other.logged->records != command.records) {
      return fmt::format("on records that differ from those that {} verified for the same tick",
                         analysis.get_node_name(other.result.substation));
    }
  }
  return std::nullopt;
}

/// Returns when each breaker may have been tripped by a command.
std::map<TerminalId, std::vector<TimeSpan>> find_commanded_trips(const RunAnalysis& analysis) {
  const Duration tolerance = kTripTransferTime + analysis.get_delivery_tolerance();
  std::map<TerminalId, std::vector<TimeSpan>> trips;
  const auto add_trips = [&](NodeId substation, const std::vector<TerminalId>& breakers, Timestamp time) {
    for (const TerminalId breaker : breakers) {
      if (analysis.get_substation(breaker) == substation) {
        trips[breaker].push_back({time - tolerance, time + tolerance});
      }
    }
  };
  for (const auto& [window, history] : analysis.windows) {
    for (const CommandResult& command : history.executions) {
      if (command.logged) {
        add_trips(command.result.substation, command.logged->breakers, command.true_time);
      }
    }
    for (const CommandTraffic* command : history.commands) {
      // A substation that is killed just after a trip may have neither logged nor acknowledged it.
      const NodeId substation = command->substation;
      const std::optional<Timestamp> time = command->first_delivered_at;
      if (time && (history.find_execution(substation) != nullptr || !analysis.is_observed(substation, {*time, *time}) ||
                   analysis.get_timeline(substation).find_kill({*time, *time + tolerance}))) {
        add_trips(substation, command->breakers, *time);
      }
    }
  }
  return trips;
}

/// Returns whether both the command for `breaker` and its substation's log entry may be missing from the record.
bool is_trip_unobserved(const RunAnalysis& analysis, TerminalId breaker, Timestamp sent_at) {
  const NodeId substation = analysis.get_substation(breaker);
  const auto is_master_unobserved = [&](NodeId master) {
    return analysis.get_timeline(master).get_unobserved_times().intersects({sent_at - kTripTransferTime, sent_at});
  };
  const auto may_have_commanded = [&](const ZoneConfig& zone) {
    return std::ranges::count(zone.breakers, breaker, &ZoneTerminal::terminal) > 0 &&
           std::ranges::any_of(analysis.get_area(zone.area).masters, is_master_unobserved);
  };
  return analysis.get_timeline(substation).is_down({sent_at, sent_at + kTripTransferTime}) &&
         std::ranges::any_of(analysis.description.topology.zones, may_have_commanded);
}

void check_breaker_operations(const RunAnalysis& analysis, Report& report) {
  std::map<TerminalId, TimeSet> trips;
  for (const auto& [breaker, spans] : find_commanded_trips(analysis)) {
    trips.emplace(breaker, spans);
  }
  for_each_trip(analysis.record, [&](const BreakerOperation& operation, const TripSignal& signal) {
    if (trips[operation.breaker].intersects({signal.sent_at, signal.sent_at})) {
      return;
    }
    if (is_trip_unobserved(analysis, operation.breaker, signal.sent_at)) {
      report.notes.push_back(fmt::format(
          "the trip of breaker {} at {} was not judged: the records of its master and its substation end before it",
          analysis.get_terminal_name(operation.breaker), analysis.format_time(signal.sent_at)));
    } else {
      add_violation(report, Promise::p1, "breaker {} was tripped at {} without an executed command",
                    analysis.get_terminal_name(operation.breaker), analysis.format_time(signal.sent_at));
    }
  });
}

}  // namespace

void check_executions(const RunAnalysis& analysis, Report& report) {
  for (const IndexedWindow& window : analysis.windows) {
    for (const CommandResult& execution : window.second.executions) {
      for (const Defect& defect :
           {find_epoch_defect(analysis, analysis.get_area(window.first.zone), execution),
            find_command_defect(analysis, window, execution), find_evidence_defect(analysis, window, execution)}) {
        if (defect) {
          add_violation(report, Promise::p1, "{} {}", analysis.format_execution(window.first, execution), *defect);
        }
      }
    }
  }
  check_breaker_operations(analysis, report);
}

}  // namespace wabp
