#include "testbed/power/fault_injector.hpp"

#include "testbed/power/disturbances.hpp"

namespace wabp {
namespace {

/// From clearance until disconnectors isolate a stuck breaker.
constexpr Duration kStuckBreakerIsolationDelay = 50ms;
/// A relay holds its trip for this long, and until its elements have reset.
constexpr Duration kMinTripDuration = 100ms;
constexpr Duration kRelayResetTime = 20ms;
/// From a reclose that a lockout has blocked until an operator closes the breaker.
constexpr Duration kManualCloseDelay = 500ms;
/// The documented current detector of the breaker-failure stage, 0.05 pu, plus measurement noise.
constexpr double kDetectableBreakerCurrentPu = 0.06;

/// Returns the index of the end of `branch` at which `breaker` is.
std::size_t find_end_index(const Plan& plan, BranchIndex branch, TerminalId breaker) {
  for (const ZoneTerminal& member : get_branch_zone(plan, branch).terminals) {
    if (const PlanTerminal& terminal = get_terminal(plan, member.terminal); terminal.config.get_breaker() == breaker) {
      return terminal.element.value().end_index;
    }
  }
  return 0;
}

ShortCircuit make_short_circuit(const Plan& plan, const FaultAction& action, const FaultPlacement& placement) {
  FaultSite site{placement.element};
  if (placement.element >= plan.grid.buses.size()) {
    const BranchIndex branch = placement.element - plan.grid.buses.size();
    site =
        make_branch_site(plan.grid, branch, find_end_index(plan, branch, placement.terminal), action.position.value());
  }
  return make_short_circuit(plan.grid, site, action.type.value(), action.resistance_ohm);
}

}  // namespace

void FaultInjector::inject_fault(const PlannedFault& planned, const FaultPlacement& placement) {
  const FaultAction& action = planned.action;
  ActiveFault fault{&action, placement, make_short_circuit(system_.plan, action, placement),
                    system_.record.faults.size(), system_.circuit.find_present_region(placement.element).breakers};
  InjectedFault record{.event_index = planned.event_index,
                       .zone = placement.zone,
                       .name = action.name,
                       .type = std::string(get_name(fault.short_circuit.type)),
                       .position = action.position.value(),
                       .resistance_ohm = action.resistance_ohm,
                       .is_detectable = false,
                       .element = placement.element};
  fault.isolating_breakers = fault.breakers;
  std::ranges::copy_if(fault.breakers, std::back_inserter(record.necessary_breakers),
                       [this](TerminalId breaker) { return system_.solver.is_breaker_closed(breaker); });
  if (!action.stuck_breaker_name.empty()) {
    record.stuck_breaker = find_breaker(system_.plan, action.stuck_breaker_name).value();
  } else if (action.stuck_breaker) {
    record.stuck_breaker = placement.terminal;
  }
  if (record.stuck_breaker) {
    system_.switchgear.set_condition(*record.stuck_breaker, BreakerCondition::stuck, true);
  }
  if (std::ranges::count(fault.breakers, record.stuck_breaker) > 0) {
    std::ranges::copy(system_.circuit.find_backup_breakers(*record.stuck_breaker),
                      std::back_inserter(fault.isolating_breakers));
  }
  if (const std::optional<EndFaultSite> site = find_end_fault_site(system_.plan, action)) {
    place_end_fault(*site, fault, record);
  }
  system_.record.faults.push_back(std::move(record));
  begin_period(fault);
}

/// Behind a closed breaker, no measurement tells the fault from one of the measured side with that breaker stuck, so it
/// is recorded as such. That also holds if the trip of the measured side would open no breaker.
void FaultInjector::place_end_fault(const EndFaultSite& site, ActiveFault& fault, InjectedFault& record) const {
  const Plan& plan = system_.plan;
  fault.end_fault = site;
  fault.short_circuit = make_short_circuit(plan.grid, site.site, fault.short_circuit.type, record.resistance_ohm);
  record.zone = site.measured_side < plan.grid.buses.size()
                    ? plan.bus_zones[site.measured_side]
                    : get_branch_zone(plan, site.measured_side - plan.grid.buses.size()).id;
  std::vector<TerminalId> closed_breakers = system_.circuit.find_present_region(site.measured_side).breakers;
  std::erase_if(closed_breakers, [this](TerminalId breaker) { return !system_.solver.is_breaker_closed(breaker); });
  if (system_.solver.is_breaker_closed(site.breaker) ||
      (closed_breakers.empty() && record.zone != fault.placement.zone)) {
    record.element = site.measured_side;
    record.stuck_breaker = site.breaker;
    record.necessary_breakers = closed_breakers;
    std::ranges::copy(closed_breakers, std::back_inserter(fault.isolating_breakers));
  }
}

void FaultInjector::publish_end_fault_current(const ActiveFault& fault, const ThreePhase& current) {
  if (fault.end_fault) {
    const TerminalId breaker = fault.end_fault->breaker;
    const bool is_behind = get_terminal(system_.plan, breaker).node == fault.end_fault->connected_side;
    system_.publisher.set_feeder_fault_current(breaker, scale_phasors(current, is_behind ? 1 : -1));
  }
}

bool FaultInjector::is_faulted(ZoneId zone) const {
  return std::ranges::any_of(active_faults_, [&](const auto& fault) { return fault->placement.zone == zone; });
}

void FaultInjector::begin_period(const ActiveFault& fault) {
  const std::shared_ptr<ActiveFault>& period = active_faults_.emplace_back(std::make_shared<ActiveFault>(fault));
  system_.record.faults[fault.record_index].periods.push_back(
      {.from = system_.timeline.get_present(), .is_detectable = false});
  set_isolating(fault, true);
  schedule_primary_relays(period);
  schedule_backup_relays(period);
  period->is_saturation_pending = fault.action->ct_saturation;
  if (fault.action->evolve_to) {
    schedule_while_active(period, fault.action->evolve_after,
                          [this, weak_period = std::weak_ptr(period)](ActiveFault& evolving) {
                            evolving.short_circuit.type = *evolving.action->evolve_to;
                            if (evolving.action->single_pole) {
                              schedule_primary_relays(weak_period.lock());
                            }
                          });
  }
}

void FaultInjector::schedule_primary_relays(const std::shared_ptr<ActiveFault>& fault) {
  const FaultAction& action = *fault->action;
  if (!action.local_clear || (fault->is_reclosed && action.fails_at_reclose)) {
    return;
  }
  // The relays trip together, so that even the slowest breaker is open at `local_clear`.
  const Duration relay_time = std::max<Duration>(*action.local_clear - Switchgear::kMaxOpeningTime, 1ms);
  schedule_while_active(fault, relay_time, [this, &action, relay_time](ActiveFault& detected) {
    const bool is_single_pole = action.single_pole && !detected.is_reclosed &&
                                detected.short_circuit.type == FaultType::ag &&
                                system_.plan.zones[to_underlying(detected.placement.zone)].kind == ZoneKind::line;
    for (const TerminalId breaker : detected.breakers) {
      system_.switchgear.trip_breaker(
          breaker, TripOrigin::primary_relay, system_.timeline.get_present(),
          std::min(system_.switchgear.get_opening_time(breaker), *action.local_clear - relay_time),
          is_single_pole && !is_feeder(get_terminal(system_.plan, breaker)));
      assert_trip_input(detected, breaker);
    }
  });
}

void FaultInjector::schedule_backup_relays(const std::shared_ptr<ActiveFault>& fault) {
  schedule_while_active(fault, kZone2Delay, [this](ActiveFault& lasting) {
    trip_by_backup_relay(lasting.breakers);
    for (const TerminalId breaker : lasting.breakers) {
      assert_trip_input(lasting, breaker);
    }
    // The far ends' zone 2 covers a dead station's buses, and only their zone 3 its other lines.
    if (!lasting.short_circuit.site.branch) {
      trip_by_backup_relay(find_remote_breakers(lasting.breakers));
    }
  });
  schedule_while_active(fault, kLocalBreakerFailureDelay, [this](ActiveFault& lasting) {
    for (const TerminalId breaker : lasting.breakers) {
      if (system_.solver.is_breaker_closed(breaker) && !system_.switchgear.is_unpowered(breaker)) {
        trip_by_backup_relay(system_.circuit.find_backup_breakers(breaker));
      }
    }
    trip_by_backup_relay(find_remote_breakers(lasting.breakers));
  });
  schedule_while_active(fault, kMaxFaultLength, [](ActiveFault& persisting) { persisting.is_extinguished = true; });
}

void FaultInjector::schedule_while_active(const std::shared_ptr<ActiveFault>& fault, Duration delay,
                                          std::function<void(ActiveFault&)> action) {
  system_.timeline.schedule_after(delay, [weak_fault = std::weak_ptr(fault), handler = std::move(action)] {
    if (const std::shared_ptr<ActiveFault> active_fault = weak_fault.lock()) {
      handler(*active_fault);
    }
  });
}

void FaultInjector::assert_trip_input(ActiveFault& fault, TerminalId breaker) {
  if (system_.solver.is_breaker_closed(breaker) && !system_.switchgear.is_unpowered(breaker)) {
    fault.asserted_inputs.emplace_back(breaker, system_.timeline.get_present());
    system_.publisher.set_trip_inputs(breaker, TripInputCause::relay_trip, true);
  }
}

void FaultInjector::trip_by_backup_relay(const std::vector<TerminalId>& breakers) {
  for (const TerminalId breaker : breakers) {
    if (system_.solver.is_breaker_closed(breaker)) {
      system_.switchgear.trip_breaker(breaker, TripOrigin::backup_relay, system_.timeline.get_present());
    }
  }
}

std::vector<TerminalId> FaultInjector::find_remote_breakers(std::vector<TerminalId> breakers) const {
  const auto own_count = std::ssize(breakers);
  for (std::size_t index = 0; index < breakers.size(); ++index) {
    if (!system_.switchgear.is_unpowered(breakers[index]) || !system_.solver.is_breaker_closed(breakers[index])) {
      continue;
    }
    for (const TerminalId next : system_.circuit.find_backup_breakers(breakers[index])) {
      if (std::ranges::count(breakers, next) == 0) {
        breakers.push_back(next);
      }
    }
  }
  return {breakers.begin() + own_count, breakers.end()};
}

void FaultInjector::solve_network() {
  end_extinguished_periods();
  std::vector<ShortCircuit> short_circuits(active_faults_.size());
  std::ranges::transform(active_faults_, short_circuits.begin(), &ActiveFault::short_circuit);
  const std::vector<ShortCircuitResult>& results = system_.solver.solve_network(short_circuits);
  for (std::size_t index = 0; index < results.size(); ++index) {
    update_detectability(*active_faults_[index], results[index].current);
    publish_end_fault_current(*active_faults_[index], results[index].current);
    active_faults_[index]->is_extinguished = !results[index].is_energized;
    record_stuck_breaker_gap(*active_faults_[index]);
    if (std::exchange(active_faults_[index]->is_saturation_pending, false)) {
      start_ct_saturation(system_, active_faults_[index]->placement, *active_faults_[index]->action);
    }
  }
  end_extinguished_periods();
}

/// A fault is detectable once the one-cycle phasor of its current has reached the pickup. Another fault may mask it
/// first.
void FaultInjector::update_detectability(ActiveFault& fault, const ThreePhase& current) {
  InjectedFault& record = system_.record.faults[fault.record_index];
  if (fault.pickup_multiple >= 1) {
    fault.pickup_integral_ms +=
        fault.pickup_multiple * to_milliseconds(system_.timeline.get_present() - fault.solved_at);
  } else if (fault.pickup_integral_ms == 0) {
    record.periods.back().masked_duration = system_.timeline.get_present() - record.periods.back().from;
  }
  record.periods.back().is_detectable =
      fault.pickup_integral_ms >= to_milliseconds(get_filter_length(system_.plan.grid.frequency_hz));
  record.is_detectable |= record.periods.back().is_detectable;
  fault.solved_at = system_.timeline.get_present();
  fault.pickup_multiple =
      get_max_magnitude(current) / get_detectable_current_pu(system_.plan.zones[to_underlying(record.zone)].settings);
}

void FaultInjector::record_stuck_breaker_gap(ActiveFault& fault) {
  const InjectedFault& record = system_.record.faults[fault.record_index];
  std::vector<StuckBreakerGap>& gaps = system_.record.stuck_breaker_gaps;
  const bool is_gap = record.stuck_breaker && !fault.end_fault && record.periods.size() == 1 &&
                      !fault.is_extinguished &&
                      system_.solver.get_max_phase_current(*record.stuck_breaker) < kDetectableBreakerCurrentPu;
  if (is_gap && !fault.gap_index) {
    fault.gap_index = gaps.size();
    gaps.push_back({*record.stuck_breaker, system_.timeline.get_present(), kNever});
  } else if (!is_gap && fault.gap_index) {
    gaps[*std::exchange(fault.gap_index, std::nullopt)].until = system_.timeline.get_present();
  }
}

void FaultInjector::end_extinguished_periods() {
  for (const std::shared_ptr<ActiveFault>& fault : active_faults_) {
    if (fault->is_extinguished) {
      record_stuck_breaker_gap(*fault);
      end_period(*fault);
    }
  }
  std::erase_if(active_faults_, std::mem_fn(&ActiveFault::is_extinguished));
}

void FaultInjector::end_period(const ActiveFault& fault) {
  InjectedFault& record = system_.record.faults[fault.record_index];
  record.periods.back().until = system_.timeline.get_present();
  record.periods.back().cleared_by = system_.switchgear.find_opening_origin(fault.isolating_breakers);
  for (const auto& [breaker, tick] : fault.asserted_inputs) {
    system_.timeline.schedule_at(
        std::max<Timestamp>(tick + kMinTripDuration, system_.timeline.get_present() + kRelayResetTime),
        [this, terminal = breaker] { system_.publisher.set_trip_inputs(terminal, TripInputCause::relay_trip, false); });
  }
  publish_end_fault_current(fault, {});
  const bool is_first_period = record.periods.size() == 1;
  if (is_first_period && record.stuck_breaker && !fault.end_fault) {
    const TerminalId terminal = *record.stuck_breaker;
    const bool is_isolating = std::ranges::count(fault.breakers, terminal) > 0;
    system_.timeline.schedule_after(kStuckBreakerIsolationDelay, [this, terminal, is_isolating] {
      system_.switchgear.set_condition(terminal, BreakerCondition::stuck, false);
      if (is_isolating) {
        system_.switchgear.open_breaker(terminal);
      }
    });
  }
  if (is_first_period && fault.action->reclose_after) {
    system_.timeline.schedule_after(*fault.action->reclose_after, [this, fault] { reclose_element(fault); });
  } else if (is_first_period && record.stuck_breaker) {
    system_.timeline.schedule_after(kStuckBreakerIsolationDelay, [this, fault] { set_isolating(fault, false); });
  } else {
    set_isolating(fault, false);
  }
}

void FaultInjector::reclose_element(const ActiveFault& fault) {
  set_isolating(fault, false);
  InjectedFault& record = system_.record.faults[fault.record_index];
  if (fault.action->obeys_lockout) {
    record.automatic_reclose_at = system_.timeline.get_present();
  }
  for (const TerminalId breaker : record.necessary_breakers) {
    if (fault.action->obeys_lockout && system_.switchgear.is_locked_out(breaker)) {
      record.locked_out_breakers.push_back(breaker);
      start_open_end(system_, breaker, kManualCloseDelay);
    }
    system_.switchgear.close_breaker(breaker);
  }
  if (fault.action->permanent && record.locked_out_breakers.size() < record.necessary_breakers.size()) {
    ActiveFault next_period = fault;
    next_period.asserted_inputs.clear();
    next_period.is_reclosed = true;
    next_period.is_extinguished = false;
    next_period.pickup_multiple = next_period.pickup_integral_ms = 0;
    begin_period(next_period);
  }
}

void FaultInjector::set_isolating(const ActiveFault& fault, bool is_isolating) {
  for (const TerminalId breaker : fault.isolating_breakers) {
    system_.switchgear.set_condition(breaker, BreakerCondition::isolating, is_isolating);
  }
}

}  // namespace wabp
