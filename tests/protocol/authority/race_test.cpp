#include "protocol/authority/area_fixture.hpp"

namespace wabp {
namespace {

/// Spikes have lengthened the leases of both masters beyond the command deadline.
class Race : public AreaFixture {
 protected:
  void SetUp() override {
    AreaFixture::SetUp();
    for (int index = 0; index < 6; ++index) {
      area.set_paths(witnesses, {kPrimary, kSecondary}, {13ms});
      area.run_for(20ms);
      area.set_paths(witnesses, {kPrimary, kSecondary}, kNormalPath);
      area.run_for(150ms);
    }
    area.run_for(500ms);
    holder = area.find_holder().value();
    standby = kPrimary + kSecondary - holder;
    ASSERT_GT(area.get_master(holder).get_status(area.get_time()).lease.grant_margin, 15ms);
  }

  void announce_decision(std::size_t master, Tick tick) {
    const Timestamp now = area.get_time();
    if (master != area.find_holder()) {
      area.get_master(master).on_decision_staged(static_cast<NodeId>(kTarget), now + 15ms, now);
    }
    area.get_master(master).on_decision_sent(tick, now);
  }

  void run_decisions(std::size_t first_master, std::size_t second_master) {
    const Tick tick = to_tick(area.get_time());
    announce_decision(first_master, tick);
    area.run_for(3ms);
    announce_decision(second_master, tick);
  }

  const NodeIndexes witnesses{0, 1, 2, 3, 4};
  std::size_t holder = 0;
  std::size_t standby = 0;
};

TEST_F(Race, HostLossInMidDecisionIsOnTime) {
  EXPECT_TRUE(area.get_master(holder).get_status(area.get_time()).lease.is_host_loss_on_time);
  area.kill_node(holder);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(Race, HolderThatDecidesFirstKeepsItsEpoch) {
  const std::size_t handover_count = count_handovers();
  run_decisions(holder, standby);
  area.run_for(100ms);
  EXPECT_EQ(count_handovers(), handover_count);
}

TEST_F(Race, StandbyThatDecidesFirstTakesOverWithoutAGap) {
  const std::size_t handover_count = count_handovers();
  run_decisions(standby, holder);
  area.run_for(8ms);
  EXPECT_EQ(area.find_holder(), holder);
  EXPECT_LE(measure_vacancy(100ms), 500us);
  EXPECT_EQ(area.find_holder(), standby);
  EXPECT_EQ(count_handovers(), handover_count + 1);
  EXPECT_EQ(get_last_start().cause, HandoverCause::speculative);
}

TEST_F(Race, IncrementsContinueDuringAStallOfTheHolder) {
  const std::size_t handover_count = count_handovers();
  area.pause_node(holder, 13ms);
  area.run_for(14ms);
  EXPECT_EQ(measure_vacancy(50ms), 0ms);
  EXPECT_EQ(count_handovers(), handover_count);
}

TEST_F(Race, MasterThatSteppedDownDoesNotRace) {
  ASSERT_TRUE(area.get_master(holder).request_handover(area.get_time()));
  area.run_for(500ms);
  ASSERT_EQ(area.find_holder(), standby);
  run_decisions(holder, standby);
  area.run_for(100ms);
  EXPECT_EQ(area.find_holder(), standby);
}

}  // namespace
}  // namespace wabp
