#include <gtest/gtest.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// A revision has made the faulted line and one of its breakers the successors of ids that no file has.
class SuccessorOrderTest : public testing::Test, protected AreaHarness {
 protected:
  static constexpr std::uint32_t kFormerId = 9000;

  SuccessorOrderTest() : AreaHarness("[[event]]\nat_ms = 3000\naction = 'fault'\nname = 'f'\n") {
    for (const PlanNode& node : plan.nodes) {
      kill_node(node.id);
      Host& host = get_host(node.id);
      for (ZoneConfig& zone : node.is_master ? host.master_config.zones : host.substation_config.zones) {
        if (zone.id == line) {
          zone.generation = 2;
          zone.predecessors = {{{ZoneId{kFormerId}, 1}}};
          zone.breaker_predecessors = {{{breaker, TerminalId{kFormerId}}}};
        }
      }
      start_node(node.id);
    }
    run_for(1s);
  }

  void apply_order(const OperatorOrder& order) {
    ASSERT_EQ(submit_order(get_holder(), order), OrderResult::accepted);
    run_for(200ms);
  }

  std::size_t count_trips_for_fault() {
    run_for(3s);
    return count_remote_trips();
  }

  TerminalId breaker = grid.find_fault_terminal("f", 0ms).value();
  ZoneId line = get_branch_zone(plan, get_terminal(plan, breaker).branch.value()).id;
};

TEST_F(SuccessorOrderTest, BlockOfAFormerBreakerIdStopsThatBreakerAlone) {
  apply_order({.scope = OrderScope::breaker, .target = kFormerId});
  ASSERT_EQ(count_trips_for_fault(), 1);
  EXPECT_NE(grid.get_record().breaker_operations.front().breaker, breaker);
}

TEST_F(SuccessorOrderTest, ShadowModeOfAPredecessorBindsTheZone) {
  apply_order({.action = OrderAction::shadow_on, .scope = OrderScope::zone, .target = kFormerId, .zone_generation = 1});
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_F(SuccessorOrderTest, LaterGenerationOfAPredecessorIsOtherPlant) {
  EXPECT_EQ(submit_order(get_holder(), {.scope = OrderScope::zone, .target = kFormerId, .zone_generation = 2}),
            OrderResult::unknown_target);
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(SuccessorOrderTest, UnblockOfOneGenerationLeavesTheBlockOfAnother) {
  apply_order({.scope = OrderScope::zone, .target = to_underlying(line)});
  apply_order(
      {.action = OrderAction::unblock, .scope = OrderScope::zone, .target = to_underlying(line), .zone_generation = 2});
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_F(SuccessorOrderTest, UnblockOfThePredecessorArmsTheZone) {
  apply_order({.scope = OrderScope::zone, .target = kFormerId});
  apply_order({.action = OrderAction::unblock, .scope = OrderScope::zone, .target = kFormerId});
  EXPECT_EQ(count_trips_for_fault(), 2);
}

}  // namespace
}  // namespace wabp
