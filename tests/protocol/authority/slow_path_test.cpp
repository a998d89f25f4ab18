#include <set>

#include "protocol/authority/area_fixture.hpp"

namespace wabp {
namespace {

class SlowPath : public AreaFixture {
 protected:
  std::set<NodeId> get_witnesses(std::size_t master) {
    std::set<NodeId> witnesses;
    for (const WitnessStatus& witness : area.get_master(master).get_status(area.get_time()).witnesses) {
      witnesses.insert(witness.node);
    }
    return witnesses;
  }

  bool order_handover(std::size_t master) { return area.get_master(master).request_handover(area.get_time()); }
};

TEST_F(SlowPath, HolderWithASlowUplinkLosesAuthorityOnce) {
  for (const Duration delay : {9ms, 15ms, 17ms, 30ms, 45ms, 60ms, 74ms, 76ms, 100ms, 150ms, 250ms, 400ms, 900ms}) {
    SCOPED_TRACE(to_milliseconds(delay));
    const std::size_t holder = area.find_holder().value();
    area.set_paths({holder}, area.get_nodes(), {delay});
    area.run_for(500ms);
    const std::size_t handover_count = count_handovers();
    EXPECT_EQ(measure_vacancy(1s), Duration{});
    EXPECT_EQ(area.run_decision(kTarget), 3ms);
    area.set_paths({holder}, area.get_nodes(), kNormalPath);
    area.run_for(1s);
    EXPECT_EQ(count_handovers(), handover_count);
  }
}

TEST_F(SlowPath, PrimaryWhoseBidsExpireInFlightDoesNotKeepItsPeerOut) {
  area.kill_node(kSecondary);
  area.set_paths({kPrimary}, area.get_nodes(), {100ms});
  for (const std::size_t node : area.get_nodes()) {
    area.restart_node(node);
  }
  area.run_for(700ms);
  EXPECT_EQ(measure_vacancy(1s), Duration{});
  EXPECT_EQ(area.find_holder(), kSecondary);
}

TEST_F(SlowPath, OneLateSubstationMovesAuthorityInEitherDirection) {
  area.set_paths({kPrimary}, {kTarget}, {16ms});
  EXPECT_LE(measure_vacancy(500ms), 500us);
  EXPECT_EQ(area.find_holder(), kSecondary);
  area.set_paths({kPrimary}, {kTarget}, kNormalPath);
  area.set_paths({kTarget}, {kSecondary}, {120ms});
  EXPECT_LE(measure_vacancy(800ms), 500us);
  EXPECT_EQ(area.find_holder(), kPrimary);
}

TEST_F(SlowPath, CutDoesNotMoveAuthorityToALateStandby) {
  set_node_paths(kSecondary, {17ms});
  area.set_both_directions({kPrimary}, {kTarget - 1}, kCutPath);
  area.run_for(2s);
  EXPECT_EQ(count_handovers(), 0);
  EXPECT_EQ(area.run_decision(kTarget), 3ms);
}

TEST_F(SlowPath, EarlierFramesDoNotMoveAuthorityToASlowerUplink) {
  area.set_paths({kSecondary}, area.get_nodes(), {12ms});
  area.run_for(500ms);
  area.set_paths(area.get_nodes(), {kPrimary}, {8ms});
  area.run_for(2s);
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(SlowPath, JitterAroundTheDeadlineDoesNotMoveAuthorityBackAndForth) {
  for (Duration delay = 13ms; delay < 15500us; delay += 200us) {
    area.set_paths({kPrimary}, {kTarget}, {delay, 800us});
    area.set_paths({kSecondary}, {kTarget - 1}, {delay, 800us});
    area.run_for(1s);
  }
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(SlowPath, SlowWitnessesAreReplacedByFastSubstations) {
  const NodeIndexes slow_substations{0, 1, 2, 5, 6, 7};
  const std::set<NodeId> planned_witnesses = get_witnesses(kPrimary);
  for (const auto& [inbound, outbound] : {std::pair{25ms, 25ms}, {25ms, 3ms}, {3ms, 25ms}, {3ms, 90ms}}) {
    SCOPED_TRACE(testing::Message() << inbound.count() << " ms inbound, " << outbound.count() << " ms outbound");
    area.set_paths(slow_substations, {kPrimary, kSecondary}, {inbound});
    area.set_paths({kPrimary, kSecondary}, slow_substations, {outbound});
    area.run_for(1s);
    EXPECT_EQ(measure_vacancy(2s), Duration{});
    EXPECT_EQ(get_witnesses(kPrimary), (std::set{NodeId{3}, NodeId{4}, NodeId{8}, NodeId{9}, NodeId{10}}));
    area.set_paths(area.get_nodes(), area.get_nodes(), kNormalPath);
    area.run_for(3s);
    EXPECT_EQ(get_witnesses(kPrimary), planned_witnesses);
  }
}

TEST_F(SlowPath, LateHolderDoesNotKeepWitnessesThatItsPeerCannotHear) {
  area.set_both_directions({kSecondary}, {0, 1, 2}, kCutPath);
  area.run_for(1s);
  EXPECT_TRUE(get_witnesses(kPrimary).contains(NodeId{0}));
  area.set_paths({kPrimary}, area.get_nodes(), {18ms});
  area.run_for(900ms);
  EXPECT_FALSE(get_witnesses(kPrimary).contains(NodeId{0}));
  EXPECT_EQ(measure_vacancy(2s), Duration{});
  EXPECT_EQ(area.run_decision(kTarget), 3ms);
}

TEST_F(SlowPath, OrderedHandoverLastsUntilTheFormerHolderRestarts) {
  set_node_paths(kSecondary, {9ms});
  area.run_for(500ms);
  ASSERT_TRUE(order_handover(kPrimary));
  area.run_for(3s);
  EXPECT_EQ(area.find_holder(), kSecondary);
  EXPECT_EQ(count_handovers(), 1);
  area.restart_node(kPrimary);
  area.run_for(1s);
  EXPECT_EQ(area.find_holder(), kPrimary);
}

TEST_F(SlowPath, SecondOrderRestoresThePreferenceForTheFasterMaster) {
  set_node_paths(kSecondary, {9ms});
  for (const std::size_t holder : {kPrimary, kSecondary}) {
    area.run_for(500ms);
    ASSERT_TRUE(order_handover(holder));
  }
  area.run_for(500ms);
  area.pause_node(kPrimary, 50ms);
  area.run_for(1s);
  EXPECT_EQ(area.find_holder(), kPrimary);
  EXPECT_EQ(count_handovers(), 4);
}

TEST_F(SlowPath, OrderedHandoverNeverLeavesASubstationWithoutProtection) {
  ASSERT_TRUE(order_handover(kPrimary));
  area.run_for(500ms);
  area.set_paths({kSecondary}, {kTarget}, {17ms});
  area.run_for(500ms);
  EXPECT_EQ(area.find_holder(), kPrimary);
  EXPECT_FALSE(order_handover(kPrimary));
}

TEST_F(SlowPath, FailureOfBothMastersPathsDoesNotUndoAnOrderedHandover) {
  area.pause_node(kSecondary, 140ms);
  area.set_both_directions({kSecondary}, {kTarget}, {2ms});
  area.run_for(500ms);
  ASSERT_TRUE(order_handover(kPrimary));
  for (const TestArea::Path& path : {kCutPath, TestArea::Path{17ms}}) {
    for (Duration phase{}; phase < 100ms; phase += 13ms) {
      area.run_for(400ms + phase);
      area.set_paths({kPrimary, kSecondary}, {kTarget}, path);
      area.run_for(500ms);
      area.set_paths({kPrimary}, {kTarget}, kNormalPath);
      area.set_paths({kSecondary}, {kTarget}, {2ms});
    }
  }
  EXPECT_EQ(count_handovers(), 1);
}

TEST_F(SlowPath, LateHolderLosesAuthorityToAStandbyWithLittleMargin) {
  set_node_paths(kSecondary, {13800us, 200us});
  area.run_for(1s);
  area.set_paths({kPrimary}, area.get_nodes(), {15800us, 200us});
  area.run_for(2s);
  EXPECT_EQ(area.find_holder(), kSecondary);
  EXPECT_EQ(count_handovers(), 1);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(SlowPath, DelayedReportsOfADeadHolderDoNotDelayTheTakeover) {
  area.set_both_directions({kSecondary}, {0, 1, 2}, {900ms});
  area.run_for(2500ms);
  EXPECT_EQ(count_handovers(), 0);
  area.kill_node(kPrimary);
  EXPECT_LT(measure_vacancy(1s), 700ms);
}

}  // namespace
}  // namespace wabp
