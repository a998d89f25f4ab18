#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "protocol/authority/area_fixture.hpp"
#include "protocol/authority/timing.hpp"

namespace wabp {
namespace {

using testing::UnorderedElementsAre;

class WitnessReplacement : public AreaFixture {
 protected:
  NodeIndexes get_witnesses(std::size_t master) {
    NodeIndexes witnesses;
    for (const WitnessStatus& witness : area.get_master(master).get_status(area.get_time()).witnesses) {
      witnesses.push_back(to_underlying(witness.node));
    }
    return witnesses;
  }

  void kill_nodes(const NodeIndexes& nodes) {
    for (const std::size_t node : nodes) {
      area.kill_node(node);
    }
  }
};

TEST_F(WitnessReplacement, DeadWitnessesAreReplacedOneByOneWithoutAGap) {
  for (const std::size_t witness : {0, 1, 2, 3, 4}) {
    area.kill_node(witness);
    EXPECT_EQ(measure_vacancy(600ms), Duration{});
  }
  EXPECT_THAT(get_witnesses(kSecondary), UnorderedElementsAre(5, 6, 7, 8, 9));
  EXPECT_EQ(count_handovers(), 0);
  area.kill_node(kPrimary);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(WitnessReplacement, LossOfAMajorityCostsUnderASecond) {
  kill_nodes({0, 1, 2});
  EXPECT_LT(measure_vacancy(2s), 600ms);
  EXPECT_THAT(get_witnesses(kPrimary), UnorderedElementsAre(3, 4, 5, 6, 7));
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(WitnessReplacement, LossOfTheHolderAndEveryWitnessCostsUnderASecond) {
  kill_nodes({0, 1, 2, 3, 4, kPrimary});
  EXPECT_LT(measure_vacancy(2s), 900ms);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(WitnessReplacement, PlannedWitnessesAreReinstatedWithoutAGap) {
  kill_nodes({0, 1, 2});
  area.run_for(1s);
  for (const std::size_t witness : {0, 1, 2}) {
    area.restart_node(witness);
  }
  EXPECT_EQ(measure_vacancy(2s), Duration{});
  EXPECT_THAT(get_witnesses(kSecondary), UnorderedElementsAre(0, 1, 2, 3, 4));
  EXPECT_FALSE(area.get_substation(5).is_witness());
}

TEST_F(WitnessReplacement, RestartedMastersLearnTheSetFromTheSubstations) {
  kill_nodes({0, 1, 2, 3, 4});
  area.run_for(1s);
  area.restart_node(kPrimary);
  area.restart_node(kSecondary);
  EXPECT_LT(measure_vacancy(1s), 450ms);
  EXPECT_THAT(get_witnesses(kPrimary), UnorderedElementsAre(5, 6, 7, 8, 9));
}

TEST_F(WitnessReplacement, HolderPartitionedWithTheOldWitnessesLosesAuthority) {
  area.set_both_directions({0, 1, 2, 3, 4, kPrimary}, {5, 6, 7, 8, 9, 10, 11, kSecondary}, kCutPath);
  area.run_for(1500ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
  area.set_paths(area.get_nodes(), area.get_nodes(), kNormalPath);
  EXPECT_EQ(measure_vacancy(3s), Duration{});
  EXPECT_THAT(get_witnesses(kPrimary), UnorderedElementsAre(0, 1, 2, 3, 4));
}

TEST_F(WitnessReplacement, StandbyThatForgetsItsLeaseDoesNotBecomeASecondHolder) {
  const NodeIndexes standby_side{5, 6, 7, 8, 9, 10, 11};
  area.set_both_directions({0, 1, 2, 3, 4, kPrimary}, standby_side, kCutPath);
  area.set_both_directions({0, 1, 2, 3, 4}, {kSecondary}, kCutPath);
  ASSERT_EQ(measure_vacancy(1s), Duration{});
  area.set_both_directions({kPrimary}, {kSecondary}, kCutPath);
  area.restart_node(kSecondary);
  area.run_for(1500ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
}

TEST_F(WitnessReplacement, RestartedMasterWithoutItsPeerWaitsUntilItsForgottenLeaseHasEnded) {
  area.kill_node(kPrimary);
  area.restart_node(kSecondary);
  EXPECT_GE(measure_vacancy(1s), kWitnessLeaseLength);
  EXPECT_EQ(area.find_holder(), kSecondary);
}

TEST_F(WitnessReplacement, BothMastersKeepTheSetWithoutMostSubstations) {
  kill_nodes({3, 4, 5, 6, 7, 8, 9, 10});
  EXPECT_EQ(measure_vacancy(2s), Duration{});
}

TEST_F(WitnessReplacement, StandbyCutFromTheWitnessesDoesNotDisturbTheHolder) {
  area.set_both_directions({kSecondary}, {0, 1, 2, 3, 4, kPrimary}, kCutPath);
  EXPECT_EQ(measure_vacancy(2s), Duration{});
  EXPECT_THAT(get_witnesses(kPrimary), UnorderedElementsAre(0, 1, 2, 3, 4));
  area.kill_node(kPrimary);
  EXPECT_LT(measure_vacancy(2s), 900ms);
}

TEST_F(WitnessReplacement, PausedOrIsolatedMasterReplacesNoWitness) {
  area.kill_node(kSecondary);
  area.pause_node(kPrimary, 1s);
  area.run_for(1200ms);
  set_node_paths(kPrimary, kCutPath);
  area.run_for(1s);
  set_node_paths(kPrimary, kNormalPath);
  EXPECT_LT(measure_vacancy(200ms), 60ms);
  EXPECT_THAT(get_witnesses(kPrimary), UnorderedElementsAre(0, 1, 2, 3, 4));
}

TEST(Voter, RequiresTheOldMembersUntilTheirLeaseHasEnded) {
  const TestArea area(3);
  AreaConfig config = area.get_config();
  config.witnesses = {NodeId{0}};
  Voter voter(config);
  const Timestamp now = area.get_time();
  const Timestamp old_end = voter.extend_lease(kNever, now).until;
  voter.adopt_witnesses(Generation{1}, {NodeId{1}}, now + 10ms);
  voter.adopt_witnesses(Generation{2}, {NodeId{2}}, now + 20ms);
  const WitnessLease lease = voter.extend_lease(kNever, now + 30ms);

  EXPECT_EQ(get_supported_until(lease, {.members = {NodeId{1}}}, old_end - 1ns), Timestamp{});
  EXPECT_EQ(get_supported_until(lease, {.members = {NodeId{1}}}, old_end), lease.until);
  EXPECT_EQ(get_supported_until(lease, {.members = {NodeId{1}}, .previous_members = {NodeId{0}}}, now), lease.until);
  EXPECT_EQ(get_supported_until(lease, {.members = {NodeId{2}}}, old_end), Timestamp{});
}

TEST(Voter, RejectsAnInvalidWitnessConfiguration) {
  AreaConfig config = TestArea(6).get_config();
  for (const auto& witnesses : {config.substations, {}, {NodeId{0}, NodeId{0}, NodeId{1}}, {NodeId{9}}}) {
    config.witnesses = witnesses;
    EXPECT_THROW(Voter{config}, InputError);
  }
}

}  // namespace
}  // namespace wabp
