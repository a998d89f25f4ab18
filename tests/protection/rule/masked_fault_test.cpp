#include "protection/rule/decision_engine_fixture.hpp"

namespace wabp {
namespace {

TEST_F(DecisionEngineTest, RefusesALineFaultWhileItsBusStaysFaulted) {
  expect_known_failure(kOneCoreRefusalIssue, [&] { expect_line_refusal_during_bus_fault(300ms, 95ms); });
}

TEST_F(DecisionEngineTest, RefusesALineFaultOnceItsBusIsOverdueToClear) {
  expect_known_failure(kOneCoreRefusalIssue, [&] { expect_line_refusal_during_bus_fault(200ms, 145ms); });
}

TEST_F(DecisionEngineTest, RefusesABusFaultAndTheLineFaultThatItMasksWithOneCore) {
  for (const auto line_fault_delay : {200ms, 300ms}) {
    run_engine(10ms);
    const Tick inception = model.get_next_tick();
    model.state.bus_fault_pu = kBoltedGroundFault;
    run_engine(line_fault_delay);
    std::vector<std::string> expected{"bus 0 contradictory_evidence", "bus 90 contradictory_evidence"};
    EXPECT_EQ(format_refusals(refusals, inception), expected);
    model.state.line_fault_pu = kBoltedThreePhaseFault;
    run_engine(95ms);
    expected.push_back(fmt::format("line {} bad_quality", line_fault_delay.count()));
    expected.push_back(fmt::format("bus {} bad_quality", line_fault_delay.count()));
    EXPECT_EQ(format_refusals(refusals, inception), expected);
    model.state.bus_fault_pu = {};
    run_engine(200ms);
    model.state = {};
    run_engine(1s);
    refusals.clear();
  }
  EXPECT_THAT(decisions, IsEmpty());
}

TEST_F(DecisionEngineTest, RefusesALineFaultInTheFirstCycleOfABusFaultWithOneCore) {
  run_engine(10ms);
  const Tick inception = model.get_next_tick();
  model.state.bus_fault_pu = kBoltedGroundFault;
  run_engine(15ms);
  model.state.line_fault_pu = kBoltedThreePhaseFault;
  run_engine(95ms);
  EXPECT_THAT(decisions, IsEmpty());
  EXPECT_THAT(format_refusals(refusals, inception),
              ElementsAre("bus 0 contradictory_evidence", "line 15 contradictory_evidence"));
}

TEST_F(DecisionEngineTest, TripsALineFaultThatWaitedForItsBusToClear) {
  expect_known_failure(kOneCoreRefusalIssue, [&] {
    run_engine(10ms);
    model.state.bus_fault_pu = kBoltedGroundFault;
    run_engine(15ms);
    model.state.line_fault_pu = {50, 0, 0};
    run_engine(85ms);
    model.state.bus_fault_pu = {};
    model.state.line_fault_pu = kBoltedThreePhaseFault;
    run_engine(100ms);
    EXPECT_THAT(decisions, testing::Contains(testing::Field(&Window::zone, kLineZone)));
    EXPECT_FALSE(has_refusal(kLineZone));
  });
}

TEST_F(DecisionEngineTest, RefusesALineFaultThatOutlastsABusFaultWithOneCore) {
  run_engine(10ms);
  const Tick inception = model.get_next_tick();
  model.state.bus_fault_pu = kBoltedGroundFault;
  run_engine(15ms);
  model.state.line_fault_pu = {50, 0, 0};
  run_engine(85ms);
  model.state.bus_fault_pu = {};
  model.state.line_fault_pu = kBoltedThreePhaseFault;
  run_engine(100ms);
  EXPECT_THAT(decisions, IsEmpty());
  EXPECT_THAT(format_refusals(refusals, inception),
              ElementsAre("bus 0 contradictory_evidence", "line 16 contradictory_evidence",
                          "bus 90 contradictory_evidence", "line 106 window_closed"));
}

TEST_F(DecisionEngineTest, TripsAfterASilenceIfTheCheckpointsProveThatTheFaultIsNew) {
  leader_term_start = kNever;
  run_engine(10ms);
  model.advance_time(200ms);
  refusal_bound = model.get_next_tick() - 70ms;
  const Window window = apply_line_fault();
  model.advance_time(5ms);
  run_engine(100ms);
  EXPECT_THAT(decisions, ElementsAre(window));
}

TEST_F(DecisionEngineTest, TripsAnUnmaskedFaultThatNoNodeRefused) {
  run_engine(10ms);
  apply_masked_fault();
  run_engine(200ms);
  unmask_fault();
  EXPECT_THAT(decisions, SizeIs(1));
}

TEST_F(DecisionEngineTest, RefusesAnUnmaskedFaultThatAnotherNodeMayHaveRefused) {
  run_engine(10ms);
  refusal_bound = model.get_next_tick();
  apply_masked_fault();
  run_engine(200ms);
  unmask_fault();
  EXPECT_THAT(decisions, IsEmpty());
  EXPECT_TRUE(has_refusal(kLineZone));
}

TEST_F(DecisionEngineTest, OwnRefusalStaysFinalWhileTheFaultIsMaskedForASecond) {
  run_engine(10ms);
  apply_masked_fault();
  run_engine(100ms, 1);
  ASSERT_TRUE(has_refusal(kLineZone));
  run_engine(1000ms);
  unmask_fault();
  EXPECT_THAT(decisions, IsEmpty());
}

TEST_F(DecisionEngineTest, OwnRefusalStaysFinalWhileTheFaultIsMaskedBehindAFailedVt) {
  model.state.has_second_cores = true;
  run_engine(300ms);
  model.state.vt_gain = 0;
  run_engine(300ms);
  model.state.is_far_end_open = true;
  run_engine(1200ms);
  model.state.line_fault_pu = {5, 0, 0};
  run_engine(100ms, 1);
  ASSERT_TRUE(has_refusal(kLineZone));
  apply_masked_fault();
  model.advance_time(30ms);
  run_engine(300ms);
  unmask_fault();
  EXPECT_THAT(decisions, IsEmpty());
}

TEST_F(DecisionEngineTest, TripsAFaultThatBeginsDuringAnUndervoltageAfterARefusal) {
  run_engine(10ms);
  model.state.external_fault_pu = {100, 0, 0};
  run_engine(100ms, 1);
  ASSERT_TRUE(has_refusal(kLineZone));
  run_engine(200ms);
  ASSERT_TRUE(LineModel(model).advance_time(1ms)[0].records[0].has_flag(TerminalFlag::undervoltage));
  const Window window = apply_line_fault();
  run_engine(20ms);
  EXPECT_THAT(decisions, ElementsAre(window));
}

TEST_F(DecisionEngineTest, StandbyGivesNoSecondWindowToAFaultWhoseFirstTicksItLost) {
  leader_term_start = kNever;
  run_engine(10ms);
  model.state.line_fault_pu = {5, 0, 0};
  ASSERT_THAT(model.collect_trips(kLineZone, 10ms), testing::Not(IsEmpty()));
  apply_masked_fault();
  model.advance_time(30ms);
  run_engine(130ms);
  unmask_fault();
  EXPECT_THAT(decisions, IsEmpty());
}

TEST_F(DecisionEngineTest, StandbyDecidesAnUnmaskedFaultOnceATerminalHasExecutedItsWindow) {
  leader_term_start = kNever;
  run_engine(10ms);
  apply_masked_fault();
  run_engine(60ms);
  model.advance_time(16ms);
  run_engine(124ms);
  model.state.external_fault_pu = {};
  const Window window = LineModel(model).collect_trips(kLineZone, 30ms).at(0);
  run_engine(30ms);
  ASSERT_THAT(decisions, IsEmpty());
  model.get_monitor(0).on_trip(TerminalId{0}, window, model.get_next_tick(), 1);
  run_engine(80ms);
  EXPECT_THAT(decisions, ElementsAre(window));
  EXPECT_FALSE(has_refusal(kLineZone, window.start));
}

TEST_F(DecisionEngineTest, WeakFaultOfUnderACycleOnAnOpenEndedLineHasARow) {
  constexpr int kIdleFrameIntervalMs = 17;
  model.state.is_far_end_open = true;
  run_engine(500ms);
  // The open end does not pick up, so it sends only its idle frames.
  const auto run_with_idle_far_end = [&](std::chrono::milliseconds duration) {
    for (int index = 0; index < duration.count(); ++index) {
      run_engine(1ms, model.get_next_tick().time_since_epoch().count() % kIdleFrameIntervalMs == 0 ? 2 : 1);
    }
  };
  int unreported_count = 0;
  // Each inception is one tick later in the interval of the idle frames.
  for (int index = 0; index < kIdleFrameIntervalMs; ++index) {
    const std::size_t report_count = decisions.size() + refusals.size();
    model.state.line_fault_pu = {0.45, 0, 0};
    run_with_idle_far_end(11ms);
    model.state.line_fault_pu = {};
    run_with_idle_far_end(40 * kIdleFrameIntervalMs * 1ms - 10ms);
    unreported_count += decisions.size() + refusals.size() == report_count ? 1 : 0;
  }
  EXPECT_THAT(unreported_count, has_known_bug("a weak fault can peak between the idle frames of an open end", 0,
                                              testing::AllOf(testing::Gt(0), testing::Le(4))));
}

/// The parameter is the number of lost ticks, of 16, that arrive late.
class FilledGapTest : public DecisionEngineTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(FilledGapTest, StandbyDecidesAnUnmaskedFaultOnlyIfLateRecordsHaveFilledTheWholeGap) {
  leader_term_start = kNever;
  run_engine(10ms);
  apply_masked_fault();
  run_engine(60ms);
  const auto lost_ticks = model.advance_time(16ms);
  run_engine(24ms);
  for (const LineRecords& records : std::span(lost_ticks).first(GetParam())) {
    deliver_frame(records, 0, NodeId{0}, model.get_next_tick() + 2ms);
    deliver_frame(records, 1, NodeId{1}, model.get_next_tick() + 2ms);
  }
  run_engine(100ms);
  unmask_fault();
  EXPECT_THAT(decisions, SizeIs(GetParam() == lost_ticks.size() ? 1 : 0));
}

INSTANTIATE_TEST_SUITE_P(LateTicks, FilledGapTest, testing::Values(0, 15, 16));

}  // namespace
}  // namespace wabp
