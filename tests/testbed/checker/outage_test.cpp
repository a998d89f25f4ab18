// Each exemption for a real outage is paired with the nearest case that it must not cover.

#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

class RealOutage : public ScriptedRun {
 protected:
  /// Each node has the host with its own index.
  RealOutage() {
    for (const NodeId node : record.hosts[0].nodes) {
      record.failures.hosts.push_back({.name = topology.node_names[to_underlying(node)], .nodes = {node}});
    }
  }

  Outage& add_outage(OutageKind kind, NodeId node, Timestamp from, Timestamp until = kNever) {
    return record.failures.outages.emplace_back(
        Outage{.kind = kind, .host_index = to_underlying(node), .nodes = {node}, .from = from, .until = until});
  }

  /// The record of the node ends at `from`, and it may have acted for 300 ms more.
  void lose_host(NodeId node, Timestamp from) {
    Outage& loss = add_outage(OutageKind::host_loss, node, from);
    loss.unobserved_until = from + 300ms;
    loss.is_disk_lost = true;
    record.archived_logs.push_back({from, make_node_log(node, logs[node])});
  }

  /// The west witness grants throughout, and the east one until `until`.
  void add_leader_term_with_lost_witness(Timestamp until, Timestamp claimed_until) {
    send_grant(kWest, kPrimaryEpoch, kStart - 1s, kEnd);
    send_grant(kEast, kPrimaryEpoch, kStart - 1s, until);
    send_claim(kPrimary, kPrimaryEpoch, kStart - 1s, claimed_until);
    add_trip();
    lose_host(kEast, until);
  }

  /// The middle substation starts a breaker-failure stage while its feed has an outage.
  void add_breaker_failure_stage() {
    add_leader_term();
    add_trip();
    add_trip(kBreakerFailureTrip);
    add_outage(OutageKind::feed, kMiddle, kInception, kInception + 1s).peer_index = 0;
  }
};

TEST_F(RealOutage, AClaimMayRestOnTheLostGrantsOfAWitness) {
  add_leader_term_with_lost_witness(kEnd - 1s, kEnd - 700ms);
  expect_no_violation();
}

TEST_F(RealOutage, AClaimMustNotOutlastTheUnobservedTimeOfAWitness) {
  add_leader_term_with_lost_witness(kEnd - 1s, kEnd - 699ms);
  expect_violation(Promise::p5, "without the grants");
}

TEST_F(RealOutage, ACommandMayLieInTheLostEndOfItsMastersRecord) {
  add_leader_term();
  lose_host(kPrimary, kInception - 100ms);
  add_trip({.is_command_sent = false});
  EXPECT_THAT(check_record().violations,
              testing::Not(testing::Contains(testing::Field(&Violation::promise, Promise::p1))));
}

TEST_F(RealOutage, NoCommandComesFromAMasterThatNobodyHears) {
  add_leader_term();
  lose_host(kPrimary, kInception - 500ms);
  add_trip({.is_command_sent = false});
  expect_violation(Promise::p1, "no command of primary");
}

TEST_F(RealOutage, AFaultWithALostExecutionIsUnobservedAndAloneMakesTheRunInvalid) {
  add_leader_term();
  lose_host(kMiddle, kInception - 50ms);
  add_trip({.targets = {kWest}});
  const Report report = expect_no_violation();
  EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::unobserved);
  EXPECT_EQ(get_exit_status(report), 3);
}

TEST_F(RealOutage, TheRemainingMasterStillOwesItsReport) {
  add_leader_term();
  lose_host(kStandby, kInception + 50ms);
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(RealOutage, TheReportsOfTwoLostMastersAreUnobserved) {
  add_leader_term();
  lose_host(kPrimary, kInception + 50ms);
  lose_host(kStandby, kInception + 50ms);
  EXPECT_EQ(expect_no_violation().faults.at(0).outcome, FaultOutcome::unobserved);
}

TEST_F(RealOutage, APartitionExplainsAMissLikeAnInjectedCut) {
  add_leader_term();
  add_refusal(kPrimary, {kWindow, RefusalReason::missing_frames, {kWest}});
  expect_violation(Promise::p4, "allowed it on time", {.is_strict = true});
  for (const NodeId master : {kPrimary, kStandby}) {
    add_outage(OutageKind::network, master, kInception - 1s, kInception + 1s).peer_index = to_underlying(kWest);
  }
  const Report report = expect_no_violation();
  EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::refused);
  EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("2 real outage(s) of the kind network")));
}

TEST_F(RealOutage, ATripSignalThatAnOutageHeldBackExplainsABreakerFailureStage) {
  add_breaker_failure_stage();
  BreakerOperation& operation = record.grid.breaker_operations.at(1);
  record.trip_signals = {{operation.breaker, operation.tripped_at, kInception + 1s}};
  operation.tripped_at = kInception + 1s;
  operation.opened_at = kInception + 1040ms;
  EXPECT_EQ(get_exit_status(expect_no_violation()), 0);
}

TEST_F(RealOutage, OnlyTheFirstTripSignalThatABreakerReceivesCounts) {
  add_breaker_failure_stage();
  BreakerOperation& operation = record.grid.breaker_operations.at(1);
  const Timestamp sent_at = operation.tripped_at;
  record.trip_signals = {{operation.breaker, sent_at, sent_at + 125ms},
                         {operation.breaker, sent_at + 100ms, sent_at + 130ms}};
  operation.tripped_at = sent_at + 125ms;
  operation.opened_at = sent_at + 165ms;
  expect_no_violation();
  record.trip_signals[1] = {operation.breaker, sent_at + 1ms, sent_at + 2ms};
  operation.tripped_at = sent_at + 2ms;
  operation.opened_at = sent_at + 42ms;
  expect_violation(Promise::p6, "that breaker had not failed");
}

TEST_F(RealOutage, AnOutageExplainsNoBreakerFailureStageAfterATimelyTripSignal) {
  add_breaker_failure_stage();
  const BreakerOperation& operation = record.grid.breaker_operations.at(1);
  record.trip_signals = {{operation.breaker, operation.tripped_at, operation.tripped_at}};
  expect_violation(Promise::p6, "that breaker had not failed");
}

TEST_F(RealOutage, AnOutageExplainsNoBreakerFailureStageOfAnUncommandedBreaker) {
  add_leader_term();
  add_trip({.targets = {kWest}});
  add_trip(kBreakerFailureTrip);
  add_outage(OutageKind::feed, kMiddle, kInception, kInception + 1s).peer_index = 0;
  expect_violation(Promise::p6, "that breaker had not failed");
}

TEST_F(RealOutage, ASavedMarkMayRestOnlyOnTheLostEndOfThePeersLog) {
  add_leader_term();
  lose_host(kStandby, kInception - 100ms);
  add_trip();
  logs[kStandby] = {};
  logs[kPrimary].saved_entry_count = 1;
  expect_no_violation();
  Outage& loss = record.failures.outages.back();
  loss.from = record.archived_logs.back().at = kInception - 1s;
  loss.unobserved_until = kInception - 700ms;
  expect_violation(Promise::p3, "as saved after the log of standby was lost");
  // This confirmation is of another log, such as the primary's before a new disk.
  record.traffic.confirmations.push_back(
      {.master = kStandby, .peer = kPrimary, .position = {.entry_count = 1, .digest = 1}, .sent_at = kStart});
  expect_violation(Promise::p3, "as saved after the log of standby was lost");
}

TEST_F(RealOutage, TheClockOfAHostWidensNoToleranceOfAnotherArea) {
  Topology& run_topology = record.description->topology;
  run_topology.areas.push_back({.id = AreaId{1}, .masters = {NodeId{5}, NodeId{6}}});
  run_topology.node_names.insert(run_topology.node_names.end(), {"other-primary", "other-standby"});
  record.hosts.push_back({.name = "other", .nodes = {NodeId{5}, NodeId{6}}, .clock_error = 50ms});
  add_leader_term();
  add_refusal(kWest, {kWindow, RefusalReason::missing_frames}, kInception + 1ms);
  add_trip();
  expect_violation(Promise::p2, "had been refused");
}

}  // namespace
}  // namespace wabp
