#include "testbed/checker/outage_effects.hpp"

#include <algorithm>

#include "testbed/checker/refusal_index.hpp"
#include "testbed/checker/trip_signals.hpp"

namespace wabp {
namespace {

/// An outage is dated by the feed's horizon, which runs ahead of the substation's time.
constexpr Duration kOutageDatingError = 20ms;

/// On one machine a stall of the feed is an overload, which makes the run invalid.
bool has_feed_outage(const RunFacts& facts, NodeId substation, TimeSpan span) {
  return is_on_several_machines(facts) && facts.get_timeline(substation).is_feed_stalled(span);
}

/// Returns whether `master` ran throughout `span`, and heard every substation of the zone during `demand`.
bool owes_report(const RunFacts& facts, NodeId master, const Demand& demand, TimeSpan span) {
  const auto is_heard = [&](const ZoneTerminal& member) {
    return !facts.get_worst_conditions(member.substation, master, demand.span).is_cut &&
           !facts.get_timeline(member.substation).is_down(demand.span);
  };
  return !facts.get_timeline(master).is_disrupted(span) &&
         std::ranges::all_of(facts.get_zone(demand.zone).terminals, is_heard);
}

std::string describe_outage(const RunFacts& facts, const Outage& outage) {
  const std::vector<HostEntry>& hosts = facts.record.failures.hosts;
  return fmt::format(
      "host \"{}\"{} from {} to {}", hosts.at(outage.host_index).name,
      outage.peer_index ? fmt::format(", which did not hear \"{}\",", hosts.at(*outage.peer_index).name) : "",
      outage.from == Timestamp{} ? "the start" : facts.format_time(outage.from),
      outage.until == kNever ? "the end" : facts.format_time(outage.until));
}

}  // namespace

std::string find_unobserved_cause(const RunAnalysis& analysis, const Demand& demand, FaultOutcome outcome) {
  const ZoneConfig& zone = analysis.get_zone(demand.zone);
  const AreaConfig& area = analysis.get_area(zone.area);
  // A missing execution may lie in the lost end of a substation's traffic, and a missing report in that of a log.
  std::vector<NodeId> nodes;
  TimeSpan span = demand.span;
  if (outcome == FaultOutcome::late) {
    std::ranges::copy(get_substations(zone.breakers), std::back_inserter(nodes));
  } else if (outcome == FaultOutcome::unreported) {
    span.until = span.from + kMaxRefusalDelay;
    if (std::ranges::none_of(area.masters,
                             [&](NodeId master) { return owes_report(analysis, master, demand, span); })) {
      nodes.assign(area.masters.begin(), area.masters.end());
      std::ranges::copy(get_substations(zone.terminals), std::back_inserter(nodes));
    }
  }
  const auto node = std::ranges::find_if(nodes, [&](NodeId candidate) {
    return analysis.get_timeline(candidate).get_unobserved_times().intersects(span);
  });
  return node == nodes.end() ? "" : "the record of " + analysis.get_node_name(*node) + " ends before the outcome";
}

bool is_delayed_by_outage(const RunFacts& facts, const TripSignal& signal) {
  return has_feed_outage(facts, facts.get_substation(signal.breaker), {signal.sent_at, signal.received_at});
}

bool is_caused_by_feed_outage(const RunAnalysis& facts, const Window& window) {
  const ZoneConfig& zone = facts.get_zone(window.zone);
  const TimeSpan timer_span{window.start - MeasurementSettings{}.breaker_failure_timeout, window.start};
  if (zone.kind != ZoneKind::breaker_failure || !has_feed_outage(facts, zone.terminals.at(0).substation, timer_span)) {
    return false;
  }
  // After a timely signal the breaker opened, whatever the substation was able to measure. It acts on the first signal
  // that it receives, so a later one says nothing.
  const TripSignal* first_signal = nullptr;
  for (const TripSignal& signal : facts.record.trip_signals) {
    if (signal.breaker == facts.get_failed_breaker(zone) &&
        timer_span.widen_by(kFilterMemory, 0s).contains(signal.sent_at) &&
        (first_signal == nullptr || signal.received_at < first_signal->received_at)) {
      first_signal = &signal;
    }
  }
  const auto is_first = [&](const LateTripSignal& late) {
    return late.signal.breaker == first_signal->breaker && late.signal.received_at == first_signal->received_at;
  };
  // The substation repeats a signal until it is acknowledged, so only an outage at its send can have held it back.
  const auto is_held_back = [&](const CommandResult& execution) {
    return first_signal != nullptr ? std::ranges::any_of(find_late_trip_signals(facts.record), is_first)
                                   : has_feed_outage(facts, zone.terminals[0].substation,
                                                     {execution.true_time, execution.true_time + kOutageDatingError});
  };
  const auto has_started_timer = [&](const IndexedWindow& other) {
    const CommandResult* execution = other.second.find_execution(zone.terminals[0].substation);
    return other.first != window && execution != nullptr &&
           timer_span.widen_by(kFilterMemory, 0s).contains(execution->true_time) &&
           std::ranges::count(facts.get_zone(other.first.zone).breakers, facts.get_failed_breaker(zone),
                              &ZoneTerminal::terminal) > 0 &&
           is_held_back(*execution);
  };
  return std::ranges::any_of(facts.windows, has_started_timer);
}

void report_outages(const RunFacts& facts, Report& report) {
  const std::vector<Outage>& outages = facts.record.failures.outages;
  for_each_enumerator<OutageKind>([&](OutageKind kind) {
    if (const auto first = std::ranges::find(outages, kind, &Outage::kind); first != outages.end()) {
      report.notes.push_back(fmt::format("{} real outage(s) of the kind {} count as injected failures; the first: {}",
                                         std::ranges::count(outages, kind, &Outage::kind), get_name(kind),
                                         describe_outage(facts, *first)));
    }
  });
  if (!report.faults.empty() &&
      std::ranges::count(report.faults, FaultOutcome::unobserved, &FaultReport::outcome) == std::ssize(report.faults)) {
    report.invalid_reasons.emplace_back("the outages of the hosts left no fault to judge");
  }
}

}  // namespace wabp
