#include "protection/rule/decision_engine_fixture.hpp"

namespace wabp {
namespace {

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

}  // namespace
}  // namespace wabp
