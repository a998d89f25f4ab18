#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/status_json.hpp"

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

TEST_F(TieBreakerBlockTest, BlockThatOnlyTheOwnerOfTheLineStoresStopsTheAreaOfTheBus) {
  const std::vector<ZoneConfig>& zones = get_host(far_end.substation).substation_config.zones;
  const auto bus = std::ranges::find_if(zones, [&](const ZoneConfig& zone) {
    return zone.kind == ZoneKind::bus && std::ranges::count(zone.breakers, far_end) > 0;
  });
  ASSERT_NE(bus, zones.end());
  const auto count_tie_breaker_trips = [&](AreaId order_area) {
    AreaHarness harness(
        "[[event]]\naction = 'fault'\nname = 'f'\nelement = 'bus'\ntype = 'abc'\nat_ms = 1000\nelement_name = '" +
            bus->name + "'",
        2);
    const OperatorOrder order{order_area, OrderAction::block, OrderScope::breaker, to_underlying(far_end.terminal)};
    EXPECT_EQ(harness.submit_order(get_area(plan, order_area).masters[0], order), OrderResult::accepted);
    harness.run_for(1200ms);
    EXPECT_GT(harness.count_remote_trips(), 0);
    return std::ranges::count_if(harness.grid.get_record().breaker_operations,
                                 [&](const auto& operation) { return operation.breaker == far_end.terminal; });
  };
  EXPECT_EQ(count_tie_breaker_trips(far_area), 0);
  EXPECT_EQ(count_tie_breaker_trips(line.area), 0);
}

TEST_F(TieBreakerBlockTest, BlockThatOnlyTheOtherAreaStoresReadsAsAnInhibition) {
  run_for(1500ms);
  apply_order(line.area, OrderAction::block);
  run_for(5s);
  const NodeId master = get_area(plan, far_area).masters[0];
  const auto zones = find_unprotected_zones(get_host(master).master_config, get_status(master));
  ASSERT_FALSE(zones.empty());
  for (const UnprotectedZone& zone : zones) {
    EXPECT_EQ(zone.inhibition, Alarm::operator_block) << zone.zone->name;
    EXPECT_EQ(zone.health, "healthy") << zone.zone->name;
  }
}

/// A revision has added the line, so only the far area has the blocks that its breaker got earlier.
class GainedBreakerTest : public TieBreakerBlockTest {
 protected:
  GainedBreakerTest() : TieBreakerBlockTest(2000) {
    std::vector<ZoneConfig>& zones = get_host(far_end.substation).substation_config.zones;
    std::ranges::find(zones, line.id, &ZoneConfig::id)->has_gained_breaker = true;
  }

  void restart_far_end_with_empty_disk() {
    kill_node(far_end.substation);
    get_host(far_end.substation).disk = {};
    start_node(far_end.substation);
  }

  std::size_t count_trips_for_fault() {
    run_for(started_at + 2100ms - now);
    return count_remote_trips();
  }

  Timestamp started_at = now;
};

TEST_F(GainedBreakerTest, BlockHoldsAtANewDiskWhileTheMastersOfItsAreaAreDown) {
  apply_order(far_area, OrderAction::block);
  for (const NodeId master : get_area(plan, far_area).masters) {
    kill_node(master);
  }
  restart_far_end_with_empty_disk();
  ASSERT_EQ(count_trips_for_fault(), 1);
  EXPECT_NE(grid.get_record().breaker_operations.front().breaker, far_end.terminal);
}

TEST_F(GainedBreakerTest, BlockHoldsAtANewDisk) {
  apply_order(far_area, OrderAction::block);
  restart_far_end_with_empty_disk();
  EXPECT_EQ(count_trips_for_fault(), 1);
}

TEST_F(GainedBreakerTest, UnblockInTheBreakersAreaRearmsIt) {
  apply_order(far_area, OrderAction::block);
  apply_order(far_area, OrderAction::unblock);
  restart_far_end_with_empty_disk();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

/// A revision has given the far end's breaker a new id.
class RenewedTieBreakerTest : public TieBreakerBlockTest {
 protected:
  static constexpr std::uint32_t kFormerId = 9000;

  RenewedTieBreakerTest() : TieBreakerBlockTest(3000) {
    for (const PlanNode& node : plan.nodes) {
      kill_node(node.id);
      Host& host = get_host(node.id);
      for (ZoneConfig& zone : node.is_master ? host.master_config.zones : host.substation_config.zones) {
        if (std::ranges::count(zone.breakers, far_end) > 0) {
          zone.breaker_predecessors = {{{far_end.terminal, TerminalId{kFormerId}}}};
        }
      }
      start_node(node.id);
    }
    run_for(1s);
  }

  void apply_former_id_order(AreaId order_area, OrderAction action) {
    ASSERT_EQ(submit_order(get_area(plan, order_area).masters[0], {order_area, action, OrderScope::breaker, kFormerId}),
              OrderResult::accepted);
    run_for(200ms);
  }
};

TEST_F(RenewedTieBreakerTest, LaterUnblockOfTheFormerIdRearmsTheBreakerForTheAreaThatHasIt) {
  apply_former_id_order(far_area, OrderAction::block);
  apply_former_id_order(line.area, OrderAction::unblock);
  run_for(3s);
  EXPECT_EQ(count_remote_trips(), 2);
}

TEST_F(RenewedTieBreakerTest, UnblockOfTheFormerIdLeavesTheBlockOfTheNewOne) {
  apply_order(far_area, OrderAction::block);
  apply_former_id_order(far_area, OrderAction::block);
  apply_former_id_order(line.area, OrderAction::unblock);
  run_for(3s);
  EXPECT_EQ(count_remote_trips(), 1);
}

TEST_F(TieBreakerBlockTest, UnblockDoesNotLiftTheOtherAreasOwnBlock) {
  apply_order(line.area, OrderAction::block);
  apply_order(far_area, OrderAction::unblock);
  run_for(1s);
  EXPECT_EQ(count_remote_trips(), 1);
}

}  // namespace
}  // namespace wabp
