#include "protection/decision/decision_engine.hpp"

#include <rapidcheck/gtest.h>

#include "protection/rule/decision_engine_fixture.hpp"

namespace wabp {
namespace {

TEST_F(DecisionEngineTest, DecidesOnceWhenTheLastRequiredRecordArrives) {
  run_engine(10ms);
  const Window window = apply_line_fault();
  run_engine(333ms);
  EXPECT_THAT(decisions, ElementsAre(window));
  EXPECT_THAT(refusals, IsEmpty());
  EXPECT_EQ(last_evidence.tick, window.start + 1ms);
  EXPECT_THAT(last_evidence.records, SizeIs(2));
  EXPECT_EQ(last_evidence_at, last_evidence.tick + 2500us);
  EXPECT_GT(engine.get_last_fault_tick(), window.start + 60ms);
}

TEST_F(DecisionEngineTest, LateRecordsDoNotDisplaceThoseThatADecisionNeeds) {
  run_engine(10ms);
  const auto late_ticks = model.advance_time(10ms);
  run_engine(54ms);
  const Window window = apply_line_fault();
  const auto fault_ticks = model.advance_time(10ms);
  for (const auto& [ticks, end] : {std::pair(&fault_ticks, 0), {&late_ticks, 0}, {&fault_ticks, 1}}) {
    for (const LineRecords& records : *ticks) {
      deliver_frame(records, end, static_cast<NodeId>(end), model.get_next_tick() + 2ms);
    }
  }
  EXPECT_THAT(decisions, ElementsAre(window));
}

TEST_F(DecisionEngineTest, DiscardingFutureStateDuringABacklogRepeatsNoDecision) {
  run_engine(10ms);
  LineRecords future = LineModel(model).advance_time(1ms)[0];
  future.tick += 5s;
  deliver_frame(future, 0, NodeId{0}, future.tick + 2ms);
  engine.on_clock_fault(model.get_next_tick());
  const Window window = apply_line_fault();
  for (const LineRecords& records : model.advance_time(6ms)) {
    deliver_frame(records, 0, NodeId{0}, records.tick + 2ms);
    deliver_frame(records, 1, NodeId{1}, records.tick + 2ms);
  }
  ASSERT_THAT(decisions, ElementsAre(window));
  engine.on_timer(window.start - 5ms);
  run_engine(30ms);
  EXPECT_THAT(decisions, ElementsAre(window));
}

TEST_F(DecisionEngineTest, TakesTheLatestReceiveTimeIfRecordsAreEvaluatedOutOfOrder) {
  run_engine(10ms);
  apply_line_fault();
  for (const LineRecords& records : model.advance_time(10ms)) {
    deliver_frame(records, 1, NodeId{1}, records.tick + 2500us);
    deliver_frame(records, 0, NodeId{0}, records.tick + 2ms);
  }
  ASSERT_THAT(decisions, SizeIs(1));
  EXPECT_EQ(last_evidence_at, last_evidence.tick + 2500us);
}

TEST_F(DecisionEngineTest, BothEndsAreUrgentAfterOneIsMarkedAndWhileTheBranchIsCommanded) {
  const auto& ends = model.get_config().zones[0].terminals;
  run_engine(10ms);
  const Tick tick = model.get_next_tick();
  engine.mark_urgent(ends[1].substation, ends[0].terminal, tick);
  EXPECT_FALSE(engine.is_urgent(ends[1].terminal, tick));
  engine.mark_urgent(ends[0].substation, ends[0].terminal, tick);
  EXPECT_TRUE(engine.is_urgent(ends[1].terminal, tick));
  EXPECT_FALSE(engine.is_urgent(ends[1].terminal, tick + 10ms));
  apply_line_fault();
  run_engine(10ms);
  EXPECT_TRUE(engine.is_urgent(ends[1].terminal, model.get_next_tick()));
  run_engine(20ms);
  EXPECT_FALSE(engine.is_urgent(ends[1].terminal, model.get_next_tick()));
}

TEST_F(DecisionEngineTest, SkippedRecordsDoNotRestartTheDeadline) {
  run_engine(10ms);
  const Window window = apply_line_fault();
  for (const LineRecords& records : model.advance_time(4ms)) {
    deliver_frame(records, 0, NodeId{0}, records.tick + 2ms);
    engine.on_skipped_records(NodeId{1}, records.records[1].terminal, records.tick, 1, records.tick + 2500us);
  }
  run_engine(1ms);
  ASSERT_THAT(decisions, ElementsAre(window));
  EXPECT_EQ(last_evidence.tick, window.start + 4ms);
  EXPECT_EQ(last_evidence_at, window.start + 2500us);
}

TEST_F(DecisionEngineTest, DeadlineCountsFromTheFirstSkippedTickThatTripsAlthoughALaterTickDoesNot) {
  run_engine(10ms);
  const Window window = apply_line_fault();
  skip_ticks(4ms);
  LineRecords unusable = model.advance_time(1ms).front();
  unusable.records[1].flags |= to_underlying(TerminalFlag::bad_quality);
  deliver_frame(unusable, 0, NodeId{0}, unusable.tick + 2ms);
  deliver_frame(unusable, 1, NodeId{1}, unusable.tick + 2500us);
  ASSERT_THAT(decisions, IsEmpty());
  run_engine(1ms);
  ASSERT_THAT(decisions, ElementsAre(window));
  // As in DecidesOnceWhenTheLastRequiredRecordArrives, the fault's second tick is the first that trips.
  EXPECT_EQ(last_evidence_at, window.start + 1ms + 2500us);
}

/// The parameter is whether the lost records arrive again.
class RepeatedRecordTest : public DecisionEngineTest, public testing::WithParamInterface<bool> {};

TEST_P(RepeatedRecordTest, OneTickThatFillsAGapUnderUndervoltageCancelsTheCandidate) {
  run_engine(10ms);
  model.state.external_fault_pu = kBoltedGroundFault;
  const std::vector<LineRecords> ticks = model.advance_time(56ms);
  for (std::size_t index = 0; index < ticks.size(); ++index) {
    deliver_frame(ticks[index], 1, NodeId{1}, ticks[index].tick + 2ms);
    if (index >= 32) {
      deliver_frame(ticks[index], 0, NodeId{0}, ticks[index].tick + 2ms);
    }
  }
  if (GetParam()) {
    deliver_frame(ticks[16], 0, NodeId{0}, ticks.back().tick + 2ms);
  }
  run_engine(100ms);
  EXPECT_EQ(has_refusal(kLineZone), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(Gaps, RepeatedRecordTest, testing::Bool());

TEST_F(DecisionEngineTest, DeferredFrameCountsTheDeadlineFromTheFirstTickToArrive) {
  run_engine(10ms);
  const Timestamp first_arrival = apply_line_fault().start + 12ms;
  const auto ticks = model.advance_time(10ms);
  deliver_frame(ticks.back(), 1, NodeId{1}, first_arrival);
  for (const LineRecords& records : ticks) {
    deliver_frame(records, 1, NodeId{1}, first_arrival + 1ms);
    deliver_frame(records, 0, NodeId{0}, first_arrival - 1ms);
  }
  ASSERT_THAT(decisions, SizeIs(1));
  EXPECT_EQ(last_evidence_at, first_arrival);
}

TEST_F(DecisionEngineTest, ReportsNothingForAnExternalFault) {
  model.state.external_fault_pu = kBoltedThreePhaseFault;
  run_engine(333ms);
  EXPECT_THAT(decisions, IsEmpty());
  EXPECT_THAT(refusals, IsEmpty());
  EXPECT_EQ(engine.get_last_fault_tick(), Tick{});
}

TEST_F(DecisionEngineTest, RefusesEachZoneOfAMissingSubstationOnceAndNeverTripsAfterwards) {
  run_engine(10ms);
  const Window window = apply_line_fault();
  run_engine(95ms, 1);
  EXPECT_THAT(refusals,
              ElementsAre(Refusal{window, RefusalReason::missing_frames, {NodeId{1}}},
                          Refusal{{kBusZones[1], 1, window.start}, RefusalReason::missing_frames, {NodeId{1}}}));
  run_engine(60ms, 1);
  EXPECT_THAT(refusals, SizeIs(2));
  model.state.line_fault_pu = kBoltedThreePhaseFault;
  run_engine(200ms);
  EXPECT_THAT(decisions, IsEmpty());
}

TEST_F(DecisionEngineTest, RefusesWhenOnlyAReverseEndReports) {
  run_engine(10ms);
  const Window window = apply_line_fault();
  model.state.line_fault_pu = {2, 0, 0};
  model.state.external_fault_pu = {0, 1e4, 1e4};
  run_engine(95ms, 1);
  EXPECT_THAT(refusals, testing::Contains(Refusal{window, RefusalReason::missing_frames, {NodeId{1}}}));
}

TEST_F(DecisionEngineTest, NamesTheSubstationWithBadQuality) {
  model.is_clock_good = false;
  run_engine(10ms);
  const Window window = apply_line_fault();
  run_engine(200ms);
  EXPECT_THAT(refusals, testing::Contains(Refusal{window, RefusalReason::bad_quality, {NodeId{0}}}));
  EXPECT_THAT(decisions, IsEmpty());
}

TEST_F(DecisionEngineTest, RefusesAWindowThatBeganBeforeTheMasterStarted) {
  const Window window = apply_line_fault();
  model.advance_time(5ms);
  run_engine(300ms);
  EXPECT_THAT(refusals, ElementsAre(Refusal{window, RefusalReason::before_start}));
  EXPECT_THAT(decisions, IsEmpty());
}

TEST_F(DecisionEngineTest, DoesNotTripAnOlderFaultWhoseCurrentIsInterruptedAndReturns) {
  model.state.line_fault_pu = {5, 0, 0};
  model.advance_time(150ms);
  run_engine(10ms);
  model.state.external_fault_pu = kBoltedGroundFault;
  model.state.fault_position = 0.01;
  run_engine(130ms);
  model.state.external_fault_pu = {};
  EXPECT_THAT(LineModel(model).collect_trips(kLineZone, 30ms), testing::Not(IsEmpty()));
  run_engine(150ms);
  EXPECT_THAT(decisions, IsEmpty());
  EXPECT_THAT(refusals, testing::Not(IsEmpty()));
}

TEST_F(DecisionEngineTest, ForwardedEvidenceAfterARefusalTripsOnlyANewFault) {
  const auto forward_evidence = [&](std::chrono::milliseconds delay) {
    const LineRecords records = model.advance_time(delay).back();
    ASSERT_TRUE(model.evaluate_rule(kLineZone, records).is_trip);
    const std::array evidence{TaggedRecord{records.records[0]}, TaggedRecord{records.records[1]}};
    engine.on_records(std::nullopt, records.tick, evidence, records.tick);
  };
  run_engine(10ms);
  apply_masked_fault();
  run_engine(200ms, 1);
  ASSERT_TRUE(has_refusal(kLineZone));
  model.state.external_fault_pu = {};
  forward_evidence(25ms);
  EXPECT_THAT(decisions, IsEmpty());
  model.state = {};
  run_engine(300ms, 1);
  const Window window = apply_line_fault();
  forward_evidence(5ms);
  EXPECT_THAT(decisions, ElementsAre(window));
}

TEST_F(DecisionEngineTest, RefusesAFaultThatEndsSoonAfterARefusal) {
  run_engine(10ms);
  model.state.load_angle_radians = 0.3;
  run_engine(60ms, 1);
  model.state.load_angle_radians = 0.4;
  run_engine(35ms, 1);
  ASSERT_TRUE(has_refusal(kLineZone));
  const Tick inception = model.get_next_tick();
  model.state.line_fault_pu = {0.5, 0, 0};
  run_engine(20ms, 1);
  model.state.is_closed = false;
  model.advance_time(20ms);
  run_engine(200ms, 1);
  EXPECT_TRUE(has_refusal(kLineZone, inception - 90ms));
}

TEST_F(DecisionEngineTest, RefusesAFaultWhoseCurrentFlowedOnlyDuringAGapOfEveryEnd) {
  run_engine(10ms);
  model.state.line_fault_pu = {5, 0, 0};
  model.advance_time(4ms);
  apply_masked_fault();
  model.advance_time(40ms);
  run_engine(100ms);
  EXPECT_TRUE(has_refusal(kLineZone));
}

TEST_F(DecisionEngineTest, RefusesNoBusThatStayedBalancedDuringAGap) {
  run_engine(200ms);
  model.state.external_fault_pu = kBoltedGroundFault;
  model.advance_time(30ms);
  run_engine(200ms);
  EXPECT_FALSE(has_refusal(kBusZones[0]));
}

TEST_F(DecisionEngineTest, RefusesABusWhoseFaultFlowedOnlyDuringAGap) {
  run_engine(200ms);
  model.state.bus_fault_pu = kBoltedGroundFault;
  model.advance_time(20ms);
  model.state.bus_fault_pu = {};
  model.state.external_fault_pu = kBoltedGroundFault;
  model.advance_time(40ms);
  run_engine(200ms);
  EXPECT_TRUE(has_refusal(kBusZones[0]));
}

/// The parameter is whether a fault of the line is cleared during the gap.
class UnmeasuredGapTest : public DecisionEngineTest, public testing::WithParamInterface<bool> {
 protected:
  void deliver_unmeasured_records(std::chrono::milliseconds duration) {
    for (LineRecords records : model.advance_time(duration)) {
      for (TerminalRecord& record : records.records) {
        record = {.terminal = record.terminal, .flags = to_underlying(TerminalFlag::bad_quality)};
      }
      deliver_frame(records, 0, NodeId{0}, records.tick + 2ms);
      deliver_frame(records, 1, NodeId{1}, records.tick + 2ms);
    }
  }
};

TEST_P(UnmeasuredGapTest, OfEveryEndIsRefusedOnlyIfTheLineWasSwitchedOff) {
  run_engine(200ms);
  const Tick start = model.get_next_tick();
  model.state.line_fault_pu = GetParam() ? kBoltedThreePhaseFault : model.state.line_fault_pu;
  deliver_unmeasured_records(30ms);
  model.state.is_closed = !GetParam();
  deliver_unmeasured_records(28ms);
  run_engine(300ms);
  EXPECT_THAT(decisions, IsEmpty());
  const Refusal refusal{{kLineZone, 1, start}, RefusalReason::bad_quality, {NodeId{0}, NodeId{1}}};
  EXPECT_EQ(std::ranges::count(refusals, refusal), GetParam() ? 1 : 0);
  EXPECT_EQ(refusals.empty(), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(Faults, UnmeasuredGapTest, testing::Bool());

TEST_F(DecisionEngineTest, RefusesADetectableFaultUnderTheSlope) {
  model.state.load_angle_radians = 0.6;
  run_engine(200ms);
  model.state.line_fault_pu = {0.45, 0.45, 0.45};
  run_engine(150ms);
  EXPECT_THAT(decisions, IsEmpty());
  EXPECT_TRUE(has_refusal(kLineZone));
}

TEST_F(DecisionEngineTest, RefusesAShortBusFaultThatEndsWithoutAnOpenBreakerAndNamesItsSubstation) {
  run_engine(10ms);
  model.state.bus_fault_pu = {0.8, 0, 0};
  run_engine(9ms);
  model.state = {};
  run_engine(150ms);
  EXPECT_THAT(decisions, IsEmpty());
  ASSERT_THAT(refusals, SizeIs(1));
  EXPECT_EQ(refusals[0].window.zone, kBusZones[0]);
  EXPECT_THAT(refusals[0].substations, ElementsAre(NodeId{0}));
}

TEST_F(DecisionEngineTest, ReportsARecloseOntoAFaultAfterAShortDeadTime) {
  run_engine(10ms);
  apply_line_fault();
  run_engine(40ms);
  model.state.is_closed = false;
  run_engine(10ms);
  const Tick reclose_tick = model.get_next_tick();
  model.state.is_closed = true;
  run_engine(40ms);
  model.state.is_closed = false;
  run_engine(100ms);
  EXPECT_THAT(decisions, SizeIs(1));
  EXPECT_TRUE(has_refusal(kLineZone, reclose_tick - 90ms));
}

TEST_F(DecisionEngineTest, ADecidedFaultGetsNoSecondWindowAfterAnInterruption) {
  run_engine(10ms);
  const Window window = apply_line_fault();
  run_engine(300ms);
  model.state.line_fault_pu = kBoltedThreePhaseFault;
  run_engine(150ms);
  EXPECT_THAT(refusals, IsEmpty());
  model.state.line_fault_pu = {5, 0, 0};
  model.state.external_fault_pu = kBoltedGroundFault;
  model.state.fault_position = 0.01;
  run_engine(130ms);
  model.state.external_fault_pu = {};
  EXPECT_THAT(LineModel(model).collect_trips(kLineZone, 30ms), testing::Not(IsEmpty()));
  run_engine(150ms);
  EXPECT_THAT(decisions, ElementsAre(window));
}

TEST_F(DecisionEngineTest, RefusesASecondFaultDuringAnUndervoltageThatOutlastedADecidedOne) {
  model.state.load_angle_radians = 0.6;
  run_engine(200ms);
  const Window window = apply_line_fault();
  run_engine(40ms);
  model.state.line_fault_pu = {};
  model.state.external_fault_pu = {100, 0, 0};
  run_engine(250ms);
  ASSERT_THAT(refusals, IsEmpty());
  // This fault is under the slope, and evolves into a second phase.
  model.state.line_fault_pu = {0, 0.45, 0};
  run_engine(150ms);
  const Tick evolution = model.get_next_tick();
  model.state.line_fault_pu = {0, 0.45, 0.45};
  run_engine(150ms);
  EXPECT_THAT(decisions, ElementsAre(window));
  EXPECT_TRUE(has_refusal(kLineZone, evolution - 32ms));
}

TEST_F(DecisionEngineTest, RefusesARestrainedFaultThatEndsWithoutAnOpenBreaker) {
  run_engine(10ms);
  model.state.feeder_ct_gain = 0.2;
  model.state.line_fault_pu = {1, 0, 0};
  run_engine(55ms);
  model.state = {};
  run_engine(100ms);
  EXPECT_THAT(decisions, IsEmpty());
  EXPECT_THAT(refusals, testing::Contains(testing::Field(&Refusal::window, testing::Field(&Window::zone, kLineZone))));
}

TEST_F(DecisionEngineTest, AcceptsForwardedRecordsButNotThoseOfAnotherSubstation) {
  run_engine(10ms);
  const Window window = apply_line_fault();
  const LineRecords records = model.advance_time(5ms).back();
  deliver_frame(records, 0, NodeId{0}, records.tick);
  deliver_frame(records, 1, NodeId{0}, records.tick);
  deliver_frame(records, 1, NodeId{1}, records.tick - 1s);
  deliver_frame(records, 1, NodeId{1}, records.tick + 2s);
  engine.on_records(NodeId{1}, records.tick, std::array{TaggedRecord{{.terminal = TerminalId{99}}}}, records.tick);
  EXPECT_THAT(decisions, IsEmpty());
  EXPECT_EQ(engine.get_counters().foreign_record_count, 3);
  EXPECT_EQ(engine.get_counters().implausible_tick_count, 2);
  EXPECT_EQ(engine.find_record(TerminalId{1}, records.tick), nullptr);
  deliver_frame(records, 1, std::nullopt, records.tick);
  EXPECT_THAT(engine.find_record(TerminalId{1}, records.tick), testing::Pointee(records.records[1]));
  EXPECT_THAT(decisions, ElementsAre(window));
}

TEST_F(DecisionEngineTest, ReportsWhyAZoneIsUnprotected) {
  run_engine(10ms);
  EXPECT_FALSE(engine.get_zone_impairment(0, model.get_next_tick()));
  model.is_clock_good = false;
  run_engine(100ms, 1);
  const ZoneImpairment line = engine.get_zone_impairment(0, model.get_next_tick()).value();
  EXPECT_EQ(line.reason, RefusalReason::missing_frames);
  EXPECT_THAT(line.substations, ElementsAre(NodeId{1}));
  EXPECT_EQ(engine.get_zone_impairment(1, model.get_next_tick()).value().reason, RefusalReason::bad_quality);
}

RC_GTEST_FIXTURE_PROP(DecisionEngineTest, AnySufficientFramesInAnyOrderGiveTheSameDecision, ()) {
  run_engine(1ms * *rc::gen::inRange(6, 70));
  const Window window = apply_line_fault();
  model.advance_time(1ms);
  const std::vector<LineRecords> history = model.advance_time(60ms);
  const auto frame_generator = rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::size_t>(0, 2 * history.size()));
  std::vector<unsigned> delivered_ends(history.size());
  for (const std::size_t frame : *rc::gen::container<std::vector<std::size_t>>(frame_generator)) {
    deliver_frame(history[frame / 2], frame % 2, static_cast<NodeId>(frame % 2), model.get_next_tick());
    delivered_ends[frame / 2] |= 1U << frame % 2;
    const bool is_sufficient = std::count(delivered_ends.begin(), delivered_ends.end(), 3U) > 0;
    RC_ASSERT(decisions == std::vector<Window>(is_sufficient ? 1 : 0, window));
  }
}

}  // namespace
}  // namespace wabp
