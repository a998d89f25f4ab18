#include <gmock/gmock.h>

#include "admin/status_json.hpp"
#include "area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// The far end of a faulted tie line has a breaker that both the line's owner and its own area can trip.
class TieBreakerBlockTest : public testing::Test, protected AreaHarness {
 protected:
  explicit TieBreakerBlockTest(int fault_time_ms = 1000)
      : AreaHarness("[[event]]\naction = 'fault'\nname = 'f'\nelement = 'tie_line'\ntype = 'abc'\nat_ms = " +
                        std::to_string(fault_time_ms),
                    2) {}

  void apply_order(AreaId order_area, OrderAction action, OrderScope scope = OrderScope::breaker) {
    const OperatorOrder order{order_area, action, scope, to_underlying(far_end.terminal)};
    ASSERT_EQ(submit_order(get_area(plan, order_area).masters[0], order), OrderResult::accepted);
    run_for(200ms);
  }

  const ZoneConfig& line =
      get_branch_zone(plan, get_terminal(plan, grid.find_fault_terminal("f", 0ms).value()).branch.value());
  ZoneTerminal far_end = *std::ranges::find_if(
      line.terminals, [this](const ZoneTerminal& end) { return get_node(plan, end.substation).area != line.area; });
  AreaId far_area = get_node(plan, far_end.substation).area;
};

TEST_F(TieBreakerBlockTest, BlockInTheBreakersAreaStopsTheOwnerOfTheLine) {
  apply_order(line.area, OrderAction::unblock);
  apply_order(far_area, OrderAction::block);
  run_for(1s);
  ASSERT_EQ(count_remote_trips(), 1);
  EXPECT_NE(grid.get_record().breaker_operations.front().breaker, far_end.terminal);
}

TEST_F(TieBreakerBlockTest, LaterUnblockRearmsTheBreakerForTheAreaThatHasIt) {
  apply_order(far_area, OrderAction::block);
  apply_order(line.area, OrderAction::unblock);
  run_for(1s);
  EXPECT_EQ(count_remote_trips(), 2);
}

TEST_F(TieBreakerBlockTest, AreaBlockAndShadowModeDoNotStopTheOtherArea) {
  apply_order(far_area, OrderAction::block, OrderScope::area);
  apply_order(far_area, OrderAction::shadow_on, OrderScope::area);
  run_for(1s);
  EXPECT_EQ(count_remote_trips(), 2);
}

/// The far area alone is given the block, as before a rollout that lets the line's owner trip the breaker.
class BlockTransferTest : public TieBreakerBlockTest {
 protected:
  BlockTransferTest() : TieBreakerBlockTest(2000) {}

  void block_in_far_area() {
    apply_order(far_area, OrderAction::block);
    run_for(100ms);
  }

  MasterStatus get_owner_status() { return get_status(get_area(plan, line.area).masters[0]); }

  std::size_t count_trips_for_fault() {
    run_for(started_at + 2100ms - now);
    return count_remote_trips();
  }

  Timestamp started_at = now;
};

TEST_F(BlockTransferTest, BlockHoldsAtANewDiskWhileTheMastersOfItsAreaAreDown) {
  block_in_far_area();
  EXPECT_EQ(get_owner_status().active_orders.size(), 1);
  for (const NodeId master : get_area(plan, far_area).masters) {
    kill_node(master);
  }
  kill_node(far_end.substation);
  get_host(far_end.substation).disk = {};
  start_node(far_end.substation);
  ASSERT_EQ(count_trips_for_fault(), 1);
  EXPECT_NE(grid.get_record().breaker_operations.front().breaker, far_end.terminal);
}

TEST_F(BlockTransferTest, OrderOfTheSameCommandIsAcceptedAfterTheTransfer) {
  for (const OrderAction action :
       {OrderAction::block, OrderAction::unblock, OrderAction::block, OrderAction::unblock}) {
    OperatorOrder order{far_area, action, OrderScope::breaker, to_underlying(far_end.terminal), now};
    for (const AreaId order_area : {far_area, line.area}) {
      order.area = order_area;
      EXPECT_EQ(get_master(get_area(plan, order_area).masters[0]).submit_order(sign_order(order, operator_key)),
                OrderResult::accepted);
      run_for(200ms);
    }
  }
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(BlockTransferTest, SubstationWithATransferredBlockCountsTowardsTheQuorum) {
  apply_order(line.area, OrderAction::block);
  run_for(100ms);
  const AreaConfig& config = get_area(plan, far_area);
  std::size_t spare_count = config.substations.size() - OrderQuorums(config).write_count;
  for (const NodeId substation : config.substations) {
    if (substation != far_end.substation && spare_count > 0) {
      kill_node(substation);
      --spare_count;
    }
  }
  apply_order(far_area, OrderAction::shadow_on, OrderScope::area);
  const OrderProgress progress = get_status(config.masters[0]).recent_orders.front();
  EXPECT_EQ(progress.copy_count, progress.required_copy_count);
}

TEST_F(BlockTransferTest, UnblockFollowsTheBlock) {
  block_in_far_area();
  apply_order(far_area, OrderAction::unblock);
  EXPECT_EQ(count_trips_for_fault(), 2);
  EXPECT_THAT(get_owner_status().active_orders, testing::IsEmpty());
}

TEST_F(BlockTransferTest, UnblockDoesNotLiftTheOtherAreasOwnBlock) {
  apply_order(line.area, OrderAction::block);
  apply_order(far_area, OrderAction::unblock);
  EXPECT_EQ(count_trips_for_fault(), 1);
}

TEST_F(BlockTransferTest, BlockOfAnOperatorWhomTheAreaDoesNotListShowsAsUnknownOrdersUntilItIsLifted) {
  const OperatorKey owner_key{.name = "neighbor", .seed = {8}};
  for (const auto& host : hosts) {
    const auto set_operators = [&](AreaConfig& config) {
      if (config.id == line.area) {
        config.operators = {make_operator_config(owner_key)};
      }
    };
    set_operators(host->master_config.area);
    std::ranges::for_each(host->substation_config.areas, set_operators);
  }
  const auto are_orders_unknown = [&] {
    const MasterConfig& config = get_host(plan.areas[to_underlying(line.area)].masters[0]).master_config;
    return std::ranges::any_of(find_unprotected_zones(config, get_owner_status()), [&](const UnprotectedZone& zone) {
      return zone.health == "orders_unknown" && zone.substations == SubstationSet{far_end.substation};
    });
  };
  block_in_far_area();
  EXPECT_TRUE(are_orders_unknown());
  operator_key = owner_key;
  apply_order(line.area, OrderAction::unblock);
  EXPECT_EQ(count_trips_for_fault(), 2);
  EXPECT_FALSE(are_orders_unknown());
}

}  // namespace
}  // namespace wabp
