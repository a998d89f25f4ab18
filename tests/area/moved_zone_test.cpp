#include <gmock/gmock.h>

#include "admin/status_json.hpp"
#include "area_harness/area_harness.hpp"
#include "control/inherited_orders.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;

/// Revision 1 has moved a tie line, which faults at 3 s, from `former_area` to its owner. The parameter is an
/// inhibiting action.
class MovedZoneTest : public testing::TestWithParam<OrderAction>, protected AreaHarness {
 protected:
  MovedZoneTest()
      : AreaHarness("[[event]]\naction = 'fault'\nname = 'f'\nelement = 'tie_line'\ntype = 'abc'\nat_ms = 3000", 2) {
    set_former_areas({{former_area, 1}});
  }

  void set_former_areas(const std::vector<FormerArea>& former_areas) {
    for (const auto& host : hosts) {
      for (auto* zones : {&host->master_config.zones, &host->substation_config.zones}) {
        if (const auto zone = std::ranges::find(*zones, line.id, &ZoneConfig::id); zone != zones->end()) {
          zone->former_areas = former_areas;
        }
      }
    }
  }
  void apply_order(AreaId order_area, OrderAction action, std::uint32_t revision) {
    const OperatorOrder order{.area = order_area, .action = action, .revision = revision};
    ASSERT_EQ(submit_order(get_area(plan, order_area).masters[0], order), OrderResult::accepted);
    run_for(300ms);
  }
  void kill_masters(AreaId killed_area) {
    for (const NodeId master : get_area(plan, killed_area).masters) {
      kill_node(master);
    }
  }
  void kill_nodes_of_line() {
    kill_masters(line.area);
    for (const ZoneTerminal& end : line.terminals) {
      kill_node(end.substation);
    }
  }
  void start_killed_nodes() {
    for (const auto& host : hosts) {
      if (!host->process) {
        start_node(host->id);
      }
    }
  }
  void restart_with_empty_disk(NodeId node) {
    kill_node(node);
    get_host(node).disk = {};
    start_node(node);
  }
  /// Stops the former area's masters, empties the disks of the substations of both areas, and starts `owner_master`.
  void start_owner_without_former_orders() {
    kill_masters(former_area);
    for (const auto& host : hosts) {
      if (host->substation_config.areas.size() > 1) {
        restart_with_empty_disk(host->id);
      }
    }
    start_node(owner_master);
  }
  void restart_with_inherited_initial_shadow_mode() {
    set_former_areas({{.area = former_area, .until_revision = 1, .was_in_initial_shadow_mode = true}});
    kill_nodes_of_line();
    start_killed_nodes();
    run_for(1s);
  }
  std::vector<ZoneId> list_zones_with(std::string_view reason) {
    std::vector<ZoneId> zones;
    for (const UnprotectedZone& unprotected :
         find_unprotected_zones(get_host(owner_master).master_config, get_status(owner_master))) {
      if (unprotected.get_reason() == reason) {
        zones.push_back(unprotected.zone->id);
      }
    }
    return zones;
  }
  std::size_t count_trips_for_fault() {
    run_for(started_at + 3100ms - now);
    return count_remote_trips();
  }

  const ZoneConfig& line =
      get_branch_zone(plan, get_terminal(plan, grid.find_fault_terminal("f", 0ms).value()).branch.value());
  AreaId former_area = line.area == AreaId{0} ? AreaId{1} : AreaId{0};
  NodeId owner_master = get_area(plan, line.area).masters[0];
  Timestamp started_at = now;
};

TEST_P(MovedZoneTest, EarlierOrderCoversOnlyTheMovedZone) {
  apply_order(former_area, GetParam(), 0);
  const MasterStatus status = get_status(owner_master);
  EXPECT_EQ(std::ranges::count(status.inherited_actions, GetParam()), 1);
  EXPECT_FALSE(status.alarms.contains(Alarm::shadow_mode));
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_P(MovedZoneTest, LaterOrderDoesNotCoverIt) {
  apply_order(former_area, GetParam(), 1);
  EXPECT_THAT(read_entries<OrderEntry>(owner_master), IsEmpty());
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_P(MovedZoneTest, RepeatedOrderAndTheOwnersReversalBeforeTheMoveLeaveItCovered) {
  apply_order(former_area, GetParam(), 0);
  apply_order(line.area, get_reversal(GetParam()), 0);
  apply_order(former_area, GetParam(), 1);
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_P(MovedZoneTest, OrderThatIsRepeatedBeforeTheOwnerHasItsFilesStillCoversIt) {
  kill_nodes_of_line();
  apply_order(former_area, GetParam(), 0);
  apply_order(former_area, GetParam(), 1);
  EXPECT_EQ(get_status(get_area(plan, former_area).masters[0]).active_orders.size(), 1);
  start_killed_nodes();
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_P(MovedZoneTest, LaterOrderOfAnAreaHoldsWhateverItsRevision) {
  const OperatorOrder delayed{.area = line.area, .action = GetParam(), .issued_at = now, .revision = 2};
  apply_order(line.area, GetParam(), 1);
  apply_order(line.area, get_reversal(GetParam()), 0);
  EXPECT_EQ(get_master(owner_master).submit_order(sign_order(delayed, operator_key)), OrderResult::superseded);
  EXPECT_THAT(get_status(owner_master).active_orders, IsEmpty());
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_P(MovedZoneTest, OrderDoesNotReturnIfTheOwnerCannotVerifyItsReversal) {
  const OperatorKey other_key{.name = "neighbor", .seed = {8}};
  for (const auto& host : hosts) {
    const auto add_operator = [&](AreaConfig& config) {
      if (config.id == former_area) {
        config.operators.push_back(make_operator_config(other_key));
      }
    };
    add_operator(host->master_config.area);
    std::ranges::for_each(host->substation_config.areas, add_operator);
  }
  kill_nodes_of_line();
  apply_order(former_area, GetParam(), 0);
  operator_key = other_key;
  apply_order(former_area, get_reversal(GetParam()), 1);
  start_killed_nodes();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, OrderCoversNoZoneThatItsAreaGotOnlyLater) {
  ZoneConfig zone = line;
  zone.former_areas = std::vector<FormerArea>{{line.area, 1}, {former_area, 2}};
  const bool is_inherited = is_inherited_by({.area = former_area, .revision = 0}, zone);
  expect_known_failure("a reverted move counts although it never ran", [&] { EXPECT_FALSE(is_inherited); });
  EXPECT_TRUE(is_inherited_by({.area = former_area, .revision = 1}, zone));
}

TEST_F(MovedZoneTest, OrderCoversAZoneThatEnteredAndLeftItsArea) {
  ZoneConfig zone = line;
  zone.former_areas = std::vector<FormerArea>{{AreaId{2}, 1}, {former_area, 2}};
  EXPECT_TRUE(is_inherited_by({.area = former_area, .revision = 0}, zone));
  EXPECT_FALSE(is_inherited_by({.area = former_area, .revision = 2}, zone));
}

TEST_F(MovedZoneTest, SecondMoveRevivesNoLiftedBlock) {
  for (ZoneConfig& zone : get_host(owner_master).master_config.zones) {
    if (zone.id != line.id) {
      zone.former_areas = std::vector<FormerArea>{{former_area, 2}};
    }
  }
  apply_order(former_area, OrderAction::block, 0);
  apply_order(former_area, OrderAction::unblock, 1);
  apply_order(former_area, OrderAction::block, 1);
  EXPECT_EQ(count_trips_for_fault(), 2);
  const MasterStatus status = get_status(owner_master);
  EXPECT_EQ(std::ranges::count(status.inherited_actions, OrderAction::block), status.zones.size() - 1);
}

TEST_P(MovedZoneTest, ReversalOfAnEarlierOwnerLeavesItCovered) {
  set_former_areas({{line.area, 1}, {former_area, 2}});
  apply_order(former_area, GetParam(), 0);
  apply_order(line.area, get_reversal(GetParam()), 0);
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_P(MovedZoneTest, TablesAreEqualForEveryPermutationOfAnAreasOrders) {
  const OrderAction reversal = get_reversal(GetParam());
  std::vector<SignedOrder> orders;
  for (const auto& [action, revision] : std::vector<std::pair<OrderAction, std::uint32_t>>{
           {GetParam(), 0}, {GetParam(), 1}, {reversal, 1}, {GetParam(), 1}, {GetParam(), 2}}) {
    const Timestamp issued_at = now + orders.size() * 1ms;
    orders.push_back(
        sign_order({.area = area.id, .action = action, .issued_at = issued_at, .revision = revision}, operator_key));
  }
  const std::vector<SignedOrder> expected(orders.begin() + 2, orders.end());
  do {
    OrderTable table(area, plan.zones, *get_host(owner_master).log);
    for (const bool is_durable : {false, true}) {
      std::ranges::for_each(orders, [&](const SignedOrder& order) { table.restore_order(order, is_durable); });
    }
    OrderPage page;
    table.fill_page(0, page);
    ASSERT_TRUE(std::ranges::is_permutation(as_span(page.orders), expected, {}, &VersionedOrder::signed_order));
    ASSERT_EQ(table.get_digest(), get_order_id(expected[0]) ^ get_order_id(expected[1]) ^ get_order_id(expected[2]));
    ASSERT_TRUE(table.is_durable());
  } while (std::ranges::next_permutation(orders, {}, [](const auto& item) { return item.order.issued_at; }).found);
}

TEST_P(MovedZoneTest, FormerAreasReversalRearmsItPermanently) {
  apply_order(former_area, GetParam(), 0);
  apply_order(former_area, get_reversal(GetParam()), 1);
  apply_order(former_area, GetParam(), 1);
  EXPECT_THAT(get_status(owner_master).active_orders, IsEmpty());
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_P(MovedZoneTest, OwnersReversalRearmsItAcrossARestartOfAllNodes) {
  apply_order(former_area, GetParam(), 0);
  apply_order(line.area, get_reversal(GetParam()), 1);
  for (const PlanNode& node : plan.nodes) {
    kill_node(node.id);
    start_node(node.id);
  }
  EXPECT_EQ(count_trips_for_fault(), 2);
  EXPECT_THAT(get_status(owner_master).active_orders, IsEmpty());
  EXPECT_FALSE(get_status(owner_master).alarms.contains(Alarm::operator_block));
}

TEST_P(MovedZoneTest, OrderHoldsAtEmptyDisksWithoutTheFormerArea) {
  apply_order(former_area, GetParam(), 0);
  kill_masters(former_area);
  for (const NodeId master : get_area(plan, line.area).masters) {
    restart_with_empty_disk(master);
  }
  for (const ZoneTerminal& end : line.terminals) {
    restart_with_empty_disk(end.substation);
  }
  EXPECT_EQ(count_trips_for_fault(), 0);
  EXPECT_EQ(get_status(owner_master).active_orders.size(), 1);
}

TEST_F(MovedZoneTest, BlockHoldsIfNoNodeOfTheNewAreaCanLearnIt) {
  kill_masters(line.area);
  apply_order(former_area, OrderAction::block, 0);
  start_owner_without_former_orders();
  EXPECT_EQ(count_trips_for_fault(), 0);
  EXPECT_THAT(list_zones_with("orders_unknown"), testing::ElementsAre(line.id));
  EXPECT_TRUE(get_status(owner_master).alarms.contains(Alarm::orders_unknown));
  start_killed_nodes();
  run_for(500ms);
  EXPECT_FALSE(get_status(owner_master).alarms.contains(Alarm::orders_unknown));
  EXPECT_EQ(read_entries<DecisionEntry>(owner_master).size(), 1);
  EXPECT_THAT(list_zones_with("operator_block"), testing::ElementsAre(line.id));
}

TEST_F(MovedZoneTest, ZoneWithoutABlockTripsOnceAMasterOfTheFormerAreaHasRun) {
  kill_masters(line.area);
  start_owner_without_former_orders();
  run_for(1s);
  start_node(get_area(plan, former_area).masters[1]);
  run_for(500ms);
  kill_node(get_area(plan, former_area).masters[1]);
  restart_with_empty_disk(owner_master);
  EXPECT_EQ(count_trips_for_fault(), 2);
  EXPECT_THAT(list_zones_with("orders_unknown"), IsEmpty());
}

TEST_F(MovedZoneTest, OwnersUnblockAfterTheMoveArmsAZoneWhoseFormerAreaStaysDown) {
  kill_masters(line.area);
  start_owner_without_former_orders();
  run_for(1s);
  apply_order(line.area, OrderAction::unblock, 0);
  EXPECT_THAT(list_zones_with("orders_unknown"), testing::ElementsAre(line.id));
  apply_order(line.area, OrderAction::unblock, 1);
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, RestartedMasterIsFitOnlyOnceItHasTheFormerAreasOrders) {
  for (const ZoneConfig& zone : plan.zones) {
    if (zone.area == former_area) {
      submit_order(get_area(plan, former_area).masters[0],
                   {.area = former_area, .scope = OrderScope::zone, .target = to_underlying(zone.id)});
    }
  }
  run_for(500ms);
  restart_with_empty_disk(owner_master);
  for (const Timestamp deadline = now + 200ms; !get_status(owner_master).authority.is_fit; run_for(1ms)) {
    ASSERT_LT(now, deadline);
  }
  EXPECT_THAT(get_status(owner_master).awaits_former_area, testing::Each(false));
}

TEST_F(MovedZoneTest, ZoneTripsIfItsFormerAreaNoLongerExists) {
  set_former_areas({{AreaId{2}, 1}});
  kill_masters(line.area);
  start_owner_without_former_orders();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, BlockHoldsIfNoSubstationOfTheNewAreaServesTheFormerOne) {
  kill_masters(line.area);
  apply_order(former_area, OrderAction::block, 0);
  for (const auto& host : hosts) {
    if (std::vector<AreaConfig>& areas = host->substation_config.areas; areas.size() > 1) {
      kill_node(host->id);
      host->disk = {};
      std::erase_if(areas, [&](const AreaConfig& served) { return served.id == former_area; });
    }
  }
  start_killed_nodes();
  const std::size_t trip_count = count_trips_for_fault();
  expect_known_failure("a moved block needs a substation that has it or serves its area",
                       [&] { EXPECT_EQ(trip_count, 0); });
}

TEST_F(MovedZoneTest, InitialShadowModeCoversAZoneWhoseNewAreaWasArmedBeforeTheMove) {
  apply_order(line.area, OrderAction::shadow_off, 0);
  restart_with_inherited_initial_shadow_mode();
  EXPECT_THAT(list_zones_with("shadow_mode"), testing::ElementsAre(line.id));
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_F(MovedZoneTest, FormerAreasShadowOffEndsItsInitialShadowMode) {
  apply_order(former_area, OrderAction::shadow_off, 0);
  restart_with_inherited_initial_shadow_mode();
  EXPECT_THAT(list_zones_with("shadow_mode"), IsEmpty());
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, OwnersShadowOffAfterTheMoveEndsAnInheritedInitialShadowMode) {
  restart_with_inherited_initial_shadow_mode();
  EXPECT_TRUE(get_status(owner_master).alarms.contains(Alarm::operator_block));
  apply_order(line.area, OrderAction::shadow_off, 1);
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, RefusalThatWasNotMergedBeforeAMoveReachesTheAreaOfItsTime) {
  const NodeId end = line.terminals[0].substation;
  const auto log_refusal = [&] {
    RefusalEntry entry{.reporter = end, .refusal = {.window = {.zone = line.id, .start = to_tick(now)}}, .time = now};
    get_host(end).log->append_entry(entry);
    run_for(300ms);
    return entry;
  };
  kill_masters(line.area);
  const RefusalEntry earlier_refusal = log_refusal();
  kill_node(end);
  ZoneConfig& zone = *std::ranges::find(get_host(end).substation_config.zones, line.id, &ZoneConfig::id);
  zone.former_areas->push_back({std::exchange(zone.area, former_area), 2});
  start_node(end);
  start_node(owner_master);
  run_for(1s);
  log_refusal();
  EXPECT_THAT(read_entries<RefusalEntry>(owner_master), testing::ElementsAre(earlier_refusal));
}

INSTANTIATE_TEST_SUITE_P(Actions, MovedZoneTest, testing::Values(OrderAction::block, OrderAction::shadow_on),
                         [](const auto& test) { return std::string(get_name(test.param)); });

}  // namespace
}  // namespace wabp
