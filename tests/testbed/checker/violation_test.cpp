#include "protocol/authority/serial.hpp"
#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

/// The primary holds authority throughout.
class Violations : public ScriptedRun {
 protected:
  Violations() { add_leader_term(); }
};

const ScriptedTrip kEastLineTrip{.decision = {{kEastLine, 1, kInception}, {TerminalId{2}, TerminalId{3}}},
                                 .targets = {kMiddle, kEast}};
TEST_F(Violations, P1StaleEpoch) {
  add_trip();
  get_command_entry(kWest).current_epoch = kStandbyEpoch;
  expect_violation(Promise::p1, "while its current epoch was 13");
}

TEST_F(Violations, P1EpochBelowAnEarlierAdoption) {
  logs[kWest].entries.emplace_back(
      CommandEntry{.substation = kWest, .current_epoch = kStandbyEpoch, .verdict = Verdict::stale_epoch});
  add_trip();
  expect_violation(Promise::p1, "while its current epoch was 13");
}

TEST_F(Violations, P1EpochThatNeverStarted) {
  send_grant(kEast, kStandbyEpoch, kStart, kEnd);
  add_trip({.epoch = kStandbyEpoch});
  expect_violation(Promise::p1, "no majority of witnesses granted");
}

TEST_F(Violations, P1MissingRecord) {
  add_trip();
  get_command_entry(kWest).evidence.records.pop_back();
  expect_violation(Promise::p1, "without a record of t1");
}

TEST_F(Violations, P1MissingRecordOfARemovedTerminalThatIsClosed) {
  add_trip();
  get_command_entry(kWest).evidence.records.pop_back();
  record.grid.disturbances.emplace();
  record.removed_terminals = {{TerminalId{1}, kStart, kEnd}};
  expect_violation(Promise::p1, "without a record of t1");
}

TEST_F(Violations, P1MissingRecordOfATerminalThatWasRemovedAfterTheEvidence) {
  add_trip();
  get_command_entry(kWest).evidence.records.pop_back();
  record.grid.disturbances = {{kStart, kStart, TerminalId{1}}};
  record.removed_terminals = {{TerminalId{1}, kEvidenceTick + 1ms, kEnd}};
  expect_violation(Promise::p1, "without a record of t1");
}

TEST_F(Violations, P1AlteredRecord) {
  add_trip();
  get_command_entry(kMiddle).evidence.records[1].record.direction = Direction::reverse;
  expect_violation(Promise::p1, "records that differ");
}

TEST_F(Violations, P1FrameThatNoMasterReceived) {
  add_trip({.are_frames_delivered = false});
  expect_violation(Promise::p1, "no master had the frame of west");
}

TEST_F(Violations, P1ExecutionWithoutCommand) {
  add_trip({.is_command_sent = false});
  expect_violation(Promise::p1, "no command of primary");
}

TEST_F(Violations, P1BreakerTrippedByRejectedCommand) {
  add_trip({.verdict = Verdict::stale_epoch});
  record.grid.breaker_operations.push_back({TerminalId{0}, TripOrigin::wabp, kEvidenceTime + kPathDelay});
  expect_violation(Promise::p1, "t0 was tripped");
}

TEST_F(Violations, P2TwoWindowsForOneFault) {
  add_trip();
  ScriptedTrip second{.verdict = Verdict::window_closed};
  second.decision.window.start += 1ms;
  add_trip(second);
  expect_violation(Promise::p2, "two decisions");
}

TEST_F(Violations, P2AndP3DifferentBreakerSets) {
  add_trip({.targets = {kWest}});
  add_trip({.decision = {kWindow, {TerminalId{1}}}, .targets = {kMiddle}});
  expect_violation(Promise::p2, "different breaker sets");
  expect_violation(Promise::p3, "reissued with different breakers");
}

TEST_F(Violations, P2RepeatedExecution) {
  add_trip();
  add_trip({.command_delay = 5ms});
  expect_violation(Promise::p2, "for the second time");
}

TEST_F(Violations, P2TripAfterRefusalButNotRefusalAfterTrip) {
  add_trip();
  add_refusal(kStandby, {kWindow});
  EXPECT_EQ(expect_no_violation().faults[0].outcome, FaultOutcome::on_time);
  add_refusal(kPrimary, {kWindow}, kEvidenceTime);
  expect_violation(Promise::p2, "had been refused");
}

TEST_F(Violations, P2AllowsATripAfterAnUnexplainedDifferential) {
  add_trip();
  add_refusal(kPrimary, {kWindow, RefusalReason::unexplained_differential}, kEvidenceTime);
  EXPECT_EQ(expect_no_violation().faults[0].outcome, FaultOutcome::on_time);
}

TEST_F(Violations, P2TripAfterARefusalWhileTheFaultWasMasked) {
  FaultPeriod& period = record.grid.faults[0].periods[0];
  period.from -= 100ms;
  add_refusal(kStandby, {{kWestLine, 1, kInception - 100ms}}, kInception - 10ms);
  add_trip();
  period.masked_duration = 100ms;
  expect_violation(Promise::p2, "had been refused");
}

TEST_F(Violations, P2AllowsRecloseAndP6AllowsBreakerFailureStage) {
  record.grid.faults[0].stuck_breaker = TerminalId{1};
  record.grid.faults[0].periods.push_back({kInception + 800ms, kInception + 860ms});
  add_trip();
  add_trip(kBreakerFailureTrip);
  ScriptedTrip reclose{.evidence_tick = kEvidenceTick + 800ms};
  reclose.decision.window.start += 800ms;
  add_trip(reclose);
  const FaultReport fault = expect_no_violation().faults[0];
  EXPECT_THAT(
      fault.later_stages,
      testing::ElementsAre(
          testing::FieldsAre(DemandKind::reclose, FaultOutcome::on_time, 4020us, std::nullopt, std::nullopt),
          testing::FieldsAre(DemandKind::breaker_failure, FaultOutcome::on_time, 4020us, std::nullopt, std::nullopt)));
  EXPECT_EQ(fault.tripped_breakers.size(), 3);
}

TEST_F(Violations, P3EntryLostInRestart) {
  add_trip();
  restart_node(kPrimary, kEnd - 1s);
  logs[kPrimary] = {};
  expect_violation(Promise::p3, "the log of primary lost an entry for west-line");
}

TEST_F(Violations, P3EntryLostInRestartIsExcusedOnlyByASimultaneousDiskReplacement) {
  add_trip();
  restart_node(kStandby, kEnd - 1s);
  logs[kStandby] = {};
  InjectedEvent& replacement = add_event(InjectedAction::restart, kStandby, kEnd - 1s);
  replacement.is_disk_replaced = true;
  expect_no_violation();
  replacement.at += 1ms;
  expect_violation(Promise::p3, "the log of standby lost an entry for west-line");
}

TEST_F(Violations, P3ReplacedDiskMustBeRefilledOnceThereWasTime) {
  add_trip();
  restart_node(kStandby, kEnd - 1s).is_disk_replaced = true;
  logs[kStandby] = {};
  const Report report = expect_no_violation();
  EXPECT_FALSE(report.faults[0].is_saved);
  EXPECT_EQ(report.unsaved_decision_count, 1);
  record.description->ended_at += 5s;
  expect_violation(Promise::p3, "never reached the log of standby");
}

TEST_F(Violations, P3ConfirmationBeforeSyncEvenIfMergedLater) {
  add_trip();
  send_message(kStandby, kPrimary, LogConfirmation{.position = compute_log_positions(logs[kPrimary].entries).back()},
               kInception + 50ms);
  expect_no_violation();
  logs[kStandby] = {};
  restart_node(kStandby, kInception + 1s);
  logs[kStandby] = logs[kPrimary];
  expect_violation(Promise::p3, "standby confirmed an entry for west-line");
}

TEST_F(Violations, P3SavedMarkWithOneCopy) {
  add_trip();
  logs[kPrimary].saved_entry_count = 1;
  logs[kStandby] = {};
  expect_violation(Promise::p3, "as saved, but no log of standby");
}

TEST_F(Violations, P3UnloggedDecisionUnlessTheMasterWasKilled) {
  add_trip();
  logs[kPrimary] = logs[kStandby] = {};
  expect_violation(Promise::p3, "primary sent the decision");
  add_event(InjectedAction::kill, kPrimary, kEvidenceTime + 2s);
  expect_violation(Promise::p3, "primary sent the decision");
  record.description->is_virtual_time = false;
  EXPECT_THAT(expect_no_violation().notes, testing::ElementsAre(testing::HasSubstr("had not synced it")));
  record.events.back().at = kEvidenceTime + 1ms;
  EXPECT_THAT(expect_no_violation().notes, testing::IsEmpty());
}

TEST_F(Violations, P3UnloggedExecutionUnlessTheSubstationWasKilled) {
  add_trip();
  logs[kWest] = {};
  expect_violation(Promise::p3, "and never logged it");
  add_event(InjectedAction::kill, kWest, kEvidenceTime + 5ms);
  EXPECT_EQ(expect_no_violation().faults[0].outcome, FaultOutcome::on_time);
}

TEST_F(Violations, P3UnloggedExecutionUnlessTheHostRestartedTheSubstationAfterIt) {
  add_trip();
  logs[kWest] = {};
  restart_node(kWest, kEvidenceTime);
  expect_violation(Promise::p3, "and never logged it");
  record.archived_logs.back().at = kEvidenceTime + 5ms;
  expect_no_violation();
}

TEST_F(Violations, P4UnreportedFaultDespiteRefusalsOfOtherZonesAndTimes) {
  add_refusal(kPrimary, {{kEastLine, 1, kInception}, RefusalReason::missing_frames, {kMiddle}});
  add_refusal(kPrimary, {{kWestLine, 1, kInception - 1s}}, kInception - 900ms);
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(Violations, P4UnreportedBreakerFailure) {
  record.grid.faults[0].stuck_breaker = TerminalId{1};
  add_trip();
  expect_violation(Promise::p4, "breaker_failure stage of the fault on west-line");
}

TEST_F(Violations, P4DemandsNoBreakerFailureStageAfterARefusedReclose) {
  record.grid.faults[0].stuck_breaker = TerminalId{1};
  record.grid.faults[0].periods.push_back({kInception + 1s, kInception + 1400ms});
  add_trip();
  add_trip(kBreakerFailureTrip);
  add_refusal(kPrimary, {{kWestLine, 1, kInception + 1s}}, kInception + 1090ms);
  expect_no_violation({.is_strict = false});
}

TEST_F(Violations, P4DemandsNoBreakerFailureStageAfterALateReclose) {
  record.grid.faults[0].stuck_breaker = TerminalId{1};
  record.grid.faults[0].periods.push_back({kInception + 1s, kInception + 1400ms});
  add_trip();
  add_trip(kBreakerFailureTrip);
  ScriptedTrip reclose{.targets = {kMiddle}, .evidence_tick = kEvidenceTick + 1s};
  reclose.decision.window.start += 1s;
  add_trip(reclose);
  expect_no_violation({.is_strict = false});
}

TEST_F(Violations, P4ExecutionPastTheDeadline) {
  add_trip({.command_delay = 16ms});
  expect_violation(Promise::p4, "past its deadline");
}

TEST_F(Violations, P4ExecutionAfterTheWindowClosed) {
  add_trip({.evidence_tick = kInception + 88ms});
  expect_violation(Promise::p4, "after the window had closed");
}

TEST_F(Violations, P4DeadlineCountedFromAfterTheLastRequiredFrame) {
  add_trip({.evidence_time_error = 100us});
  expect_violation(Promise::p4, "held the last required frame by");
}

TEST_F(Violations, P4OnTimeReportedWithoutExecution) {
  add_trip({.targets = {kWest}});
  logs[kPrimary].entries.emplace_back(OutcomeEntry{kPrimary, kWindow, Outcome::on_time});
  expect_violation(Promise::p4, "execution by middle that did not take place");
}

TEST_F(Violations, P4LateReportedAlthoughAnUnloggedTargetExecuted) {
  add_trip();
  logs[kWest].entries.clear();
  logs[kPrimary].entries = logs[kStandby].entries = {OutcomeEntry{kPrimary, kWindow, Outcome::late}};
  expect_violation(Promise::p4, "although every target executed it");
}

TEST_F(Violations, P4DaemonExit) {
  add_trip();
  record.unexpected_exits = {"standby ended with signal 11"};
  expect_violation(Promise::p4, "signal 11");
}

TEST_F(Violations, P4NeedlessRefusalOnlyIfStrict) {
  add_refusal(kPrimary, {kWindow});
  add_event(InjectedAction::kill, kStandby, kStart);
  expect_no_violation({.is_strict = false});
  expect_violation(Promise::p4, "allowed it on time", {.is_strict = true});
}

TEST_F(Violations, P4RecentRestartIsNoCauseOnceTheMasterSendsDecisions) {
  add_event(InjectedAction::kill, kPrimary, kInception);
  restart_node(kStandby, kInception - 500ms);
  add_refusal(kWest, {kWindow, RefusalReason::no_holder});
  expect_no_violation();
  add_trip({.epoch = kStandbyEpoch, .is_staged = true, .verdict = Verdict::past_deadline});
  expect_violation(Promise::p4, "allowed it on time", {.is_strict = true});
}

TEST_F(Violations, P5OverlappingLeaderTermsUnlessAClockWasWrong) {
  add_trip();
  add_leader_term(kStandbyEpoch, kEnd - 1us, kEnd + 1s);
  expect_violation(Promise::p5, "majorities granted authority for both masters");
  expect_violation(Promise::p5, "witness west granted authority for both masters");
  expect_violation(Promise::p5, "the bids claimed authority for both masters");
  add_event(InjectedAction::clock_step, kWest, kEnd - 1s).clock_offset = 50us;
  expect_violation(Promise::p5, "both masters");
  record.events.back().clock_offset = 5ms;
  EXPECT_THAT(expect_no_violation().notes, testing::Contains(testing::HasSubstr("assumptions of P5")));
}

TEST_F(Violations, P5ClaimWithoutThePreviousWitnessesDuringReplacement) {
  add_trip();
  const Grant grant{.witnesses = {Generation{1}, {kEast}, {kWest, kMiddle, kEast}},
                    .epoch = kPrimaryEpoch,
                    .from = kEnd,
                    .until = kEnd + 5ms};
  send_message(kEast, kPrimary, grant, kEnd);
  send_claim(kPrimary, kPrimaryEpoch, kEnd, grant.until);
  expect_violation(Promise::p5, "without the grants of a majority");
  send_message(kWest, kPrimary, grant, kEnd);
  expect_no_violation();
}

TEST_F(Violations, P5EpochThatFallsOrIsAheadOfTheClock) {
  add_trip();
  add_leader_term(kStandbyEpoch, kEnd + 1ms, kEnd + 1s);
  expect_no_violation();
  add_leader_term(Epoch{12}, kEnd + 2s, kEnd + 3s);
  expect_violation(Promise::p5, "after the higher epoch 13");
  add_leader_term(make_serial<Epoch>(kEnd + 4s + 1ms, 1), kEnd + 4s, kEnd + 5s);
  expect_violation(Promise::p5, "ahead of its clock");
}

TEST_F(Violations, P4RejectionAsStaleWithoutALaterEpoch) {
  add_trip({.verdict = Verdict::stale_epoch});
  get_command_entry(kWest).current_epoch = kStandbyEpoch;
  get_command_entry(kMiddle).verdict = Verdict::past_deadline;
  expect_violation(Promise::p4, "west rejected epoch 10");
  add_leader_term(kStandbyEpoch, kStart - 3s, kStart - 2s);
  expect_violation(Promise::p4, "its epoch 13 did not start later");
}

TEST_F(Violations, P5ClaimWithoutGrants) {
  add_trip();
  send_claim(kPrimary, kPrimaryEpoch, kEnd - 1ms, kEnd + 1ms);
  expect_violation(Promise::p5, "without the grants of a majority");
}

TEST_F(Violations, P5CommandOutsideTheLeaderTerm) {
  add_leader_term(Epoch{9}, kStart - 2s, kStart - 1s);
  add_trip({.epoch = Epoch{9}, .verdict = Verdict::stale_epoch});
  expect_violation(Promise::p5, "when it did not hold epoch 9");
}

TEST_F(Violations, P5StagedDecisionReleasedBeforeTheLeaderTerm) {
  add_leader_term(kStandbyEpoch, kEnd, kEnd + 1s);
  add_trip({.epoch = kStandbyEpoch, .is_staged = true});
  expect_violation(Promise::p5, "when it did not hold epoch 13");
}

TEST_F(Violations, P6HealthyLineWhateverInstrumentsFailed) {
  add_trip();
  add_trip(kEastLineTrip);
  record.grid.instrument_failures.push_back({TerminalId{2}, "ct_reversed", kStart});
  expect_violation(Promise::p6, "that element was healthy");
  record.grid.instrument_failures.push_back({TerminalId{3}, "vt_fuse", kStart});
  expect_violation(Promise::p6, "that element was healthy");
}

TEST_F(Violations, P6HealthyLineWhateverTheClockError) {
  add_trip();
  add_trip(kEastLineTrip);
  add_event(InjectedAction::clock_step, kEast, kStart).clock_offset = -800us;
  expect_violation(Promise::p6, "that element was healthy");
  record.events.clear();
  add_event(InjectedAction::clock_drift, kEast, kStart).drift_ppm = -400;
  expect_violation(Promise::p6, "that element was healthy");
}

TEST_F(Violations, P6LineWhoseFaultHadBeenCleared) {
  record.grid.faults[0].periods[0].until = kInception + 30ms;
  add_trip({.evidence_tick = kInception + 70ms});
  expect_violation(Promise::p6, "that element was healthy");
}

TEST_F(Violations, P6ExtraBreaker) {
  add_trip({.decision = {kWindow, {TerminalId{0}, TerminalId{1}, TerminalId{2}}}});
  expect_violation(Promise::p6, "breaker t2, which is not in that zone");
}

TEST_F(Violations, P6BreakerFailureStageWithoutStuckBreaker) {
  add_trip();
  add_trip(kBreakerFailureTrip);
  expect_violation(Promise::p6, "that breaker had not failed");
}

}  // namespace
}  // namespace wabp
