#include "node/substation/failure_initiator.hpp"

#include <functional>

#include "common/core/capacity.hpp"
#include "protection/rule/breaker_selection.hpp"
#include "protection/rule/fault_rule.hpp"
#include "protection/rule/faulted_phases.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// A travelling-wave relay trips up to this long before the phasors show a fault.
constexpr std::chrono::milliseconds kMaxInputLead = 8ms;
/// The far ends' records are kept for this long.
constexpr std::chrono::milliseconds kEvidenceAge = 15ms;
constexpr Duration kRequestInterval = 4ms;
/// No breaker interrupts a fault, and no phasor loses its current, within this time of a trip.
constexpr Duration kMinFaultVisibilityAfterTrip = 30ms;
/// Local relays clear any fault within this time of its shadow trip.
constexpr Duration kShadowFaultLifetime = 1s;

}  // namespace

FailureInitiator::FailureInitiator(StationServices& station, const std::vector<LocalZone>& zones,
                                   const OrderReceiver& order_receiver)
    : station_(station), order_receiver_(order_receiver) {
  for (const LocalZone& zone : zones) {
    if (zone.config->kind == ZoneKind::breaker_failure || zone.config->kind == ZoneKind::dead_station) {
      continue;
    }
    for (std::size_t index = 0; index < zone.terminal_indices.size(); ++index) {
      if (zone.terminal_indices[index]) {
        members_.push_back({&zone, index, *zone.terminal_indices[index]});
      }
    }
    for (const ZoneTerminal& breaker : zone.config->breakers) {
      const auto has_breaker = [&](const Member& member) {
        return member.zone == &zone &&
               station.config.terminals[member.terminal_index].get_breaker() == breaker.terminal;
      };
      if (const std::size_t index = find_terminal_index(station.config, breaker.terminal);
          index < station.config.terminals.size() && std::ranges::none_of(members_, has_breaker)) {
        members_.push_back({&zone, std::nullopt, index});
      }
    }
  }
}

void FailureInitiator::on_tick(Tick tick, Timestamp now) {
  last_tick_ = tick;
  if (!has_pending_trip_ && !station_.trip_inputs.has_trip()) {
    return;
  }
  has_pending_trip_ = false;
  for (Member& member : members_) {
    update_member(member, tick, now);
    if (member.shadow_fault && member.is_finished()) {
      apply_shadow_trip(member, tick);
    }
    has_pending_trip_ |= !member.is_finished();
  }
}

void FailureInitiator::Member::add_initiation(const Initiation& initiation) {
  if (initiations.size() == decltype(initiations)::static_capacity) {
    const auto finished = std::find_if(initiations.begin(), initiations.end(), std::mem_fn(&Initiation::is_finished));
    if (finished == initiations.end()) {
      count_overflow(Capacity::failure_initiations);
    }
    initiations.erase(finished == initiations.end() ? initiations.begin() : finished);
  }
  initiations.push_back(initiation);
}

void FailureInitiator::update_member(Member& member, Tick tick, Timestamp now) {
  const std::optional<MainTrip> trip = station_.trip_inputs.find_trip(member.terminal_index);
  if (trip && trip->second_edge == tick) {
    // The trip of main protection replaces a shadow trip.
    for (Initiation& initiation : member.initiations) {
      initiation.is_finished |= !initiation.has_input;
    }
    const bool has_shadow_fault =
        member.shadow_fault && tick < member.shadow_fault->evidence_tick + kShadowFaultLifetime;
    member.add_initiation(
        {.trip = *trip, .fault = has_shadow_fault ? member.shadow_fault : std::nullopt, .has_input = true});
  }
  for (Initiation& initiation : member.initiations) {
    if (!initiation.is_finished) {
      update_initiation(member, initiation, tick, now);
    }
  }
}

void FailureInitiator::update_initiation(Member& member, Initiation& initiation, Tick tick, Timestamp now) {
  const Duration timeout = station_.config.measurement.breaker_failure_timeout;
  const Tick trip_tick = initiation.trip.second_edge;
  const Tick started_at = std::max(trip_tick, initiation.fault ? initiation.fault->evidence_tick : Tick{});
  MainTrip required_trip = initiation.trip;
  if (initiation.fault) {
    // Any earlier input that rose within the fault can replace the first one.
    required_trip.first_edge = std::min(required_trip.first_edge, initiation.fault->window.start - kMaxInputLead);
  }
  const TripState state = initiation.has_input
                              ? station_.trip_inputs.get_trip_state(member.terminal_index, required_trip)
                              : TripState::asserted;
  if (state == TripState::ended || tick > started_at + timeout) {
    initiation.is_finished = true;
  } else if (!initiation.fault) {
    prove_fault(member, initiation, tick);
    if (!initiation.fault && !initiation.is_finished && (tick - trip_tick) % kRequestInterval == 0ms) {
      station_.far_ends.request_records(member.zone->config->id, station_.endpoint, now);
    }
  } else if (state == TripState::asserted && tick >= started_at + timeout * 2 / 3) {
    // By now a sound breaker has interrupted, and leaves no timer that its reclosure could disturb.
    start_timer(member, initiation, started_at, tick);
    initiation.is_finished = true;
    member.shadow_fault.reset();
  }
}

void FailureInitiator::apply_shadow_trip(Member& member, Tick tick) {
  const ProvenFault& fault = *member.shadow_fault;
  const TripInputMonitor& inputs = station_.trip_inputs;
  if (tick >= fault.evidence_tick + kShadowFaultLifetime) {
    member.shadow_fault.reset();
  } else if (!inputs.has_valid_inputs(member.terminal_index) || fault.is_main_trip_overdue ||
             inputs.has_asserted_input_since(member.terminal_index, fault.window.start)) {
    member.add_initiation({.trip = {tick, tick}, .fault = fault});
  }
}

bool FailureInitiator::collect_evidence(const LocalZone& zone, Tick tick) {
  const std::span<const TerminalRecord> local_records = station_.history.find_records(tick);
  evidence_.tick = tick;
  evidence_.records.clear();
  for (std::size_t index = 0; !local_records.empty() && index < zone.terminal_indices.size(); ++index) {
    const std::optional<std::size_t>& local_index = zone.terminal_indices[index];
    const TerminalRecord* record = local_index
                                       ? &local_records[*local_index]
                                       : station_.far_ends.find_record(zone.config->terminals[index].terminal, tick);
    if (record == nullptr) {
      return false;
    }
    evidence_.records.push_back({.record = *record});
  }
  return !local_records.empty();
}

void FailureInitiator::prove_fault(const Member& member, Initiation& initiation, Tick tick) {
  const ZoneConfig& zone = *member.zone->config;
  const auto [first_edge, trip_tick] = initiation.trip;
  for (Tick evidence_tick = std::max(trip_tick, tick - kEvidenceAge); evidence_tick <= tick; evidence_tick += 1ms) {
    if (!collect_evidence(*member.zone, evidence_tick)) {
      continue;
    }
    const auto records = list_records(evidence_);
    const RuleResult result = evaluate_zone(zone.id, zone.kind, zone.settings, evidence_tick, as_span(records));
    const std::optional<Tick> start = result.is_trip ? result.window->start : result.delayed_start;
    if (start ? *start > first_edge + kMaxInputLead : result.is_healthy && evidence_tick > trip_tick + kMaxInputLead) {
      initiation.was_healthy_at_trip = !start && evidence_tick <= trip_tick + kMinFaultVisibilityAfterTrip;
      initiation.is_finished = true;
      return;
    }
    const Window window{zone.id, 1, start.value_or(Tick{})};
    if (start &&
        station_.interlock.permits_trip(window, zone.settings, evidence_, station_.history, station_.far_ends)) {
      StaticVector<TerminalId, kMaxZoneBreakers> breakers;
      std::ranges::transform(as_span(select_breakers(zone, evidence_)), std::back_inserter(breakers),
                             &ZoneTerminal::terminal);
      initiation.fault = make_fault(member, window, evidence_, as_span(breakers));
      initiation.is_finished = !initiation.fault;
      return;
    }
  }
}

bool FailureInitiator::is_breaker_closed(const Member& member, const Evidence& evidence) const {
  if (member.record_index) {
    return evidence.records[*member.record_index].record.has_flag(TerminalFlag::breaker_closed);
  }
  const std::span<const TerminalRecord> records = station_.history.find_records(evidence.tick);
  return !records.empty() && records[member.terminal_index].has_flag(TerminalFlag::breaker_closed);
}

std::optional<FailureInitiator::ProvenFault> FailureInitiator::make_fault(const Member& member, const Window& window,
                                                                          const Evidence& evidence,
                                                                          std::span<const TerminalId> breakers) const {
  const ZoneConfig& zone = *member.zone->config;
  if (std::ranges::count(breakers, station_.config.terminals[member.terminal_index].get_breaker()) == 0 ||
      !is_breaker_closed(member, evidence)) {
    return std::nullopt;
  }
  return ProvenFault{window, evidence.tick, find_faulted_phases(zone, evidence),
                     breakers.size() < zone.breakers.size()};
}

bool FailureInitiator::may_trip_be_for_other_line(const Member& member, const MainTrip& trip) const {
  const TerminalId breaker = station_.config.terminals[member.terminal_index].get_breaker();
  return std::ranges::any_of(station_.config.zones, [&](const ZoneConfig& zone) {
    // The lines of other areas have no members, and so count as faulted.
    const auto was_healthy = [&](const Member& other) {
      return other.zone->config->id == zone.id &&
             std::ranges::any_of(as_span(other.initiations), [&](const Initiation& initiation) {
               return initiation.trip == trip && initiation.was_healthy_at_trip;
             });
    };
    return zone.kind == ZoneKind::line && zone.id != member.zone->config->id &&
           std::ranges::count(zone.breakers, breaker, &ZoneTerminal::terminal) > 0 &&
           std::ranges::none_of(members_, was_healthy);
  });
}

void FailureInitiator::start_timer(const Member& member, const Initiation& initiation, Tick started_at, Tick tick) {
  const ProvenFault& fault = initiation.fault.value();
  const TerminalId breaker = station_.config.terminals[member.terminal_index].get_breaker();
  const bool is_shadow = order_receiver_.get_orders().is_shadow_mode(fault.window.zone);
  if (order_receiver_.has_recovered() && !order_receiver_.is_blocked(fault.window.zone, breaker) &&
      (is_shadow || !fault.is_from_shadow_trip)) {
    station_.monitor.on_trip(breaker, fault.window, tick, fault.phases, fault.is_partial,
                             ExternalTrip{started_at, initiation.has_input, is_shadow,
                                          initiation.has_input && may_trip_be_for_other_line(member, initiation.trip)});
  }
}

void FailureInitiator::on_shadow_trip(const ZoneConfig& zone, const Decision& decision, const Evidence& evidence) {
  const auto is_open = [](const TaggedRecord& tagged) { return !tagged.record.has_flag(TerminalFlag::breaker_closed); };
  for (Member& member : members_) {
    if (member.zone->config != &zone) {
      continue;
    }
    member.shadow_fault = make_fault(member, decision.window, evidence, as_span(decision.breakers));
    if (!member.shadow_fault) {
      continue;
    }
    member.shadow_fault->is_from_shadow_trip = true;
    member.shadow_fault->is_main_trip_overdue =
        zone.settings.trip_delay > 0ms && std::ranges::any_of(as_span(evidence.records), is_open);
    for (Initiation& initiation : member.initiations) {
      if (!initiation.is_finished && !initiation.fault) {
        initiation.fault = member.shadow_fault;
      }
    }
    if (member.is_finished()) {
      apply_shadow_trip(member, last_tick_);
    }
    has_pending_trip_ |= !member.is_finished();
  }
}

void FailureInitiator::discard_trips() {
  for (Member& member : members_) {
    member.initiations.clear();
    member.shadow_fault.reset();
  }
}

}  // namespace wabp
