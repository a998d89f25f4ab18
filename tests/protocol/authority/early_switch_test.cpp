#include "protocol/authority/area_fixture.hpp"

namespace wabp {
namespace {

/// The standby is so far from the witnesses that a grant which follows its notice reaches the target late.
class EarlySwitch : public AreaFixture {
 protected:
  void set_standby_witness_delay(Duration delay) {
    area.set_paths(area.get_nodes(), area.get_nodes(), {7ms});
    area.set_both_directions({kPrimary}, witnesses, {4ms});
    area.set_both_directions({kSecondary}, witnesses, {delay});
    area.run_for(2s);
    ASSERT_EQ(area.find_holder(), kPrimary);
  }

  void report_disturbance() {
    for (const std::size_t witness : witnesses) {
      area.get_substation(witness).on_disturbance(area.get_time());
    }
  }

  bool is_crash_on_time() {
    area.kill_node(kPrimary);
    return area.run_decision(kTarget).has_value();
  }

  const NodeIndexes witnesses{0, 1, 2, 3, 4};
};

TEST_F(EarlySwitch, DisturbedWitnessesDoNotWaitForTheNotice) {
  set_standby_witness_delay(8500us);
  report_disturbance();
  area.run_for(10ms);
  EXPECT_TRUE(is_crash_on_time());
}

TEST_F(EarlySwitch, WitnessesDoNotWaitForTheNoticeOfASlowerStandby) {
  set_standby_witness_delay(9500us);
  EXPECT_TRUE(is_crash_on_time());
}

TEST_F(EarlySwitch, StallLongAfterADisturbanceKeepsTheEpoch) {
  set_standby_witness_delay(8500us);
  report_disturbance();
  area.run_for(40ms);
  const std::size_t handover_count = count_handovers();
  area.pause_node(kPrimary, 10ms);
  area.run_for(100ms);
  EXPECT_EQ(count_handovers(), handover_count);
}

}  // namespace
}  // namespace wabp
