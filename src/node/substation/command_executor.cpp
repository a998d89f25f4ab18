#include "node/substation/command_executor.hpp"

#include <utility>

#include "common/core/invariant.hpp"
#include "node/substation/decision_verifier.hpp"
#include "node/substation/trip_preconditions.hpp"
#include "protection/rule/breaker_selection.hpp"
#include "protection/rule/fault_rule.hpp"
#include "protection/rule/faulted_phases.hpp"

namespace wabp {
namespace {

/// An interlock that has examined no new tick for this long before the deadline was stalled, or its source was.
constexpr Duration kMaxExaminationInterval = 3ms;
/// After a longer stall, the breaker may have opened and reclosed since a retransmission.
constexpr Duration kMaxSendReportDelay = 30ms;

bool is_expiry(Verdict verdict) { return verdict == Verdict::past_deadline || verdict == Verdict::window_closed; }

/// Returns whether a disconnector may separate a breaker of `substation` from the failed breaker of `zone`.
bool has_far_disconnector(const ZoneConfig& zone, NodeId substation) {
  const auto is_own_breaker = [&](TerminalId id) {
    const auto breaker = std::ranges::find(zone.breakers, id, &ZoneTerminal::terminal);
    return breaker != zone.breakers.end() && breaker->substation == substation;
  };
  return std::ranges::any_of(zone.get_far_breakers(), [&](const FarBreakers& side) {
    return zone.terminals.front().substation != substation && std::ranges::any_of(side.breakers, is_own_breaker);
  });
}

/// Returns the first of the substation's records from `tick` on, or none if it has not measured that far.
std::span<const TerminalRecord> find_first_records(const StationServices& station, Tick tick) {
  const Tick last_tick =
      std::min(station.interlock.get_last_tick(), tick + static_cast<int>(RecordHistory::kTickCount) * 1ms);
  while (tick < last_tick && station.history.find_records(tick).empty()) {
    tick += 1ms;
  }
  return station.history.find_records(tick);
}

/// Returns why the far end of a breaker-failure stage trips nothing, or nullopt.
std::optional<Verdict> find_far_end_verdict(const StationServices& station, const ZoneConfig& zone,
                                            const Decision& decision, const Evidence& evidence) {
  if (!has_far_disconnector(zone, station.config.id)) {
    return std::nullopt;
  }
  const FarConnection connection =
      find_far_connection(zone, decision, evidence, station.config, find_first_records(station, evidence.tick));
  if (connection == FarConnection::connected) {
    return std::nullopt;
  }
  return connection == FarConnection::separated ? Verdict::isolated : Verdict::position_unproven;
}

}  // namespace

CommandExecutor::CommandExecutor(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                                 SubstationAuthority& authority, const OrderReceiver& order_receiver,
                                 FailureInitiator& failure_initiator, Timestamp started_at)
    : station_(station),
      area_(area),
      zones_(zones),
      authority_(authority),
      order_receiver_(order_receiver),
      failure_initiator_(failure_initiator),
      started_at_(started_at),
      executions_(zones.size()) {
  staged_decisions_.reserve(zones.size() * area.masters.size());
  held_commands_.reserve(zones.size() * area.masters.size());
  unsent_trips_.reserve(station.config.terminals.size());
}

std::optional<std::size_t> CommandExecutor::find_zone_index(ZoneId zone) const {
  const auto match = std::ranges::find_if(zones_, [&](const LocalZone& local) { return local.config->id == zone; });
  return match == zones_.end() ? std::nullopt : std::optional<std::size_t>(match - zones_.begin());
}

const TargetResult* CommandExecutor::find_execution(const Window& window) const {
  if (const std::optional<std::size_t> zone_index = find_zone_index(window.zone)) {
    for (const Execution& execution : executions_[*zone_index]) {
      if (execution.window == window && execution.result.epoch != Epoch{}) {
        return &execution.result;
      }
    }
  }
  return nullptr;
}

std::optional<Verdict> CommandExecutor::find_epoch_error(const Envelope& envelope, Epoch epoch, const EpochProof& proof,
                                                         Timestamp now) {
  if (epoch < get_current_epoch()) {
    return Verdict::stale_epoch;
  }
  if (epoch == Epoch{} || get_epoch_master(area_, epoch) != envelope.sender ||
      !authority_.verify_proof(epoch, proof, envelope.sent_at, now)) {
    return Verdict::unproven_epoch;
  }
  return std::nullopt;
}

void CommandExecutor::on_command(const Envelope& envelope, const Command& command, Timestamp now) {
  const std::optional<Verdict> epoch_error = find_epoch_error(envelope, command.content.epoch, command.proof, now);
  now = station_.endpoint.read_time(now);
  const Issuance issuance{envelope.sender, envelope.sent_at};
  if (!epoch_error) {
    judge_decision(issuance, command.content, now);
    return;
  }
  CommandEntry entry = make_entry(issuance, command.content, now);
  entry.verdict = *epoch_error;
  report_command(entry);
}

void CommandExecutor::on_staged_decision(NodeId master, const ProvenDecision& content, Timestamp now) {
  const Window& window = content.decision.window;
  if (!find_zone_index(window.zone)) {
    send_acknowledgement(master, window, Verdict::config_mismatch, now);
  } else if (get_epoch_master(area_, content.epoch) != master) {
    send_acknowledgement(master, window, Verdict::unproven_epoch, now);
  } else if (now > content.deadline || find_execution(window) != nullptr) {
    send_acknowledgement(master, window, Verdict::past_deadline, now);
  } else {
    std::erase_if(staged_decisions_, [&](const ProvenDecision& staged) {
      return staged.decision.window.zone == window.zone && get_epoch_master(area_, staged.epoch) == master;
    });
    staged_decisions_.push_back(content);
    process_staged_decisions(now);
  }
}

void CommandExecutor::process_staged_decisions(Timestamp now) {
  std::erase_if(staged_decisions_, [&](const ProvenDecision& content) { return try_release(content, now); });
}

bool CommandExecutor::try_release(const ProvenDecision& content, Timestamp now) {
  now = station_.endpoint.read_time(now);
  if (now > content.deadline || find_execution(content.decision.window) != nullptr) {
    return true;
  }
  if (!authority_.adopt_held_epoch(content.epoch, now)) {
    return false;
  }
  judge_decision({get_epoch_master(area_, content.epoch), now, true}, content, now);
  return true;
}

CommandExecutor::HeldCommand* CommandExecutor::find_held_command(NodeId master, ZoneId zone) {
  const auto held = std::ranges::find_if(held_commands_, [&](const HeldCommand& candidate) {
    return candidate.issuance.master == master && candidate.content.decision.window.zone == zone;
  });
  return held == held_commands_.end() ? nullptr : &*held;
}

void CommandExecutor::judge_decision(const Issuance& issuance, const ProvenDecision& content, Timestamp now) {
  CommandEntry entry = make_entry(issuance, content, now);
  const bool must_wait = execute_decision(content, entry);
  HeldCommand* held = find_held_command(issuance.master, content.decision.window.zone);
  const bool is_copy = held != nullptr && held->content.decision.window == content.decision.window &&
                       held->content.epoch == content.epoch;
  const bool is_waiting = is_copy && !held->final_verdict;
  if (must_wait) {
    if (is_waiting) {
      return;
    }
    if (held == nullptr) {
      held = &held_commands_.emplace_back();
    } else if (!held->final_verdict) {
      reject_waiting_command(*held, held->wait_reason, now);
    }
    *held = HeldCommand{
        issuance,     content, now, now, station_.interlock.get_last_tick(), station_.far_ends.get_received_count(),
        entry.verdict};
  } else if (is_waiting && (is_expiry(entry.verdict) || find_execution(content.decision.window) != nullptr)) {
    finish_waiting(*held, entry);
  } else {
    entry.verdict = is_copy && is_expiry(entry.verdict) ? *held->final_verdict : entry.verdict;
    report_command(entry);
  }
}

void CommandExecutor::finish_waiting(HeldCommand& held, CommandEntry& entry) {
  if (is_expiry(entry.verdict) && held.examined_at + kMaxExaminationInterval > std::min(entry.time, entry.deadline)) {
    entry.verdict = held.wait_reason;
  }
  entry.interlock_wait = {std::max(entry.time - held.verified_at, Duration{})};
  held.final_verdict = entry.verdict;
  report_command(entry);
}

void CommandExecutor::reject_waiting_command(HeldCommand& held, Verdict verdict, Timestamp now) {
  CommandEntry entry = make_entry(held.issuance, held.content, now);
  entry.verdict = verdict;
  finish_waiting(held, entry);
}

void CommandExecutor::process_waiting_commands(Timestamp now) {
  process_unsent_trips(now);
  for (HeldCommand& held : held_commands_) {
    const Tick tick = station_.interlock.get_last_tick();
    const std::uint64_t record_count = station_.far_ends.get_received_count();
    const bool has_new_data =
        std::exchange(held.far_end_record_count, record_count) != record_count || tick != held.examined_tick;
    if (held.final_verdict || (!has_new_data && now <= held.content.deadline)) {
      continue;
    }
    now = station_.endpoint.read_time(now);
    CommandEntry entry = make_entry(held.issuance, held.content, now);
    entry.verdict = Verdict::stale_epoch;
    if (held.content.epoch >= get_current_epoch() && execute_decision(held.content, entry)) {
      held.examined_at = tick == held.examined_tick ? held.examined_at : now;
      held.examined_tick = tick;
    } else {
      finish_waiting(held, entry);
    }
  }
}

void CommandExecutor::reject_waiting_commands(Timestamp now) {
  unsent_trips_.clear();
  for (HeldCommand& held : held_commands_) {
    if (!held.final_verdict) {
      reject_waiting_command(held, Verdict::bad_clock, now);
    }
  }
}

bool CommandExecutor::has_waiting_command() const {
  return !unsent_trips_.empty() ||
         std::ranges::any_of(held_commands_, [](const HeldCommand& held) { return !held.final_verdict; });
}

CommandEntry CommandExecutor::make_entry(const Issuance& issuance, const ProvenDecision& content, Timestamp now) const {
  return {.substation = station_.config.id,
          .master = issuance.master,
          .area = area_.id,
          .decision = content.decision,
          .epoch = content.epoch,
          .current_epoch = get_current_epoch(),
          .config_hash = content.config_hash,
          .issued_at = issuance.issued_at,
          .deadline = content.deadline,
          .time = now,
          .was_staged = issuance.was_staged};
}

Verdict CommandExecutor::verify_command(const ProvenDecision& content, Timestamp now, Evidence& evidence) const {
  const Window& window = content.decision.window;
  const std::optional<std::size_t> zone_index = find_zone_index(window.zone);
  if (!zone_index) {
    return Verdict::config_mismatch;
  }
  if (find_execution(window) != nullptr) {
    return Verdict::duplicate;
  }
  // An earlier run of this process may have executed the window.
  if (window.start < started_at_ && started_at_ <= now) {
    return Verdict::window_closed;
  }
  return verify_decision(content, zones_[*zone_index], area_.timing, station_, now, evidence);
}

bool CommandExecutor::execute_decision(const ProvenDecision& content, CommandEntry& entry) {
  const Timestamp now = entry.time;
  entry.verdict = verify_command(content, now, entry.evidence);
  if (entry.verdict != Verdict::executed) {
    return false;
  }
  const Window& window = content.decision.window;
  const std::size_t zone_index = find_zone_index(window.zone).value();
  const LocalZone& zone = zones_[zone_index];
  const ZoneSettings& settings = *zone.find_settings(content.config_hash);
  const Timestamp last_timely_time = std::min(content.deadline, get_window_close_time(window, settings, area_.timing));
  station_.far_ends.on_command(window.zone, last_timely_time);
  if (const std::optional<Verdict> error = find_readiness_error(*zone.config, order_receiver_)) {
    entry.verdict = *error;
    return false;
  }
  if (!station_.interlock.permits_trip(window, settings, entry.evidence, station_.history, station_.far_ends)) {
    entry.verdict = Verdict::not_persistent;
    return true;
  }
  if (has_far_disconnector(*zone.config, station_.config.id) &&
      find_first_records(station_, entry.evidence.tick).empty()) {
    entry.verdict = Verdict::position_unproven;
    return true;
  }
  check_execution(*zone.config, content, entry.evidence, now);
  entry.verdict = trip_breakers(*zone.config, settings, content, entry.evidence, now, last_timely_time);
  ExecutionHistory& history = executions_[zone_index];
  std::shift_right(history.begin(), history.end(), 1);
  history.front() = {window, {station_.config.id, entry.verdict, content.epoch, now}};
  return false;
}

void CommandExecutor::check_execution(const ZoneConfig& zone, const ProvenDecision& content, const Evidence& evidence,
                                      Timestamp now) const {
  check_invariant(content.epoch >= get_current_epoch() && content.epoch != Epoch{},
                  "a command of epoch {} was accepted under epoch {}", to_underlying(content.epoch),
                  to_underlying(get_current_epoch()));
  check_invariant(now <= content.deadline, "a command for zone {} was accepted {} ns after its deadline",
                  to_underlying(zone.id), (now - content.deadline).count());
  // The far end of a breaker-failure stage knows only its own breakers.
  Decision local_part;
  std::ranges::copy_if(as_span(content.decision.breakers), std::back_inserter(local_part.breakers), [&](TerminalId id) {
    return std::ranges::count(station_.config.terminals, id, &TerminalConfig::id) > 0;
  });
  check_decision(zone, local_part, evidence);
}

Verdict CommandExecutor::trip_breakers(const ZoneConfig& zone, const ZoneSettings& settings,
                                       const ProvenDecision& content, const Evidence& evidence, Timestamp now,
                                       Timestamp last_timely_time) {
  if (content.is_shadow || order_receiver_.get_orders().is_shadow_mode(zone.id) || is_shadow_stage(zone, evidence)) {
    failure_initiator_.on_shadow_trip(zone, content.decision, evidence);
    return Verdict::shadow;
  }
  if (const std::optional<Verdict> verdict = find_far_end_verdict(station_, zone, content.decision, evidence)) {
    return *verdict;
  }
  const bool is_withheld = station_.end_fault_guard.try_withhold_trip(zone, settings, content.decision, evidence,
                                                                      station_.interlock.get_last_tick());
  bool has_blocked = false;
  bool has_tripped = false;
  bool has_failed = false;
  // The process can be stalled between any two instructions.
  const auto is_late = [&] { return station_.endpoint.read_time(now) > last_timely_time; };
  for (const ZoneTerminal& breaker : zone.breakers) {
    if (breaker.substation != station_.config.id ||
        std::ranges::count(as_span(content.decision.breakers), breaker.terminal) == 0) {
      continue;
    }
    if (!content.commands_breaker(breaker.terminal) || order_receiver_.is_blocked(zone.id, breaker.terminal)) {
      has_blocked = true;
    } else if (is_withheld) {
      station_.lockouts.on_trip(breaker.terminal);
    } else if (is_late()) {
      return Verdict::interrupted;
    } else {
      has_tripped = true;
      station_.breaker_driver.trip_breaker(breaker.terminal, now);
      station_.lockouts.on_trip(breaker.terminal);
      const TripSignal signal{breaker.terminal, content.decision.window, find_faulted_phases(zone, evidence),
                              content.decision.breakers.size() < zone.breakers.size(), last_timely_time};
      // A breaker that got no signal has not failed, so its timer waits for a retransmission.
      if (station_.breaker_driver.has_failed_output()) {
        has_failed = true;
        station_.breaker_driver.set_send_deadline(breaker.terminal, last_timely_time);
        std::erase_if(unsent_trips_, [&](const TripSignal& other) { return other.breaker == signal.breaker; });
        unsent_trips_.push_back(signal);
      } else {
        on_trip_sent(signal, now);
      }
    }
  }
  if (has_failed) {
    return Verdict::trip_output_failed;
  }
  if (has_tripped && is_late()) {
    return Verdict::interrupted;
  }
  if (!has_blocked) {
    return is_withheld ? Verdict::isolated : Verdict::executed;
  }
  return has_tripped ? Verdict::partly_blocked : Verdict::blocked;
}

void CommandExecutor::on_trip_sent(const TripSignal& signal, Timestamp now) {
  station_.recorder.on_trip_signal(signal.breaker);
  station_.monitor.on_trip(signal.breaker, signal.window, now, signal.phases, signal.is_partial);
}

void CommandExecutor::process_unsent_trips(Timestamp now) {
  std::erase_if(unsent_trips_, [&](const TripSignal& signal) {
    now = station_.endpoint.read_time(now);
    if (now > signal.send_deadline + kMaxSendReportDelay || !station_.breaker_driver.has_sent_trip(signal.breaker)) {
      return now > signal.send_deadline;
    }
    on_trip_sent(signal, now);
    return true;
  });
}

void CommandExecutor::report_command(const CommandEntry& entry) {
  station_.recorder.on_command(entry);
  station_.log.append_entry(entry);
  ++verdict_counts_[to_underlying(entry.verdict)];
  send_acknowledgement(entry.master, entry.decision.window, entry.verdict, entry.time);
  if (entry.verdict == Verdict::executed) {
    send_acknowledgement(get_peer_master(area_, entry.master), entry.decision.window, entry.verdict, entry.time);
  } else if (entry.verdict == Verdict::config_mismatch) {
    config_mismatch_alarm_end_ = station_.clock_monitor.get_monotonic_time() + kAlarmHoldTime;
  } else if (entry.verdict == Verdict::forged_evidence || entry.verdict == Verdict::rule_not_satisfied) {
    invalid_command_alarm_end_ = station_.clock_monitor.get_monotonic_time() + kAlarmHoldTime;
  }
}

void CommandExecutor::send_acknowledgement(NodeId master, const Window& window, Verdict verdict, Timestamp now) {
  const TargetResult* execution = find_execution(window);
  const TargetResult rejection{station_.config.id, verdict, get_current_epoch(), now};
  station_.endpoint.send_message(master, Acknowledgement{window, execution != nullptr ? *execution : rejection}, now);
}

void CommandExecutor::add_status(SubstationStatus& status) const {
  std::ranges::transform(status.verdict_counts, verdict_counts_, status.verdict_counts.begin(), std::plus{});
  status.alarms.raise_if(Alarm::invalid_command,
                         station_.clock_monitor.get_monotonic_time() < invalid_command_alarm_end_);
  status.alarms.raise_if(Alarm::config_mismatch,
                         station_.clock_monitor.get_monotonic_time() < config_mismatch_alarm_end_);
}

}  // namespace wabp
