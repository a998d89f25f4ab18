#include "testbed/checker/feasibility.hpp"

#include <algorithm>

#include "testbed/checker/evidence_times.hpp"

namespace wabp {
namespace {

constexpr double kMaxUsableLossPercent = 10;
/// How long after a pause or a cut has ended a node may still be catching up.
constexpr Duration kReconnectionTime = 100ms;
/// From the start of a demand to its last possible deadline: one filter cycle, the frame path and the command deadline.
constexpr Duration kDecisionTime = 50ms;
/// The part of the command deadline that is reserved for the product's own processing.
constexpr Duration kProcessingAllowance = 1ms;
/// The longest witness path over which grants arrive before they expire.
constexpr Duration kMaxWitnessDelay = 20ms;
/// The longest planned path. The grants of a holder with longer witness paths outlast the deadline when it fails.
constexpr Duration kMaxPlannedDelay = 9ms;
/// From the loss of the witnesses until a peer grant starts: their last answer, the timeout, the request and the grant.
constexpr Duration kPeerGrantDelay = 30ms;

Duration get_delay_limit(const AreaConfig& area) { return area.timing.command_deadline - kProcessingAllowance; }

Duration get_usable_delay(const InjectedConditions& conditions) {
  return is_usable(conditions) ? conditions.delay + conditions.jitter : Duration::max();
}

TimeSpan get_decision_span(const RunAnalysis& analysis, const Demand& demand) {
  const ZoneConfig& zone = analysis.get_zone(demand.zone);
  TimeSpan span{demand.span.from, demand.span.from + zone.settings.trip_delay};
  if (demand.kind == DemandKind::breaker_failure) {
    span.until += kDecisionTime + MeasurementSettings{}.breaker_failure_timeout;
  }
  const AreaConfig& area = analysis.get_area(zone.area);
  std::optional<Timestamp> last_evidence_at;
  for (const IndexedWindow* window : demand.windows) {
    for (const NodeId master : area.masters) {
      last_evidence_at = std::max(last_evidence_at, find_stated_evidence_time(analysis, *window, master));
    }
  }
  return {span.from - kReconnectionTime,
          last_evidence_at ? *last_evidence_at + area.timing.command_deadline : span.until + kDecisionTime};
}

TimeSpan add_recovery_time(TimeSpan span) { return span.widen_by(kRecoveryTime - kReconnectionTime, 0s); }

bool has_sent_decision(NodeId master, const Demand& demand) {
  return std::ranges::any_of(demand.windows, [&](const IndexedWindow* window) {
    return std::ranges::count(window->second.commands, master, &CommandTraffic::master) > 0;
  });
}

bool has_timely_command(NodeId master, NodeId substation, const WindowHistory& history) {
  return std::ranges::any_of(history.commands, [&](const CommandTraffic* command) {
    return command->master == master && command->substation == substation && !command->is_staged &&
           command->first_delivered_at.value_or(kNever) < command->deadline - kProcessingAllowance;
  });
}

/// Returns the longest of the shortest `durations` that make a majority of `witness_count`, or Duration::max().
Duration select_majority_duration(std::vector<Duration> durations, std::size_t witness_count) {
  std::ranges::sort(durations);
  return witness_count / 2 < durations.size() ? durations[witness_count / 2] : Duration::max();
}

}  // namespace

bool is_open_throughout(const GridRecord& grid, TerminalId breaker, TimeSpan span) {
  if (!grid.disturbances) {
    return false;
  }
  bool is_open = false;
  for (const GridDisturbance& movement : *grid.disturbances) {
    if (movement.breaker == breaker && movement.from <= span.until) {
      if (movement.from > span.from) {
        return false;
      }
      is_open = !is_open;
    }
  }
  return is_open;
}

bool is_usable(const InjectedConditions& conditions) {
  return !conditions.is_cut && conditions.loss_percent < kMaxUsableLossPercent;
}

bool are_all_observers(const RunAnalysis& analysis, const Demand& demand,
                       const std::function<bool(NodeId)>& predicate) {
  const SubstationSet own_substations = get_substations(analysis.get_zone(demand.zone).terminals);
  const auto is_own = [&](NodeId node) { return std::ranges::count(as_span(own_substations), node) > 0; };
  const auto is_open = [&](TerminalId breaker) {
    return is_open_throughout(analysis.record.grid, breaker, demand.span);
  };
  return std::ranges::all_of(analysis.description.topology.zones, [&](const ZoneConfig& zone) {
    const auto is_excluded = [&](const ZoneTerminal& end) { return !is_own(end.substation) && is_open(end.terminal); };
    return std::ranges::none_of(zone.terminals, is_own, &ZoneTerminal::substation) ||
           std::ranges::all_of(zone.terminals,
                               [&](const ZoneTerminal& end) { return predicate(end.substation) || is_excluded(end); });
  });
}

bool is_unmeasured(const RunAnalysis& analysis, const Demand& demand) {
  return are_all_observers(analysis, demand,
                           [&](NodeId node) { return analysis.get_timeline(node).is_down_throughout(demand.span); });
}

FeasibilityChecker::FeasibilityChecker(const RunAnalysis& analysis)
    : analysis_(analysis), bus_zones_(analysis.description.topology.terminal_names.size()) {
  for (const ZoneConfig& zone : analysis.description.topology.zones) {
    for (const ZoneTerminal& member : zone.terminals) {
      if (zone.kind == ZoneKind::bus) {
        bus_zones_.at(to_underlying(member.terminal)) = zone.id;
      }
    }
  }
  std::map<std::pair<AreaId, Generation>, const GrantInterval*> first_grants;
  for (const GrantInterval& grant : analysis.record.traffic.grants) {
    const GrantInterval*& first = first_grants[{grant.area, grant.witnesses.generation}];
    if (first == nullptr || grant.first_sent_at < first->first_sent_at) {
      first = &grant;
    }
  }
  for (const auto& [key, grant] : first_grants) {
    witness_sets_[key.first][grant->first_sent_at] = &grant->witnesses;
  }
}

std::string FeasibilityChecker::find_miss_cause(const Demand& demand) const {
  const ZoneConfig& zone = analysis_.get_zone(demand.zone);
  const AreaConfig& area = analysis_.get_area(zone.area);
  const TimeSpan span = get_decision_span(analysis_, demand);
  std::vector<std::string> causes;
  std::string instrument_failure;
  for (const auto* terminals : {&zone.terminals, &zone.breakers}) {
    for (const NodeId substation : get_substations(*terminals)) {
      causes.push_back(find_node_failure(substation, area, span));
      if (instrument_failure.empty()) {
        instrument_failure = find_instrument_failure(zone, substation, span);
      }
    }
  }
  const std::string primary_cause = find_master_infeasibility(area.masters[0], demand, span);
  const std::string standby_cause = find_master_infeasibility(area.masters[1], demand, span);
  if (!primary_cause.empty() && !standby_cause.empty()) {
    causes.push_back(primary_cause + ", and " + standby_cause);
  }
  if (std::ranges::none_of(area.masters, [&](NodeId master) { return receives_all_frames(master, zone, span); })) {
    causes.emplace_back("each master was cut from a required substation");
  }
  causes.push_back(find_command_path_failure(demand));
  std::erase(causes, "");
  // A second CT core can make up for a failed instrument, so that failure must not hide another cause.
  return causes.empty() ? instrument_failure
                        : causes.front() + (instrument_failure.empty() ? "" : "; " + instrument_failure);
}

std::vector<NodeId> FeasibilityChecker::find_silent_substations(const Demand& demand) const {
  const ZoneConfig& zone = analysis_.get_zone(demand.zone);
  const AreaConfig& area = analysis_.get_area(zone.area);
  const TimeSpan span = get_decision_span(analysis_, demand);
  std::vector<NodeId> substations;
  for (const NodeId substation : get_substations(zone.terminals)) {
    const auto is_cut_off = [&](NodeId master) {
      return get_usable_delay(analysis_.get_worst_conditions(substation, master, span)) > kDecisionTime;
    };
    if (std::ranges::any_of(area.masters, is_cut_off) || !find_node_failure(substation, area, span).empty() ||
        !find_instrument_failure(zone, substation, span).empty()) {
      substations.push_back(substation);
    }
  }
  return substations;
}

bool FeasibilityChecker::can_detect_breaker_failure(const Demand& demand) const {
  const ZoneConfig& zone = analysis_.get_zone(demand.zone);
  const ZoneTerminal& breaker = zone.terminals.at(0);
  const auto is_ct_open = [&](const InstrumentFailure& failure) {
    return failure.terminal == analysis_.get_failed_breaker(zone) && failure.kind == "ct_open" &&
           failure.from <= demand.span.until && failure.until.value_or(kNever) >= demand.span.from;
  };
  return !analysis_.get_timeline(breaker.substation).is_down(demand.span) &&
         std::ranges::none_of(analysis_.record.grid.instrument_failures, is_ct_open);
}

std::string FeasibilityChecker::find_node_failure(NodeId node, const AreaConfig& area, TimeSpan span) const {
  return find_failure_in_spans(node, area, span, add_recovery_time(span));
}

std::string FeasibilityChecker::find_failure_in_spans(NodeId node, const AreaConfig& area, TimeSpan span,
                                                      TimeSpan recovery_span) const {
  const NodeTimeline& timeline = analysis_.get_timeline(node);
  const std::string& name = analysis_.get_node_name(node);
  if (timeline.is_down(recovery_span) || !analysis_.is_observed(node)) {
    return name + " was down or starting";
  }
  if (timeline.is_disrupted(span)) {
    return name + " was paused or flooding";
  }
  if (timeline.get_clock_error(recovery_span) > area.authority.clock_error_bound ||
      timeline.has_clock_step(recovery_span)) {
    return "the clock of " + name + " was wrong";
  }
  return "";
}

std::string FeasibilityChecker::find_instrument_failure(const ZoneConfig& zone, NodeId substation,
                                                        TimeSpan span) const {
  if (analysis_.get_timeline(substation).is_feed_stalled(span)) {
    return "the testbed gave " + analysis_.get_node_name(substation) + " no measurements";
  }
  for (const InstrumentFailure& failure : analysis_.record.grid.instrument_failures) {
    const auto shares_bus = [&](const ZoneTerminal& member) {
      const std::optional<ZoneId> bus_zone = bus_zones_.at(to_underlying(member.terminal));
      return analysis_.get_breaker(member.terminal) == failure.terminal ||
             (bus_zone && bus_zone == bus_zones_.at(to_underlying(failure.terminal)));
    };
    const bool is_needed =
        (zone.kind == ZoneKind::bus || failure.kind != "vt_fuse") && std::ranges::any_of(zone.terminals, shares_bus);
    if (is_needed && analysis_.get_substation(failure.terminal) == substation && failure.from <= span.until &&
        failure.until.value_or(kNever) >= span.from - kRecoveryTime) {
      return fmt::format("{} at {}", failure.kind, analysis_.get_terminal_name(failure.terminal));
    }
  }
  return "";
}

std::string FeasibilityChecker::find_master_failure(NodeId master, const Demand& demand) const {
  const AreaConfig& area = analysis_.get_area(demand.zone);
  const TimeSpan span = get_decision_span(analysis_, demand);
  // A master that sent the decision has finished recovering, unless the area still awaits its first holder.
  const bool had_holder = std::ranges::any_of(area.masters, [&](NodeId holder) {
    return analysis_.is_holder(holder, {span.from, demand.span.from});
  });
  const TimeSpan failure_span = had_holder && has_sent_decision(master, demand) ? span : add_recovery_time(span);
  std::string failure = find_failure_in_spans(master, area, span, failure_span);
  if (failure.empty() && compute_majority_delay(master, area, span) > kMaxWitnessDelay &&
      !is_peer_grant_expected(area, {demand.span.from, span.until})) {
    return analysis_.get_node_name(master) + " did not reach a majority of the witnesses";
  }
  return failure;
}

bool FeasibilityChecker::is_peer_grant_expected(const AreaConfig& area, TimeSpan span) const {
  span.from -= kPeerGrantDelay;
  const auto hears_majority = [&](NodeId master, Timestamp time) {
    const std::vector<NodeId> witnesses = get_witnesses(area, time);
    const auto is_heard = [&](NodeId witness) {
      return !analysis_.get_conditions(witness, master, time).is_cut &&
             !analysis_.get_timeline(witness).is_down({time, time + 1us});
    };
    return 2 * std::ranges::count_if(witnesses, is_heard) > std::ssize(witnesses);
  };
  return std::ranges::all_of(area.masters, [&](NodeId master) {
    for (Timestamp time = span.from; time <= span.until; time += 1ms) {
      if (hears_majority(master, time)) {
        return false;
      }
    }
    const TimeSpan settling_span = span.widen_by(kReconnectionTime, 0s);
    return find_node_failure(master, area, settling_span).empty() &&
           get_usable_delay(analysis_.get_worst_conditions(master, get_peer_master(area, master), settling_span)) <
               get_delay_limit(area);
  });
}

std::string FeasibilityChecker::find_master_infeasibility(NodeId master, const Demand& demand, TimeSpan span) const {
  const ZoneConfig& zone = analysis_.get_zone(demand.zone);
  const AreaConfig& area = analysis_.get_area(zone.area);
  const NodeId peer = get_peer_master(area, master);
  const std::string& name = analysis_.get_node_name(master);
  if (std::string failure = find_master_failure(master, demand); !failure.empty()) {
    return failure;
  }
  const Duration peer_delay = compute_majority_delay(peer, area, {span.from, span.from});
  if (peer_delay > kMaxPlannedDelay + kProcessingAllowance && analysis_.is_holder(peer, span) &&
      (!find_node_failure(peer, area, span).empty() || compute_majority_delay(peer, area, span) > kMaxWitnessDelay)) {
    return name + " had to wait for the grants of a distant holder to expire";
  }
  for (const NodeId substation : get_substations(zone.terminals)) {
    if (compute_route_delay(substation, peer, master, area, span) > area.timing.window_length - kDecisionTime) {
      return fmt::format("{} had no timely path from {}", name, analysis_.get_node_name(substation));
    }
  }
  for (const NodeId substation : get_substations(zone.breakers)) {
    if (compute_route_delay(master, peer, substation, area, span) >= get_delay_limit(area)) {
      return fmt::format("{} had no timely path to {}", name, analysis_.get_node_name(substation));
    }
  }
  return is_handover_too_slow(master, demand, span) ? name + " could not take over before the deadline on these paths"
                                                    : "";
}

bool FeasibilityChecker::is_handover_too_slow(NodeId successor, const Demand& demand, TimeSpan span) const {
  const AreaConfig& area = analysis_.get_area(demand.zone);
  const NodeId holder = get_peer_master(area, successor);
  Timestamp failed_at = kNever;
  for (const InjectedEvent& event : analysis_.record.events) {
    if (span.contains(event.at) && analysis_.is_holder(holder, {event.at, event.at}) &&
        has_failed_at(holder, area, event.at)) {
      failed_at = std::min(failed_at, event.at);
    }
  }
  const Duration limit = compute_handover_limit(holder, area, span.from);
  if (failed_at == kNever || limit == Duration::max()) {
    return false;
  }
  const auto is_unreachable_in_time = [&](const IndexedWindow& window, NodeId substation) {
    const std::optional<Timestamp> evidence_at = find_stated_evidence_time(analysis_, window, successor);
    if (!evidence_at || window.second.find_execution(substation) != nullptr ||
        has_timely_command(holder, substation, window.second)) {
      return false;
    }
    const Timestamp holder_evidence_at = find_stated_evidence_time(analysis_, window, holder).value_or(failed_at);
    const Timestamp silent_from = std::min(failed_at, holder_evidence_at + kProcessingAllowance);
    const Timestamp last_timely_send =
        holder_evidence_at + get_delay_limit(area) - analysis_.get_conditions(holder, substation, span.from).delay;
    return has_failed_at(holder, area, std::max(failed_at, last_timely_send)) &&
           silent_from + limit >= *evidence_at + get_delay_limit(area);
  };
  return std::ranges::any_of(demand.windows, [&](const IndexedWindow* window) {
    return std::ranges::any_of(demand.necessary_breakers, [&](TerminalId breaker) {
      return is_unreachable_in_time(*window, analysis_.get_substation(breaker));
    });
  });
}

bool FeasibilityChecker::has_failed_at(NodeId master, const AreaConfig& area, Timestamp time) const {
  const TimeSpan span{time, time + 1us};
  return analysis_.get_timeline(master).is_disrupted(span) ||
         compute_majority_delay(master, area, span) > kMaxWitnessDelay;
}

Duration FeasibilityChecker::compute_handover_limit(NodeId holder, const AreaConfig& area, Timestamp time) const {
  std::vector<Duration> round_trips;
  for (const NodeId substation : area.substations) {
    const InjectedConditions outbound = analysis_.get_conditions(holder, substation, time);
    const InjectedConditions inbound = analysis_.get_conditions(substation, holder, time);
    if (is_usable(outbound) && is_usable(inbound)) {
      round_trips.push_back(outbound.delay + inbound.delay);
    }
  }
  return select_majority_duration(std::move(round_trips), area.witnesses.size());
}

bool FeasibilityChecker::receives_all_frames(NodeId master, const ZoneConfig& zone, TimeSpan span) const {
  return std::ranges::all_of(zone.terminals, [&](const ZoneTerminal& terminal) {
    return is_usable(analysis_.get_worst_conditions(terminal.substation, master, span));
  });
}

std::string FeasibilityChecker::find_command_path_failure(const Demand& demand) const {
  const AreaConfig& area = analysis_.get_area(demand.zone);
  for (const IndexedWindow* window : demand.windows) {
    for (const CommandTraffic* command : window->second.commands) {
      const TimeSpan span{command->first_sent_at, command->first_sent_at + area.timing.command_deadline};
      const bool is_delayed = command->first_delivered_at.value_or(kNever) >= span.from + get_delay_limit(area);
      const bool lacks_retransmission =
          !command->first_delivered_at && command->last_issued_at == command->first_issued_at;
      const bool is_necessary = std::ranges::any_of(demand.necessary_breakers, [&](TerminalId breaker) {
        return analysis_.get_substation(breaker) == command->substation;
      });
      // A master that lost authority in this span is no cause: its peer had to take over.
      if (is_delayed && is_necessary && !lacks_retransmission &&
          window->second.find_execution(command->substation) == nullptr &&
          !analysis_.get_timeline(command->master).is_disrupted(span) &&
          analysis_.is_holder(command->master, {span.until, span.until})) {
        return fmt::format("the network delayed or lost the command from {} to {}",
                           analysis_.get_node_name(command->master), analysis_.get_node_name(command->substation));
      }
    }
  }
  return "";
}

Duration FeasibilityChecker::compute_route_delay(NodeId source, NodeId relay, NodeId destination,
                                                 const AreaConfig& area, TimeSpan span) const {
  const Duration direct = get_usable_delay(analysis_.get_worst_conditions(source, destination, span));
  const Duration first_hop = get_usable_delay(analysis_.get_worst_conditions(source, relay, span));
  const Duration second_hop = get_usable_delay(analysis_.get_worst_conditions(relay, destination, span));
  if (std::max(first_hop, second_hop) == Duration::max() || !find_node_failure(relay, area, span).empty()) {
    return direct;
  }
  return std::min(direct, first_hop + second_hop);
}

std::vector<NodeId> FeasibilityChecker::get_witnesses(const AreaConfig& area, Timestamp time) const {
  if (const auto sets = witness_sets_.find(area.id); sets != witness_sets_.end()) {
    if (const auto next = sets->second.upper_bound(time); next != sets->second.begin()) {
      const auto& members = std::prev(next)->second->members;
      return {members.begin(), members.end()};
    }
  }
  return area.witnesses;
}

Duration FeasibilityChecker::compute_majority_delay(NodeId master, const AreaConfig& area, TimeSpan span) const {
  const std::vector<NodeId> witnesses = get_witnesses(area, span.from);
  std::vector<Duration> delays;
  delays.reserve(witnesses.size());
  for (const NodeId witness : witnesses) {
    delays.push_back(find_node_failure(witness, area, span).empty()
                         ? std::max(get_usable_delay(analysis_.get_worst_conditions(master, witness, span)),
                                    get_usable_delay(analysis_.get_worst_conditions(witness, master, span)))
                         : Duration::max());
  }
  return select_majority_duration(std::move(delays), witnesses.size());
}

}  // namespace wabp
