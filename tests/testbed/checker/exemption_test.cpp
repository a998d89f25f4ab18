#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

class ExemptionLimits : public ScriptedRun {
 protected:
  ExemptionLimits() { add_leader_term(); }
};

TEST_F(ExemptionLimits, ClockStepDoesNotMatchAHealthyTripToAnotherFault) {
  // No clock showed the evidence tick during the fault.
  record.grid.faults[0].periods[0] = {kInception + 1s, kInception + 1400ms};
  add_refusal(kPrimary, {{kWestLine, 1, kInception + 1s}}, kInception + 1090ms);
  add_trip({.targets = {kWest}});
  expect_violation(Promise::p6, "healthy");
  add_event(InjectedAction::clock_step, kMiddle, kInception - 500ms).clock_offset = 2s;
  expect_violation(Promise::p6, "healthy");
}

TEST_F(ExemptionLimits, RefusalOfAWindowThatStartsBeforeInceptionIsFinal) {
  record.grid.faults[0].periods[0].from -= 100ms;
  add_refusal(kPrimary, {{kWestLine, 1, kInception - 101ms}}, kInception - 11ms);
  add_trip();
  expect_violation(Promise::p2, "had been refused");
}

TEST_F(ExemptionLimits, RefusalOfATimeThatAClockCorrectionSkippedConcernsNoLaterFault) {
  add_event(InjectedAction::clock_step, kWest, kInception - 900ms).clock_offset = -700ms;
  add_event(InjectedAction::clock_step, kWest, kInception - 500ms).clock_offset = 700ms;
  record.grid.faults[0].periods[0].from -= 100ms;
  add_leader_term();
  add_trip();
  add_refusal(kWest, {{kWestLine, 1, kInception - 790ms}}, kInception - 11ms);
  expect_no_violation();
  add_refusal(kWest, {{kWestLine, 1, kInception - 90ms}}, kInception - 11ms);
  expect_violation(Promise::p2, "had been refused");
}

TEST_F(ExemptionLimits, PartlyBlockedTripOfAHealthyZoneIsAViolation) {
  record.grid.faults.clear();
  add_trip({.verdict = Verdict::partly_blocked});
  record.grid.breaker_operations.push_back({TerminalId{0}, TripOrigin::wabp, kEvidenceTime + kPathDelay});
  expect_violation(Promise::p6, "healthy");
}

TEST_F(ExemptionLimits, SavedDecisionSurvivesTwoSeparateDiskLosses) {
  add_trip();
  restart_node(kPrimary, kStart + 3s).is_disk_replaced = true;
  logs[kPrimary] = {};
  restart_node(kStandby, kStart + 6900ms).is_disk_replaced = true;
  logs[kStandby] = {};
  expect_violation(Promise::p3, "");
}

TEST_F(ExemptionLimits, DecisionMayVanishWithBothDisksAtOnce) {
  add_trip();
  for (const NodeId master : {kPrimary, kStandby}) {
    restart_node(master, kStart + 6s + 100ms * to_underlying(master)).is_disk_replaced = true;
    logs[master] = {};
  }
  expect_no_violation();
}

TEST_F(ExemptionLimits, RefusalFromAClockThatWasAheadConcernsAnEarlierWindow) {
  add_event(InjectedAction::clock_step, kWest, kInception - 900ms).clock_offset = 800ms;
  add_event(InjectedAction::clock_step, kWest, kInception - 700ms).clock_offset = -800ms;
  add_refusal(kWest, {{kWestLine, 1, kInception + 10ms}, RefusalReason::no_holder}, kInception - 300ms);
  add_refusal(kMiddle, {kWindow, RefusalReason::no_holder}, kInception - 300ms);
  add_trip();
  expect_no_violation();
}

TEST_F(ExemptionLimits, ClockOffsetDoesNotExcuseAHealthyTrip) {
  record.grid.faults.clear();
  add_trip();
  InjectedEvent& drift = add_event(InjectedAction::clock_drift, kWest, kStart + 1400ms);
  drift.drift_ppm = -8000;
  drift.until = drift.at + 100ms;
  expect_violation(Promise::p6, "healthy");
  restart_node(kWest, kStart + 1600ms);
  expect_violation(Promise::p6, "healthy");
  record.events.resize(1);
  record.events[0].at = kStart + 1s;
  record.events[0].until = kStart + 1100ms;
  expect_violation(Promise::p6, "healthy");
}

TEST_F(ExemptionLimits, FaultOnOpeningBreakersDoesNotExcuseTheirHealthyTrip) {
  add_trip();
  record.grid.faults[0].periods[0] = {kInception + 30ms, kInception + 55ms};
  EXPECT_THAT(check_record().violations, testing::ElementsAre(testing::Field(&Violation::promise, Promise::p6)));
  record.grid.faults[0].periods[0].until = kInception + 333ms;
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(ExemptionLimits, BlownVtFuseDoesNotExcuseARefusedLine) {
  add_refusal(kPrimary, {kWindow});
  record.grid.instrument_failures = {{TerminalId{0}, "ct_open", kStart}};
  expect_no_violation();
  record.grid.instrument_failures[0].kind = "vt_fuse";
  expect_violation(Promise::p4, "allowed it on time", {.is_strict = true});
}

TEST_F(ExemptionLimits, FailureAfterTheDeadlineDoesNotExcuseALateFault) {
  add_trip({.targets = {kWest}});
  add_event(InjectedAction::kill, kMiddle, kEvidenceTime + 1ms);
  expect_no_violation();
  record.events[0].at = kEvidenceTime + 16ms;
  expect_violation(Promise::p4, "allowed it on time", {.is_strict = true});
}

TEST_F(ExemptionLimits, DeadMastersDoNotExcuseAnUnreportedBreakerFailure) {
  record.grid.faults[0].stuck_breaker = TerminalId{1};
  add_trip();
  add_event(InjectedAction::kill, kPrimary, kInception + 50ms).targets.push_back(kStandby);
  expect_violation(Promise::p4, "breaker_failure stage");
  add_event(InjectedAction::kill, kMiddle, kInception + 50ms);
  expect_no_violation();
}

TEST_F(ExemptionLimits, RefusalDoesNotMakeABreakerFailureStageDue) {
  record.grid.faults[0].stuck_breaker = TerminalId{1};
  record.grid.faults[0].periods[0].until = kInception + 50ms;
  add_trip();
  add_refusal(kPrimary, {{kBreakerFailure, 2, kInception}});
  EXPECT_THAT(expect_no_violation().faults[0].later_stages, testing::IsEmpty());
}

TEST_F(ExemptionLimits, BreakerFailureStageIsDueOnceTheCurrentReturnsForOneCycle) {
  record.grid.faults[0].stuck_breaker = TerminalId{1};
  const Timestamp cleared_at = record.grid.faults[0].periods[0].until.value();
  add_trip();
  record.grid.stuck_breaker_gaps = {{TerminalId{1}, kInception + 50ms, cleared_at - 20ms}};
  expect_no_violation();
  record.grid.stuck_breaker_gaps[0].until = cleared_at - 21ms;
  expect_violation(Promise::p4, "breaker_failure stage");
  record.grid.stuck_breaker_gaps = {{TerminalId{0}, kInception, cleared_at}};
  expect_violation(Promise::p4, "breaker_failure stage");
}

TEST_F(ExemptionLimits, RefusalBeforeStartCoversOnlyItsInterval) {
  add_event(InjectedAction::kill, kPrimary, kInception).targets = {kPrimary, kStandby, kWest, kMiddle};
  const Refusal refusal{{kWestLine, 1, kInception - 900ms}, RefusalReason::before_start, {kWest}};
  add_refusal(kPrimary, refusal, kInception + 600ms);
  add_refusal(kWest, refusal, kInception + 410ms);
  expect_violation(Promise::p4, "neither decided nor refused");
  add_refusal(kWest, refusal, kInception + 411ms);
  EXPECT_EQ(expect_no_violation({.is_strict = false}).faults[0].outcome, FaultOutcome::refused);
}

TEST_F(ExemptionLimits, RestartDoesNotExcuseALateDecisionOnceTheAreaHasAHolder) {
  restart_node(kPrimary, kInception - 300ms);
  restart_node(kStandby, kInception - 300ms);
  add_trip({.verdict = Verdict::past_deadline});
  expect_violation(Promise::p4, "allowed it on time", {.is_strict = true});
}

TEST_F(ExemptionLimits, RefusalBeforeStartDoesNotExcuseARunningNode) {
  add_refusal(kWest, {{kWestLine, 1, kInception - 900ms}, RefusalReason::before_start, {kWest}}, kInception + 7s);
  std::vector<NodeId>& killed_nodes = add_event(InjectedAction::kill, kWest, kInception).targets;
  for (const NodeId running_node : {kPrimary, kStandby, kMiddle}) {
    killed_nodes = {kPrimary, kStandby, kWest, kMiddle};
    std::erase(killed_nodes, running_node);
    expect_violation(Promise::p4, "neither decided nor refused");
  }
}

TEST_F(ExemptionLimits, OpenStuckBreakerNeedsNoBreakerFailureStage) {
  record.grid.faults[0].stuck_breaker = TerminalId{1};
  record.grid.faults[0].necessary_breakers = {TerminalId{0}};
  add_trip();
  expect_no_violation();
}

TEST_F(ExemptionLimits, RefusalIsExcusedOnlyIfEachMasterIsCutFromAnEnd) {
  add_refusal(kPrimary, {kWindow});
  send_message(kWest, kPrimary, MasterHeartbeat{}, kInception, {.is_cut = true});
  expect_violation(Promise::p4, "allowed it on time", {.is_strict = true});
  send_message(kMiddle, kStandby, MasterHeartbeat{}, kInception, {.is_cut = true});
  EXPECT_THAT(expect_no_violation().faults[0].miss_cause, testing::HasSubstr("each master"));
}

TEST_F(ExemptionLimits, WindowThatClosedAtInceptionDoesNotReportTheFault) {
  add_refusal(kPrimary, {{kWestLine, 1, kInception - 90ms}}, kInception);
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(ExemptionLimits, DecisionOfARestartedMasterWithASlowClockIsNotItsFirstEvidence) {
  add_trip();
  add_event(InjectedAction::clock_step, kPrimary, kInception + 20ms).clock_offset = -40ms;
  add_event(InjectedAction::restart, kPrimary, kInception + 20ms);
  DecisionEntry repeated = std::get<DecisionEntry>(*std::ranges::find_if(
      logs[kPrimary].entries, [](const auto& entry) { return std::holds_alternative<DecisionEntry>(entry); }));
  repeated.evidence_at = repeated.sent_at = kInception - 15ms;
  logs[kPrimary].entries.emplace_back(repeated);
  EXPECT_EQ(expect_no_violation().faults[0].outcome, FaultOutcome::on_time);
  // The clock showed this time before the restart too, after the measurement and before the deadline's start.
  repeated.evidence_at = repeated.sent_at = kEvidenceTime - 1ms;
  logs[kPrimary].entries.emplace_back(repeated);
  expect_violation(Promise::p4, "counted the deadline");
}

class RepeatedTick : public ExemptionLimits {
 protected:
  /// Delivers the frames of kEvidenceTick `lead` before that tick.
  void send_early_frames(Duration lead) {
    for (const NodeId substation : {kWest, kMiddle}) {
      send_message(substation, kPrimary, Frame{.tick = kEvidenceTick}, kEvidenceTick - lead - kPathDelay);
    }
  }
};

TEST_F(RepeatedTick, FrameThatAMasterDropsAsEarlyDoesNotStartTheDeadline) {
  send_early_frames(31ms);
  add_trip();
  EXPECT_EQ(expect_no_violation().faults[0].outcome, FaultOutcome::on_time);
}

TEST_F(RepeatedTick, FrameThatAMasterAcceptsStartsTheDeadline) {
  send_early_frames(30ms);
  add_trip();
  expect_violation(Promise::p4, "counted the deadline");
}

TEST_F(RepeatedTick, SecondDeliveryStartsTheDeadline) {
  send_early_frames(900ms);
  add_trip({.evidence_time_error = 1ms});
  expect_violation(Promise::p4, "counted the deadline");
}

TEST_F(RepeatedTick, OnlyASecondFaultExcusesTheDeadlinesOfAWindow) {
  add_trip({.evidence_time_error = 1ms});
  InjectedEvent& step = add_event(InjectedAction::clock_step, kPrimary, kInception + 1s);
  step.targets = record.hosts[0].nodes;
  step.clock_offset = clock_offset = -2s;
  const ProvenDecision content{.decision = ScriptedTrip{}.decision,
                               .epoch = kPrimaryEpoch,
                               .deadline = kEvidenceTime + 15ms,
                               .evidence_tick = kEvidenceTick};
  send_message(kPrimary, kWest, Command{content}, kEvidenceTime + 2s);
  expect_violation(Promise::p4, "counted the deadline");
  record.grid.faults.push_back(record.grid.faults[0]);
  record.grid.faults[1].periods[0] = {kInception + 2s, kInception + 2333ms};
  EXPECT_THAT(check_record().violations,
              testing::Each(testing::Field(&Violation::detail, testing::Not(testing::HasSubstr("counted the")))));
}

TEST_F(ExemptionLimits, OnlyAStallAtTheDeliveryExcusesALaterDeadline) {
  record.description->is_virtual_time = false;
  add_trip({.evidence_time_error = 20ms});
  record.hosts[0].stalls = {{kEvidenceTime, 20ms}};
  expect_no_violation();
  record.hosts[0].stalls[0].at += 1s;
  expect_violation(Promise::p4, "counted the deadline");
}

}  // namespace
}  // namespace wabp
