#include "testbed/checker/scripted_run.hpp"

#include "protocol/orders/order_signature.hpp"

namespace wabp {

ScriptedRun::ScriptedRun() {
  record.description = {"scripted", 1, true, kStart, kEnd, topology};
  record.hosts = {{.name = "host", .nodes = {kWest, kMiddle, kEast, kPrimary, kStandby}}};
  record.grid.faults = {{.zone = kWestLine,
                         .type = "ag",
                         .periods = {{kInception, kInception + 333ms, TripOrigin::backup_relay}},
                         .necessary_breakers = {TerminalId{0}, TerminalId{1}}}};
  for (const NodeId source : record.hosts[0].nodes) {
    logs[source] = {};
    for (const NodeId destination : record.hosts[0].nodes) {
      send_message(source, destination, MasterHeartbeat{}, kStart - 1s);
    }
  }
}

void ScriptedRun::add_leader_term(Epoch epoch, Timestamp from, Timestamp until) {
  send_grant(kWest, epoch, from, until);
  send_grant(kMiddle, epoch, from, until);
  send_claim(get_epoch_master(topology.areas[0], epoch), epoch, from, until);
}

void ScriptedRun::add_trip(const ScriptedTrip& trip) {
  const NodeId master = get_epoch_master(topology.areas[0], trip.epoch);
  const ZoneConfig& zone = topology.zones.at(to_underlying(trip.decision.window.zone));
  Evidence evidence{trip.evidence_tick};
  for (const ZoneTerminal& terminal : zone.terminals) {
    evidence.records.push_back({.record = {.terminal = terminal.terminal, .direction = Direction::forward}});
    for (const NodeId receiver : topology.areas[0].masters) {
      send_message(terminal.substation, receiver, Frame{.tick = trip.evidence_tick}, trip.evidence_tick,
                   {.delay = kPathDelay, .is_cut = !trip.are_frames_delivered});
    }
  }
  const Timestamp evidence_at = trip.evidence_tick + kPathDelay + trip.evidence_time_error;
  const Timestamp sent_at = evidence_at + 20us;
  const Timestamp received_at = sent_at + trip.command_delay;
  for (const NodeId node : topology.areas[0].masters) {
    logs[node].entries.emplace_back(DecisionEntry{.master = master,
                                                  .decision = trip.decision,
                                                  .evidence = evidence,
                                                  .evidence_at = evidence_at,
                                                  .sent_at = sent_at});
  }
  const ProvenDecision content{.decision = trip.decision,
                               .epoch = trip.epoch,
                               .deadline = evidence_at + 15ms,
                               .evidence_tick = trip.evidence_tick};
  for (const NodeId target : trip.targets) {
    if (trip.is_command_sent) {
      send_message(master, target, trip.is_staged ? Message{StagedDecision{content}} : Message{Command{content}},
                   sent_at, {.delay = trip.command_delay});
    }
    logs[target].entries.emplace_back(CommandEntry{.substation = target,
                                                   .master = master,
                                                   .decision = trip.decision,
                                                   .evidence = evidence,
                                                   .epoch = trip.epoch,
                                                   .current_epoch = trip.epoch,
                                                   .issued_at = trip.is_staged ? received_at : sent_at,
                                                   .deadline = content.deadline,
                                                   .time = received_at,
                                                   .was_staged = trip.is_staged,
                                                   .verdict = trip.verdict});
    send_message(target, master, Acknowledgement{trip.decision.window, {target, trip.verdict, trip.epoch, received_at}},
                 received_at);
    for (const ZoneTerminal& breaker : zone.breakers) {
      if (breaker.substation == target && trip.verdict == Verdict::executed) {
        record.grid.breaker_operations.push_back({breaker.terminal, TripOrigin::wabp, received_at, received_at + 40ms});
      }
    }
  }
}

void ScriptedRun::add_refusal(NodeId reporter, const Refusal& refusal, Timestamp time) {
  logs[reporter].entries.emplace_back(RefusalEntry{.reporter = reporter, .refusal = refusal, .time = time});
}

InjectedEvent& ScriptedRun::add_event(InjectedAction action, NodeId target, Timestamp at) {
  return record.events.emplace_back(InjectedEvent{.action = action, .targets = {target}, .at = at});
}

InjectedEvent& ScriptedRun::restart_node(NodeId node, Timestamp at) {
  add_event(InjectedAction::kill, node, at - 1ms);
  record.archived_logs.push_back({at, make_node_log(node, logs[node])});
  return add_event(InjectedAction::restart, node, at);
}

OrderEntry ScriptedRun::make_order_entry(const OperatorOrder& order) {
  const OperatorKey key{.name = "operator"};
  record.description->topology.areas[0].operators = {make_operator_config(key)};
  return {.signed_order = sign_order(order, key)};
}

Report ScriptedRun::check_record(const CheckOptions& options) {
  merge_traffic_record(record.traffic, recorder.take_record());
  record.final_logs.clear();
  for (const auto& [node, contents] : logs) {
    record.final_logs.push_back(make_node_log(node, contents));
  }
  return check_run(record, options);
}

void ScriptedRun::expect_violation(Promise promise, const std::string& text, const CheckOptions& options) {
  const Report report = check_record(options);
  EXPECT_THAT(report.violations, testing::Contains(testing::FieldsAre(promise, testing::HasSubstr(text))));
  EXPECT_EQ(get_exit_status(report), 1);
}

Report ScriptedRun::expect_no_violation(const CheckOptions& options) {
  Report report = check_record(options);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  return report;
}

void PrintTo(const Violation& violation, std::ostream* stream) {
  *stream << get_name(violation.promise) << ": " << violation.detail;
}

}  // namespace wabp
