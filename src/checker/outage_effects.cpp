#include "checker/outage_effects.hpp"

#include <algorithm>

#include "checker/refusal_index.hpp"

namespace wabp {
namespace {

/// On one machine a stall of the feed is an overload, which makes the run invalid.
bool has_feed_outage(const RunFacts& facts, NodeId substation, TimeSpan span) {
  return !facts.record.failures.hosts.empty() && facts.get_timeline(substation).is_feed_stalled(span);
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
  if (outcome != FaultOutcome::late && outcome != FaultOutcome::unreported) {
    return "";
  }
  const ZoneConfig& zone = analysis.get_zone(demand.zone);
  const bool is_unreported = outcome == FaultOutcome::unreported;
  const auto describe_if_unobserved = [&](NodeId node, TimeSpan span) {
    return analysis.get_timeline(node).get_unobserved_times().intersects(span)
               ? "the record of " + analysis.get_node_name(node) + " ends before the outcome"
               : "";
  };
  // A missing report may lie in the lost end of a log, and a missing execution in that of a substation's traffic.
  const TimeSpan report_span{demand.span.from, demand.span.from + kMaxRefusalDelay};
  std::vector<std::string> causes;
  for (const ZoneTerminal& breaker : zone.breakers) {
    if (outcome == FaultOutcome::late) {
      causes.push_back(describe_if_unobserved(breaker.substation, demand.span));
    }
  }
  if (is_unreported) {
    for (const NodeId substation : get_substations(zone.terminals)) {
      if (has_feed_outage(analysis, substation, demand.span)) {
        causes.push_back("the testbed gave " + analysis.get_node_name(substation) + " no measurements");
      }
    }
    // While a master's record goes on and it hears the zone, it owes a report of its own.
    const auto may_have_lost_report = [&](NodeId master) {
      return analysis.get_timeline(master).is_disrupted(report_span) ||
             std::ranges::any_of(zone.terminals, [&](const ZoneTerminal& member) {
               return analysis.get_worst_conditions(member.substation, master, demand.span).is_cut ||
                      analysis.get_timeline(member.substation).is_down(demand.span);
             });
    };
    const AreaConfig& area = analysis.get_area(zone.area);
    if (std::ranges::all_of(area.masters, may_have_lost_report)) {
      for (const NodeId node : {area.masters[0], area.masters[1]}) {
        causes.push_back(describe_if_unobserved(node, report_span));
      }
      for (const ZoneTerminal& member : zone.terminals) {
        causes.push_back(describe_if_unobserved(member.substation, report_span));
      }
    }
  }
  std::erase(causes, "");
  return causes.empty() ? "" : causes.front();
}

bool is_delayed_by_outage(const RunFacts& facts, const TripSignal& signal) {
  return has_feed_outage(facts, facts.get_substation(signal.breaker), {signal.sent_at, signal.received_at});
}

bool is_caused_by_feed_outage(const RunFacts& facts, const Window& window) {
  const ZoneConfig& zone = facts.get_zone(window.zone);
  return zone.kind == ZoneKind::breaker_failure &&
         has_feed_outage(facts, zone.terminals.at(0).substation,
                         {window.start - MeasurementSettings{}.breaker_failure_timeout, window.start});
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
