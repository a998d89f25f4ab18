#include "protection/rule/decision_engine_fixture.hpp"

namespace wabp {
namespace {

class ReturningFaultTest : public DecisionEngineTest {
 protected:
  /// Trips a line fault, opens both ends, and runs for `dead_time`.
  void clear_line_fault(std::chrono::milliseconds dead_time = 290ms) {
    run_engine(10ms);
    const Window window = apply_line_fault();
    run_engine(30ms);
    ASSERT_THAT(decisions, ElementsAre(window));
    for (const std::uint32_t end : {0U, 1U}) {
      model.get_monitor(end).on_trip(TerminalId{end}, window, model.get_next_tick(), 1);
    }
    run_engine(30ms);
    model.state.is_closed = false;
    run_engine(dead_time);
  }

  /// Also holds both position inputs at closed.
  void run_with_weak_far_source(double voltage_pu) {
    model.state.fixed_positions = {true, true};
    model.state.far_source_voltage = voltage_pu;
    model.state.far_source_impedance = 1;
    run_engine(500ms);
  }

  void energize_from_near_end() {
    model.state.is_closed = model.state.is_far_end_open = true;
    run_engine(120ms);
  }
};

// The model's CTs have one core, and may have opened when their currents ended.
TEST_F(ReturningFaultTest, RecloseOntoAFaultIsReportedWithoutPositions) {
  model.state.fixed_positions = {true, true};
  clear_line_fault();
  EXPECT_THAT(refusals, IsEmpty());
  const Tick reclosed_at = model.get_next_tick();
  energize_from_near_end();
  EXPECT_TRUE(has_refusal(kLineZone, reclosed_at));
}

TEST_F(ReturningFaultTest, FlashoverOfAnOpenBreakerTripsAgain) {
  clear_line_fault();
  model.state.fixed_positions = {false, false};
  energize_from_near_end();
  EXPECT_THAT(decisions, ElementsAre(testing::_, testing::Field(&Window::zone, kLineZone)));
}

TEST_F(ReturningFaultTest, RecloseOntoAFaultIsReportedIfTheFarBusIsDead) {
  run_with_weak_far_source(0);
  clear_line_fault();
  EXPECT_THAT(refusals, IsEmpty());
  const Tick reclosed_at = model.get_next_tick();
  energize_from_near_end();
  EXPECT_TRUE(has_refusal(kLineZone, reclosed_at));
}

// A saturated one-core CT has bad quality until after the clearing, like this clock.
TEST_F(ReturningFaultTest, RecloseOntoAFaultIsReportedIfTheTripEndedWithBadQuality) {
  run_with_weak_far_source(0);
  clear_line_fault(0ms);
  model.is_clock_good = false;
  run_engine(100ms);
  model.is_clock_good = true;
  run_engine(200ms);
  const Tick reclosed_at = model.get_next_tick();
  model.state.is_closed = true;
  run_engine(50ms);
  model.state.is_closed = false;
  run_engine(300ms);
  EXPECT_TRUE(has_refusal(kLineZone, reclosed_at));
}

TEST_F(ReturningFaultTest, RecloseOntoAFaultIsReportedIfTheFarBusHasALowVoltage) {
  run_with_weak_far_source(0.6);
  clear_line_fault();
  EXPECT_THAT(refusals, IsEmpty());
  const Tick reclosed_at = model.get_next_tick();
  energize_from_near_end();
  EXPECT_TRUE(has_refusal(kLineZone, reclosed_at));
}

TEST_F(ReturningFaultTest, RecloseOntoLoadReportsNothingWithoutPositions) {
  model.state.fixed_positions = {true, true};
  clear_line_fault();
  model.state.line_fault_pu = {};
  model.state.is_closed = true;
  run_engine(400ms);
  EXPECT_THAT(decisions, SizeIs(1));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(DecisionEngineTest, RefusesABreakerFailureWhileTheVoltageIsInvalid) {
  run_engine(10ms);
  const Window window = apply_line_fault();
  run_engine(10ms);
  model.get_monitor(0).on_trip(TerminalId{0}, window, model.get_next_tick(), 1);
  model.state.vt_gain = std::numeric_limits<double>::quiet_NaN();
  run_engine(300ms);
  EXPECT_TRUE(has_refusal(kBreakerFailureZone));
  EXPECT_THAT(decisions, ElementsAre(window));
}

/// The substation of end 0 sends no frames for 10 ms after the trip of its breaker. The parameter is whether the
/// fault is on the bus.
class OutageAfterTripTest : public DecisionEngineTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    model.state.has_second_cores = true;
    run_engine(300ms);
    (GetParam() ? model.state.bus_fault_pu : model.state.line_fault_pu) = kBoltedGroundFault;
    run_engine(15ms);
    ASSERT_THAT(decisions, SizeIs(1));
    model.get_monitor(0).on_trip(TerminalId{0}, decisions[0], model.get_next_tick(), 1);
    run_engine(5ms);
    model.advance_time(10ms);
  }
};

TEST_P(OutageAfterTripTest, RestartRefusesTheStageOfABreakerThatStillConducts) {
  model.get_monitor(0).reset_state();
  model.is_clock_good = false;
  run_engine(300ms);
  EXPECT_TRUE(has_refusal(kBreakerFailureZone));
}

TEST_P(OutageAfterTripTest, RestartRefusesNoStageOfABreakerThatHasOpened) {
  model.state.is_closed = false;
  model.advance_time(30ms);
  model.get_monitor(0).reset_state();
  model.is_clock_good = false;
  run_engine(300ms);
  EXPECT_FALSE(has_refusal(kBreakerFailureZone));
}

TEST_P(OutageAfterTripTest, StageTripsIfTheTimerSurvivesInvalidReadings) {
  model.state.vt_gain = std::numeric_limits<double>::quiet_NaN();
  run_engine(2ms);
  model.state.vt_gain = 1;
  run_engine(300ms);
  EXPECT_FALSE(has_refusal(kBreakerFailureZone));
  EXPECT_THAT(decisions, ElementsAre(testing::_, testing::Field(&Window::zone, kBreakerFailureZone)));
}

INSTANTIATE_TEST_SUITE_P(BusFault, OutageAfterTripTest, testing::Bool(), testing::PrintToStringParamName());

/// The feeder breaker of end 0 has not cleared a fault behind it. Its stage trips the line breaker, which is stuck too.
class SecondStuckBreakerTest : public DecisionEngineTest {
 protected:
  void SetUp() override {
    constexpr ZoneId kFeederFailureZone{4};
    model.state.has_second_cores = true;
    run_engine(300ms);
    model.state.external_fault_pu = kBoltedGroundFault;
    run_engine(135ms);
    const Tick tripped_at = model.get_next_tick();
    model.get_monitor(0).on_trip(TerminalId{0}, {kFeederFailureZone, 2, tripped_at}, tripped_at, 1);
    run_engine(5ms);
    model.advance_time(10ms);
  }
};

TEST_F(SecondStuckBreakerTest, StageTripsWithoutARestart) {
  run_engine(300ms);
  EXPECT_THAT(decisions, ElementsAre(testing::Field(&Window::zone, kBreakerFailureZone)));
}

TEST_F(SecondStuckBreakerTest, StageIsReportedAfterARestart) {
  model.get_monitor(0).reset_state();
  model.is_clock_good = false;
  run_engine(300ms);
  EXPECT_THAT(decisions, testing::Each(testing::Field(&Window::zone, kBreakerFailureZone)));
  EXPECT_TRUE(!decisions.empty() || has_refusal(kBreakerFailureZone));
}

}  // namespace
}  // namespace wabp
