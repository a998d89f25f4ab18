#include "testbed/checker/run_analysis.hpp"

#include <algorithm>

namespace wabp {
namespace {

std::vector<TerminalId> find_necessary_breakers(const PlantHistory& plant, const InjectedFault& fault) {
  if (!plant.has_model()) {
    return fault.necessary_breakers;
  }
  const Timestamp inception = fault.periods.at(0).from;
  std::vector<TerminalId> breakers = plant.find_region(fault.element.value(), inception).breakers;
  std::erase_if(breakers, [&](TerminalId breaker) { return !plant.is_breaker_closed(breaker, inception); });
  return breakers;
}

void add_fault_demands(const RunFacts& facts, const PlantHistory& plant, std::size_t fault_index,
                       std::vector<Demand>& demands) {
  const InjectedFault& fault = facts.record.grid.faults[fault_index];
  for (const FaultPeriod& period : fault.periods) {
    demands.push_back({fault_index,
                       &period == &fault.periods.front() ? DemandKind::fault : DemandKind::reclose,
                       fault.zone,
                       {period.from, period.until.value_or(std::max(period.from, facts.description.ended_at))},
                       find_necessary_breakers(plant, fault),
                       fault.is_detectable && period.is_detectable,
                       period.masked_duration});
  }
}

/// The demand spans the whole fault period: its start depends on a timer in the substation.
Demand make_breaker_failure_demand(const PlantHistory& plant, const Demand& demand, TerminalId stuck_breaker,
                                   const ZoneConfig& zone) {
  std::vector<TerminalId> further_breakers;
  if (plant.has_model()) {
    further_breakers = plant.find_failure_region(stuck_breaker, demand.span.from).breakers;
  } else {
    std::ranges::transform(zone.breakers, std::back_inserter(further_breakers), &ZoneTerminal::terminal);
  }
  std::erase_if(further_breakers,
                [&](TerminalId breaker) { return std::ranges::count(demand.necessary_breakers, breaker) > 0; });
  return {demand.fault_index, DemandKind::breaker_failure, zone.id, demand.span,
          further_breakers,   demand.is_detectable};
}

/// A breaker between two elements has a terminal and a breaker-failure zone for each of them.
TerminalId find_stuck_terminal(const RunFacts& facts, const InjectedFault& fault) {
  const std::vector<ZoneTerminal>& members = facts.get_zone(fault.zone).terminals;
  const auto member = std::ranges::find(members, fault.stuck_breaker,
                                        [&](const ZoneTerminal& other) { return facts.get_breaker(other.terminal); });
  return member != members.end() ? member->terminal : fault.stuck_breaker.value();
}

/// Returns the terminal of a branch whose breaker was open when `fault` began between that breaker and its CT.
std::optional<TerminalId> find_open_end_fault_terminal(const RunFacts& facts, const PlantHistory& plant,
                                                       const InjectedFault& fault) {
  const ZoneConfig& zone = facts.get_zone(fault.zone);
  if (!plant.has_model() || fault.stuck_breaker || !is_branch_kind(zone.kind)) {
    return std::nullopt;
  }
  const Region region = plant.find_region(fault.element.value(), std::nullopt);
  const auto bounds_element = [&](const ZoneTerminal& member) {
    const TerminalId breaker = facts.get_breaker(member.terminal);
    return std::ranges::count(region.breakers, breaker) + std::ranges::count(region.inner_breakers, breaker) > 0;
  };
  const auto member = std::ranges::find_if(zone.terminals, bounds_element);
  const bool is_end_fault = std::ranges::count_if(zone.terminals, bounds_element) == 1 &&
                            !plant.is_breaker_closed(facts.get_breaker(member->terminal), fault.periods.at(0).from);
  return is_end_fault ? std::optional(member->terminal) : std::nullopt;
}

std::vector<Demand> make_demands(const RunFacts& facts, const PlantHistory& plant) {
  std::map<TerminalId, const ZoneConfig*> breaker_failure_zones;
  for (const ZoneConfig& zone : facts.description.topology.zones) {
    if (zone.kind == ZoneKind::breaker_failure) {
      breaker_failure_zones[zone.terminals.at(0).terminal] = &zone;
    }
  }
  std::vector<Demand> demands;
  for (std::size_t fault_index = 0; fault_index < facts.record.grid.faults.size(); ++fault_index) {
    const std::size_t first_index = demands.size();
    add_fault_demands(facts, plant, fault_index, demands);
    const InjectedFault& fault = facts.record.grid.faults[fault_index];
    if (fault.stuck_breaker && breaker_failure_zones.contains(*fault.stuck_breaker)) {
      const ZoneConfig& zone = *breaker_failure_zones.at(find_stuck_terminal(facts, fault));
      for (std::size_t index = first_index; index < first_index + fault.periods.size(); ++index) {
        demands.push_back(make_breaker_failure_demand(plant, demands[index], *fault.stuck_breaker, zone));
      }
    } else if (const auto terminal = find_open_end_fault_terminal(facts, plant, fault);
               terminal && breaker_failure_zones.contains(*terminal)) {
      Demand stage = demands[first_index];
      stage.kind = DemandKind::breaker_failure;
      stage.zone = breaker_failure_zones.at(*terminal)->id;
      demands.push_back(std::move(stage));
    }
  }
  return demands;
}

/// Returns how long after the end of `demand` a measurement may still justify a decision.
Duration get_evidence_lifetime(const Demand& demand, const TimingSettings& timing) {
  // A stuck breaker may carry load current when its timer expires, after other breakers have cleared the fault.
  return demand.kind == DemandKind::breaker_failure
             ? MeasurementSettings{}.breaker_failure_timeout + 2 * timing.window_length
             : kFilterMemory;
}

using DemandGroups = std::map<std::pair<ZoneId, Timestamp>, std::vector<Demand*>>;

/// A fault on a zone that already has a detectable fault needs no decision of its own, so both get the same span.
DemandGroups merge_overlapping_demands(RunAnalysis& analysis) {
  std::multimap<std::pair<ZoneId, Timestamp>, Demand*> sorted_demands;
  for (Demand& demand : analysis.demands) {
    sorted_demands.emplace(std::pair(demand.zone, demand.span.from), &demand);
  }
  DemandGroups groups;
  const Demand* first = nullptr;
  for (const auto& [key, demand] : sorted_demands) {
    if (first == nullptr || first->zone != demand->zone || first->span.until <= demand->span.from ||
        !first->is_detectable) {
      first = demand;
    }
    const TimeSpan span{first->span.from, std::max(first->span.until, demand->span.until)};
    std::vector<Demand*>& group = groups[{demand->zone, span.from}];
    group.push_back(demand);
    for (Demand* member : group) {
      member->span = span;
    }
  }
  return groups;
}

const std::vector<Demand*>* find_demand_group(const RunAnalysis& analysis, const DemandGroups& groups,
                                              const ZoneConfig& zone, Timestamp measured_at) {
  const Duration tolerance = 1ms + analysis.get_host_clock_tolerance(zone.id);
  const auto next = groups.upper_bound({zone.id, measured_at + tolerance});
  if (next == groups.begin()) {
    return nullptr;
  }
  const std::vector<Demand*>& group = std::prev(next)->second;
  const Demand& demand = *group.front();
  const Timestamp end = demand.span.until + get_evidence_lifetime(demand, analysis.get_area(zone.area).timing);
  return demand.zone == zone.id && measured_at <= end + tolerance ? &group : nullptr;
}

/// Returns the demands during which the clock of one of the substations of `zone` showed `tick`, or nullptr. If a
/// clock showed it twice, the instant that is nearer to `estimate` takes precedence.
const std::vector<Demand*>* find_group_of_tick(const RunAnalysis& analysis, const DemandGroups& groups,
                                               const ZoneConfig& zone, Tick tick, Timestamp estimate) {
  for (const NodeId substation : get_substations(zone.terminals)) {
    std::vector<Timestamp> times = analysis.get_timeline(substation).find_true_times(tick);
    std::ranges::stable_sort(times, {}, [&](Timestamp time) { return std::chrono::abs(time - estimate); });
    for (const Timestamp time : times) {
      if (const auto* group = find_demand_group(analysis, groups, zone, time)) {
        return group;
      }
    }
  }
  return nullptr;
}

/// The same, but a breaker between two elements can fail in the zone of either of its terminals. That depends on which
/// side tripped it first, and check_breaker_sets() expects the same breakers of both.
const std::vector<Demand*>* find_group_of_window(const RunAnalysis& analysis, const DemandGroups& groups,
                                                 const ZoneConfig& zone, Tick tick, Timestamp estimate) {
  const std::vector<Demand*>* group = find_group_of_tick(analysis, groups, zone, tick, estimate);
  for (const Demand& demand : analysis.demands) {
    if (group == nullptr && zone.kind == ZoneKind::breaker_failure && demand.kind == DemandKind::breaker_failure &&
        analysis.get_failed_breaker(analysis.get_zone(demand.zone)) == analysis.get_failed_breaker(zone)) {
      group = find_group_of_tick(analysis, groups, analysis.get_zone(demand.zone), tick, estimate);
    }
  }
  return group;
}

void match_windows(RunAnalysis& analysis) {
  const DemandGroups demands_by_start = merge_overlapping_demands(analysis);
  for (const IndexedWindow& window : analysis.windows) {
    const std::optional<Tick> tick = window.second.get_first_evidence_tick();
    // check_dead_stations() judges the windows of that stage.
    if (!tick || analysis.get_zone(window.first.zone).kind == ZoneKind::dead_station) {
      continue;
    }
    const ZoneConfig& zone = analysis.get_zone(window.first.zone);
    const Timestamp estimate = window.second.estimate_true_time(*tick);
    if (const auto* group = find_group_of_window(analysis, demands_by_start, zone, *tick, estimate)) {
      for (Demand* member : *group) {
        member->windows.push_back(&window);
      }
    } else {
      analysis.unmatched_windows.push_back(&window);
    }
  }
}

/// A branch that is decided for an end fault must trip only the open breaker, whose failure stage then trips the
/// others.
void adjust_end_fault_demands(RunAnalysis& analysis) {
  for (Demand& demand : analysis.demands) {
    const InjectedFault& fault = analysis.record.grid.faults[demand.fault_index];
    if (demand.kind != DemandKind::fault || demand.windows.empty()) {
      continue;
    }
    if (const std::optional<TerminalId> terminal = find_open_end_fault_terminal(analysis, analysis.plant, fault)) {
      demand.necessary_breakers = {analysis.get_breaker(*terminal)};
    }
  }
}

}  // namespace

RunAnalysis::RunAnalysis(const RunRecord& run_record)
    : RunFacts(run_record),
      windows(build_window_index(*this)),
      frames(record.traffic),
      leader_terms(build_leader_term_index(record.traffic, description.topology.areas)),
      held_times(compute_held_times(*this, leader_terms)),
      plant(description.topology.plant, record.grid),
      demands(make_demands(*this, plant)) {
  match_windows(*this);
  adjust_end_fault_demands(*this);
}

bool RunAnalysis::is_holder(NodeId master, TimeSpan span) const { return held_times.at(master).intersects(span); }

std::string RunAnalysis::format_execution(const Window& window, const CommandResult& execution) const {
  return fmt::format("{} executed {} at {}", get_node_name(execution.result.substation), format_window(window),
                     format_time(execution.true_time));
}

bool RunAnalysis::is_revised(const RefusalEntry& entry) const {
  const auto is_in_zone = [&](const RemovedTerminal& removed) {
    const ZoneConfig& zone = get_zone(entry.refusal.window.zone);
    return TimeSpan{removed.from, removed.until}.contains(entry.refusal.window.start) &&
           (std::ranges::count(zone.terminals, removed.terminal, &ZoneTerminal::terminal) > 0 ||
            std::ranges::count(zone.breakers, removed.terminal, &ZoneTerminal::terminal) > 0);
  };
  return entry.refusal.reason == RefusalReason::config_mismatch &&
         std::ranges::any_of(record.removed_terminals, is_in_zone);
}

std::string RunAnalysis::format_demand(const Demand& demand) const {
  const InjectedFault& fault = record.grid.faults[demand.fault_index];
  const std::string prefix =
      demand.kind == DemandKind::fault ? "" : fmt::format("the {} stage of ", get_name(demand.kind));
  return fmt::format("{}the fault on {} at {}", prefix, get_zone(fault.zone).name, format_time(demand.span.from));
}

}  // namespace wabp
