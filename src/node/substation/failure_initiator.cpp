#include "node/substation/failure_initiator.hpp"

#include <bitset>

#include "protection/rule/breaker_selection.hpp"
#include "protection/rule/fault_rule.hpp"
#include "protection/rule/faulted_phases.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// A travelling-wave relay trips up to this long before the phasors show a fault.
constexpr Duration kMaxInputLead = 8ms;
/// The far ends' records are kept for this long.
constexpr std::chrono::milliseconds kEvidenceAge = 15ms;
constexpr Duration kRequestInterval = 4ms;
/// Local relays clear any fault within this time of its shadow trip.
constexpr Duration kShadowFaultLifetime = 1s;

/// Returns whether one of the faulted `phases` has under half the current of each other pole, as after single-pole
/// clearing.
bool has_residual_pole(const TerminalRecord& record, TripPhases phases) {
  const auto get_current = [&](std::size_t phase) {
    return compute_magnitude(decode_phase(record.currents, phase % kPhaseCount));
  };
  return std::ranges::any_of(std::array<std::size_t, kPhaseCount>{0, 1, 2}, [&](std::size_t phase) {
    return phases[phase] && 2 * get_current(phase) < std::min(get_current(phase + 1), get_current(phase + 2));
  });
}

}  // namespace

FailureInitiator::FailureInitiator(StationServices& station, const std::vector<LocalZone>& zones,
                                   const OrderReceiver& order_receiver)
    : station_(station), order_receiver_(order_receiver) {
  for (const LocalZone& zone : zones) {
    for (std::size_t index = 0; index < zone.terminal_indices.size(); ++index) {
      if (zone.terminal_indices[index] && zone.config->kind != ZoneKind::breaker_failure) {
        members_.push_back({&zone, index, *zone.terminal_indices[index]});
      }
    }
  }
}

void FailureInitiator::on_tick(Tick tick, Timestamp now) {
  last_tick_ = tick;
  if (!has_pending_trip_ && !station_.trip_inputs.has_edge()) {
    return;
  }
  has_pending_trip_ = false;
  for (Member& member : members_) {
    update_member(member, tick, now);
    has_pending_trip_ |= !member.is_finished;
  }
}

void FailureInitiator::update_member(Member& member, Tick tick, Timestamp now) {
  const std::optional<Tick> edge = station_.trip_inputs.find_edge(member.terminal_index);
  if (edge == tick) {
    member.trip_tick = edge;
    member.has_input = true;
    member.is_finished = false;
    if (member.fault &&
        !(member.fault->is_from_shadow_trip && tick < member.fault->evidence_tick + kShadowFaultLifetime)) {
      member.fault.reset();
    }
  }
  if (member.is_finished) {
    return;
  }
  const Duration timeout = station_.config.measurement.breaker_failure_timeout;
  Tick started_at = std::max(*member.trip_tick, member.fault ? member.fault->evidence_tick : Tick{});
  if (member.fault && member.fault->confirmed_tick) {
    // If the input was spurious, the real trip is only as old as the other breaker's interrupting time.
    started_at = std::max(started_at, to_tick(*member.fault->confirmed_tick - timeout / 2));
  }
  const auto request_records = [&] {
    if (!member.is_finished && (tick - *member.trip_tick) % kRequestInterval == 0ms) {
      station_.far_ends.request_records(member.zone->config->id, station_.endpoint, now);
    }
  };
  if ((member.has_input && edge != member.trip_tick) || tick > started_at + timeout) {
    member.is_finished = true;
  } else if (!member.fault) {
    prove_fault(member, tick);
    if (!member.fault) {
      request_records();
    }
  } else if (!member.fault->confirmed_tick && member.has_input &&
             !order_receiver_.get_orders().is_shadow_mode(member.fault->window.zone)) {
    confirm_trip(member, *member.fault, tick);
    if (tick >= *member.trip_tick + timeout / 6) {
      request_records();
    }
  } else if (tick >= started_at + timeout * 2 / 3) {
    // By now a sound breaker has interrupted, and leaves no timer that its reclosure could disturb.
    start_timer(member, *member.fault, started_at, tick);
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

void FailureInitiator::prove_fault(Member& member, Tick tick) {
  const ZoneConfig& zone = *member.zone->config;
  const Tick trip_tick = member.trip_tick.value();
  for (Tick evidence_tick = std::max(trip_tick, tick - kEvidenceAge); evidence_tick <= tick; evidence_tick += 1ms) {
    if (!collect_evidence(*member.zone, evidence_tick)) {
      continue;
    }
    const auto records = list_records(evidence_);
    const RuleResult result = evaluate_zone(zone.id, zone.kind, zone.settings, evidence_tick, as_span(records));
    const std::optional<Tick> start = result.is_trip ? result.window->start : result.delayed_start;
    if (start ? *start > trip_tick + kMaxInputLead : result.is_healthy && evidence_tick > trip_tick + kMaxInputLead) {
      member.is_finished = true;
      return;
    }
    const Window window{zone.id, 1, start.value_or(Tick{})};
    if (start && station_.interlock.permits_trip(window, evidence_, station_.history, station_.far_ends)) {
      StaticVector<TerminalId, kMaxZoneBreakers> breakers;
      std::ranges::transform(as_span(select_breakers(zone, evidence_)), std::back_inserter(breakers),
                             &ZoneTerminal::terminal);
      member.fault = make_fault(member, window, evidence_, as_span(breakers));
      member.is_finished = !member.fault;
      return;
    }
  }
}

void FailureInitiator::confirm_trip(Member& member, ProvenFault& fault, Tick tick) {
  for (Tick evidence_tick = tick; evidence_tick > std::max(fault.evidence_tick, tick - kEvidenceAge);
       evidence_tick -= 1ms) {
    if (!collect_evidence(*member.zone, evidence_tick)) {
      continue;
    }
    // wabp's own trip opens the other breakers too, and has started the timer.
    const TerminalRecord& record = evidence_.records[member.record_index].record;
    member.is_finished = record.has_flag(TerminalFlag::tripped) || !record.has_flag(TerminalFlag::breaker_closed);
    if (track_openings(member, evidence_, fault.openings)) {
      fault.confirmed_tick = evidence_tick;
    }
    return;
  }
}

bool FailureInitiator::track_openings(const Member& member, const Evidence& evidence, OpeningDetector& openings) const {
  const auto get_breaker = [&](std::size_t index) { return station_.config.terminals[index].get_breaker(); };
  bool has_opened = false;
  // One breaker can also open for a fault of its other zone.
  bool has_other_infeed = false;
  for (std::size_t index = 0; index < evidence.records.size(); ++index) {
    const std::optional<std::size_t>& local_index = member.zone->terminal_indices[index];
    if (!local_index || get_breaker(*local_index) != get_breaker(member.terminal_index)) {
      const TerminalRecord& record = evidence.records[index].record;
      const bool is_open = openings.add_record(index, record);
      has_opened |= is_open;
      has_other_infeed |= !is_open && std::bitset<kPhaseCount>(record.currents.overcurrent_phases).any();
    }
  }
  return has_opened && !has_other_infeed;
}

std::optional<FailureInitiator::ProvenFault> FailureInitiator::make_fault(const Member& member, const Window& window,
                                                                          const Evidence& evidence,
                                                                          std::span<const TerminalId> breakers) const {
  const ZoneConfig& zone = *member.zone->config;
  if (std::ranges::count(breakers, station_.config.terminals[member.terminal_index].get_breaker()) == 0 ||
      !evidence.records[member.record_index].record.has_flag(TerminalFlag::breaker_closed)) {
    return std::nullopt;
  }
  ProvenFault fault{window, evidence.tick, find_faulted_phases(zone, evidence), breakers.size() < zone.breakers.size()};
  track_openings(member, evidence, fault.openings);
  return fault;
}

void FailureInitiator::start_timer(Member& member, const ProvenFault& fault, Tick started_at, Tick tick) {
  const TerminalId breaker = station_.config.terminals[member.terminal_index].get_breaker();
  const bool is_shadow = order_receiver_.get_orders().is_shadow_mode(fault.window.zone);
  // If such a pole is stuck, the fault lasts, and wabp's own trip starts the timer.
  const std::span<const TerminalRecord> records = station_.history.find_records(tick);
  const bool may_be_cleared =
      !is_shadow && !records.empty() && has_residual_pole(records[member.terminal_index], fault.phases);
  if (may_be_cleared || !order_receiver_.has_recovered() || order_receiver_.is_blocked(fault.window.zone, breaker) ||
      (fault.is_from_shadow_trip && !is_shadow)) {
    member.is_finished = true;
    return;
  }
  member.is_finished = station_.monitor.on_trip(breaker, fault.window, tick, fault.phases, fault.is_partial,
                                                ExternalTrip{started_at, member.has_input, is_shadow});
}

void FailureInitiator::on_shadow_trip(const ZoneConfig& zone, const Decision& decision, const Evidence& evidence) {
  for (Member& member : members_) {
    if (member.zone->config != &zone || (member.fault && !member.is_finished)) {
      continue;
    }
    member.fault = make_fault(member, decision.window, evidence, as_span(decision.breakers));
    if (!member.fault) {
      continue;
    }
    member.fault->is_from_shadow_trip = true;
    if (!station_.trip_inputs.has_valid_input(member.terminal_index)) {
      member.trip_tick = last_tick_;
      member.has_input = member.is_finished = false;
      has_pending_trip_ = true;
    }
  }
}

void FailureInitiator::discard_trips() {
  for (Member& member : members_) {
    member.fault.reset();
    member.is_finished = true;
  }
}

}  // namespace wabp
