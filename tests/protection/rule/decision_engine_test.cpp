#include "protection/decision/decision_engine.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "protection/rule/line_model.hpp"
#include "protection/rule/refusal_format.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class DecisionEngineTest : public testing::Test, public DecisionListener, public ConflictBounds {
 public:
  void on_decision(const ZoneConfig&, const Window& window, const Evidence& evidence, Timestamp evidence_at) override {
    decisions.push_back(window);
    last_evidence = evidence;
    last_evidence_at = evidence_at;
  }

  void on_refusal(const Refusal& refusal) override { refusals.push_back(refusal); }

  std::optional<TerminalRecord> decode_skipped_record(TerminalId terminal, Tick tick) const override {
    const auto records = std::ranges::find(skipped_ticks, tick, &LineRecords::tick);
    return records == skipped_ticks.end() ? std::nullopt : std::optional(records->records[to_underlying(terminal)]);
  }

  Timestamp get_refusal_bound(const ZoneConfig&, Timestamp) const override { return refusal_bound; }
  Timestamp get_leader_term_start() const override { return leader_term_start; }
  bool may_refuse(const Window&) const override { return true; }

 protected:
  void deliver_frame(const LineRecords& records, std::size_t end, std::optional<NodeId> source, Timestamp received_at) {
    const std::array frame{TaggedRecord{records.records[end]}, TaggedRecord{records.records[end + 2]}};
    engine.on_records(source, records.tick, frame, received_at);
  }

  /// Delivers each tick of the first `end_count` ends: end 0 after 2 ms, and end 1 after 2.5 ms.
  void run_engine(std::chrono::milliseconds duration, std::size_t end_count = 2) {
    for (const LineRecords& records : model.advance_time(duration)) {
      for (std::size_t end = 0; end < end_count; ++end) {
        deliver_frame(records, end, static_cast<NodeId>(end), records.tick + 2ms + 500us * static_cast<int>(end));
      }
      engine.on_timer(records.tick + 2500us);
    }
  }

  /// Like run_engine(), but skips and keeps the records of end 1.
  void skip_ticks(std::chrono::milliseconds duration) {
    for (const LineRecords& records : model.advance_time(duration)) {
      deliver_frame(records, 0, NodeId{0}, records.tick + 2ms);
      engine.on_skipped_records(NodeId{1}, records.records[1].terminal, records.tick, 1, records.tick + 2500us);
      skipped_ticks.push_back(records);
    }
  }

  void expect_line_refusal_during_bus_fault(std::chrono::milliseconds line_fault_delay,
                                            std::chrono::milliseconds refusal_timeout) {
    run_engine(10ms);
    model.state.bus_fault_pu = kBoltedGroundFault;
    run_engine(line_fault_delay);
    EXPECT_THAT(refusals, IsEmpty());
    const Window window{kLineZone, 1, model.get_next_tick()};
    model.state.line_fault_pu = kBoltedThreePhaseFault;
    run_engine(refusal_timeout);
    EXPECT_THAT(refusals, ElementsAre(Refusal{window, RefusalReason::contradictory_evidence}));
    model.state.bus_fault_pu = {};
    run_engine(200ms);
    EXPECT_THAT(decisions, ElementsAre(testing::Field(&Window::zone, kBusZones[0])));
  }

  Window apply_line_fault() {
    model.state.line_fault_pu = kBoltedGroundFault;
    return {kLineZone, 1, model.get_next_tick()};
  }

  /// Applies a line fault whose current a bolted fault behind end 0 takes.
  void apply_masked_fault() {
    model.state.line_fault_pu = {5, 0, 0};
    model.state.fault_position = 0.01;
    model.state.external_fault_pu = kBoltedGroundFault;
  }

  void unmask_fault() {
    model.state.external_fault_pu = {};
    EXPECT_THAT(LineModel(model).collect_trips(kLineZone, 30ms), testing::Not(IsEmpty()));
    run_engine(150ms);
  }

  bool has_refusal(ZoneId zone, Tick earliest_start = {}) const {
    return std::ranges::any_of(refusals, [&](const Refusal& refusal) {
      return refusal.window.zone == zone && refusal.window.start >= earliest_start;
    });
  }

  Timestamp refusal_bound;
  Timestamp leader_term_start;
  LineModel model;
  DecisionEngine engine{model.get_config(), model.get_next_tick() + 5ms, *this, *this};
  std::vector<Window> decisions;
  std::vector<Refusal> refusals;
  std::vector<LineRecords> skipped_ticks;
  Evidence last_evidence;
  Timestamp last_evidence_at;
};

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

class LastResortTest : public DecisionEngineTest {
 protected:
  /// Raises each of `conductances_pu` to `final_pu` too slowly to disturb a terminal.
  void grow_fault(std::array<double, 3>& conductances_pu, double final_pu) {
    for (int step = 1; step <= 100; ++step) {
      conductances_pu.fill(final_pu * step / 100);
      run_engine(20ms);
    }
  }

  static auto is_unexplained(ZoneId zone) {
    return testing::FieldsAre(testing::Field(&Window::zone, zone), RefusalReason::unexplained_differential, IsEmpty());
  }

  /// Under the first slope of a load of 2.6 pu, so that the fault rule finds the line healthy.
  void grow_line_fault() {
    model.state.load_angle_radians = 0.5;
    run_engine(300ms);
    grow_fault(model.state.line_fault_pu, 0.45);
  }
};

TEST_F(LastResortTest, RefusesAGradualFaultOnceAndAgainWhenItReturns) {
  grow_line_fault();
  run_engine(3s);
  EXPECT_THAT(refusals, ElementsAre(is_unexplained(kLineZone)));
  model.state.line_fault_pu = {};
  grow_line_fault();
  EXPECT_THAT(refusals, ElementsAre(is_unexplained(kLineZone), is_unexplained(kLineZone)));
  EXPECT_THAT(decisions, IsEmpty());
}

TEST_F(LastResortTest, RefusalForbidsNoTripAndIsRepeatedWithIt) {
  grow_line_fault();
  ASSERT_THAT(refusals, ElementsAre(is_unexplained(kLineZone)));
  const Refusal refusal = refusals[0];
  model.state.line_fault_pu = kBoltedThreePhaseFault;
  run_engine(200ms);
  EXPECT_THAT(decisions, ElementsAre(testing::Field(&Window::zone, kLineZone)));
  EXPECT_THAT(refusals, ElementsAre(refusal, refusal));
}

TEST_F(LastResortTest, TripOfAnotherFaultRepeatsNoRefusal) {
  grow_line_fault();
  model.state.line_fault_pu = {};
  run_engine(200ms);
  const Window window = apply_line_fault();
  run_engine(200ms);
  EXPECT_THAT(decisions, ElementsAre(window));
  EXPECT_THAT(refusals, ElementsAre(is_unexplained(kLineZone)));
}

TEST_F(LastResortTest, RefusesABusMismatchThatTheFaultRuleDoesNotShow) {
  const auto run_with_mismatch = [this](bool has_bus_mismatch) {
    for (LineRecords& records : model.advance_time(300ms)) {
      records.records[0].has_bus_mismatch = records.records[2].has_bus_mismatch = has_bus_mismatch;
      deliver_frame(records, 0, NodeId{0}, records.tick);
      deliver_frame(records, 1, NodeId{1}, records.tick);
      engine.on_timer(records.tick);
    }
  };
  run_with_mismatch(false);
  EXPECT_THAT(refusals, IsEmpty());
  run_with_mismatch(true);
  EXPECT_THAT(refusals, ElementsAre(is_unexplained(kBusZones[0])));
}

TEST_F(LastResortTest, RecordsShowAGradualBusFault) {
  model.state.has_second_cores = true;
  grow_fault(model.state.bus_fault_pu, 0.3);
  EXPECT_FALSE(model.advance_time(1ms)[0].records[0].has_bus_mismatch);
  model.state.bus_fault_pu.fill(0.4);
  const LineRecords records = model.advance_time(40ms).back();
  EXPECT_TRUE(records.records[0].has_bus_mismatch);
  EXPECT_FALSE(records.records[1].has_bus_mismatch);
}

TEST_F(LastResortTest, RefusalIsPendingFromItsStartUntilItIsReported) {
  Tick pending_start = Tick::max();
  for (double conductance_pu = 0; refusals.empty(); conductance_pu += 0.0002) {
    ASSERT_LT(conductance_pu, 0.45);
    pending_start = engine.get_earliest_pending_start();
    model.state.line_fault_pu.fill(conductance_pu);
    run_engine(1ms);
  }
  EXPECT_EQ(refusals[0].window.start, pending_start);
  EXPECT_EQ(engine.get_earliest_pending_start(), Tick::max());
}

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
  model.state.fixed_positions = {true, true};
  model.state.far_source_voltage = 0;
  model.state.far_source_impedance = 1;
  run_engine(500ms);
  clear_line_fault();
  EXPECT_THAT(refusals, IsEmpty());
  const Tick reclosed_at = model.get_next_tick();
  energize_from_near_end();
  EXPECT_TRUE(has_refusal(kLineZone, reclosed_at));
}

// A saturated one-core CT has bad quality until after the clearing, like this clock.
TEST_F(ReturningFaultTest, RecloseOntoAFaultIsReportedIfTheTripEndedWithBadQuality) {
  model.state.fixed_positions = {true, true};
  model.state.far_source_voltage = 0;
  model.state.far_source_impedance = 1;
  run_engine(500ms);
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
  model.state.fixed_positions = {true, true};
  model.state.far_source_voltage = 0.6;
  model.state.far_source_impedance = 1;
  run_engine(500ms);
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
