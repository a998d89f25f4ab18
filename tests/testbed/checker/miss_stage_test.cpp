#include "testbed/checker/report_json.hpp"
#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

class MissStageTest : public ScriptedRun {
 protected:
  MissStageTest() { add_leader_term(); }

  void expect_stage(MissStage expected_stage) {
    const FaultReport fault = check_record().faults.at(0);
    ASSERT_TRUE(fault.miss_stage) << get_name(fault.outcome);
    EXPECT_EQ(get_name(*fault.miss_stage), get_name(expected_stage));
  }

  /// Both substations judge a timely command `delay` after its scheduled delivery.
  void add_trip_judged_after(Duration delay) {
    add_trip({.verdict = Verdict::past_deadline});
    get_command_entry(kWest).time += delay;
    get_command_entry(kMiddle).time += delay;
  }

  /// Sends the decision of `master` to both substations, `send_delay` after its evidence.
  void send_decision(NodeId master, bool is_staged, Duration send_delay, InjectedConditions path = {kPathDelay}) {
    const ProvenDecision content{.decision = ScriptedTrip{}.decision,
                                 .epoch = master == kPrimary ? kPrimaryEpoch : kStandbyEpoch,
                                 .deadline = kEvidenceTime + 15ms,
                                 .evidence_tick = kEvidenceTick};
    logs[master].entries.emplace_back(DecisionEntry{
        .master = master, .decision = content.decision, .evidence = {kEvidenceTick}, .evidence_at = kEvidenceTime});
    for (const NodeId target : {kWest, kMiddle}) {
      send_message(master, target, is_staged ? Message{StagedDecision{content}} : Message{Command{content}},
                   kEvidenceTime + send_delay, path);
    }
  }
};

TEST_F(MissStageTest, TimelyTripHasNoStage) {
  add_trip();
  EXPECT_EQ(check_record().faults.at(0).miss_stage, std::nullopt);
}

TEST_F(MissStageTest, MissingFramesAreInTheReportAndTheSummary) {
  add_refusal(kPrimary, {kWindow, RefusalReason::missing_frames, {kWest}});
  const Report report = check_record();
  const ReportJson json = make_report_json(record, report);
  EXPECT_EQ(json["faults"][0]["miss_stage"], "frames");
  EXPECT_EQ(json["summary"]["miss_stages"]["frames"], 1);
  EXPECT_EQ(json["areas"][0]["miss_stages"]["network"], 0);
  EXPECT_THAT(format_summary(json), testing::HasSubstr("Misses by stage: frames 1, master 0"));
}

TEST_F(MissStageTest, StalledFeed) {
  add_refusal(kPrimary, {kWindow, RefusalReason::missing_frames, {kWest}});
  add_event(InjectedAction::feed_stall, kWest, kInception - 300ms).until = kInception + 300ms;
  expect_stage(MissStage::testbed);
}

TEST_F(MissStageTest, RefusalWithoutAHolder) {
  add_refusal(kWest, {kWindow, RefusalReason::no_holder});
  expect_stage(MissStage::authority);
}

TEST_F(MissStageTest, RefusalWithBothMastersDown) {
  add_refusal(kWest, {kWindow, RefusalReason::no_holder});
  add_event(InjectedAction::kill, kPrimary, kInception - 1s);
  add_event(InjectedAction::kill, kStandby, kInception - 1s);
  expect_stage(MissStage::master);
}

TEST_F(MissStageTest, SlowMaster) {
  send_decision(kPrimary, false, 14ms);
  expect_stage(MissStage::master);
}

TEST_F(MissStageTest, HolderWaitsForItsGrants) {
  send_decision(kPrimary, true, 100us);
  send_decision(kPrimary, false, 14ms);
  expect_stage(MissStage::authority);
}

TEST_F(MissStageTest, StagedDecisionIsNotReleasedAfterAKill) {
  add_event(InjectedAction::kill, kPrimary, kInception);
  send_decision(kStandby, true, 100us);
  expect_stage(MissStage::authority);
}

TEST_F(MissStageTest, OnlyTheStandbyGetsTheFrames) {
  send_decision(kStandby, true, 100us);
  expect_stage(MissStage::frames);
}

TEST_F(MissStageTest, CommandIsLostAlthoughTheStandbyStagedInTime) {
  send_decision(kStandby, true, 100us);
  send_decision(kPrimary, false, 100us, {.delay = kPathDelay, .is_cut = true});
  expect_stage(MissStage::network);
}

TEST_F(MissStageTest, SlowPath) {
  add_trip({.command_delay = 16ms, .verdict = Verdict::past_deadline});
  expect_stage(MissStage::network);
}

TEST_F(MissStageTest, SubstationRejectsATimelyCommand) {
  add_trip({.verdict = Verdict::rule_not_satisfied});
  expect_stage(MissStage::substation);
}

TEST_F(MissStageTest, SlowSubstationOnOneMachine) {
  add_trip_judged_after(14ms);
  expect_stage(MissStage::substation);
}

TEST_F(MissStageTest, RealNetworkBetweenMachines) {
  add_trip_judged_after(14ms);
  record.hosts.push_back({.name = "other"});
  expect_stage(MissStage::network);
}

TEST_F(MissStageTest, InterlockWithholdsTheOnlyMissingTrip) {
  add_trip({.targets = {kWest}, .verdict = Verdict::not_persistent});
  add_trip({.targets = {kMiddle}});
  record.hosts.push_back({.name = "other"});
  expect_stage(MissStage::substation);
}

TEST_F(MissStageTest, LateCommandOfOneEndOutranksTheInterlockOfTheOther) {
  add_trip({.targets = {kWest}, .verdict = Verdict::not_persistent});
  add_trip({.targets = {kMiddle}, .command_delay = 16ms, .verdict = Verdict::past_deadline});
  expect_stage(MissStage::network);
}

TEST_F(MissStageTest, StallOnTheHostOfTheSubstationsDelaysOnlyItsDelayLine) {
  add_trip_judged_after(14ms);
  std::erase_if(record.hosts[0].nodes, [](NodeId node) { return node == kWest || node == kMiddle; });
  record.hosts.push_back({.name = "other", .nodes = {kWest, kMiddle}, .stalls = {{kEvidenceTime + kPathDelay, 13ms}}});
  expect_stage(MissStage::network);
  record.description->delay_mode = DelayMode::total;
  expect_stage(MissStage::testbed);
}

TEST_F(MissStageTest, StalledEmulator) {
  add_trip_judged_after(14ms);
  record.hosts[0].stalls = {{kEvidenceTime + kPathDelay, 13ms}};
  expect_stage(MissStage::testbed);
}

}  // namespace
}  // namespace wabp
