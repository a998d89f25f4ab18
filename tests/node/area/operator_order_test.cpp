#include <gtest/gtest.h>
#include <set>

#include "node/area_harness/area_harness.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {
namespace {

class OperatorOrderTest : public testing::Test, protected AreaHarness {
 protected:
  OperatorOrderTest() : AreaHarness("[[event]]\nat_ms = 4000\naction = 'fault'\nname = 'f'\n") {}

  TerminalId get_faulted_terminal() const { return grid.find_fault_terminal("f", 0ms).value(); }
  OperatorOrder make_zone_order(OrderAction action) const {
    const ZoneId zone = get_branch_zone(plan, get_terminal(plan, get_faulted_terminal()).branch.value()).id;
    return {.action = action, .scope = OrderScope::zone, .target = to_underlying(zone)};
  }
  void apply_order(const OperatorOrder& order) {
    ASSERT_EQ(submit_order(get_holder(), order), OrderResult::accepted);
    run_for(200ms);
  }
  void restart_with_empty_disk(NodeId node) {
    kill_node(node);
    get_host(node).disk = {};
    start_node(node);
  }
  void expect_inhibited_fault(std::size_t expected_trip_count = 0) {
    run_for(5s);
    EXPECT_EQ(count_remote_trips(), expected_trip_count);
    const auto outcomes = read_entries<OutcomeEntry>(get_holder());
    ASSERT_FALSE(outcomes.empty());
    EXPECT_EQ(outcomes.front().outcome, Outcome::inhibited);
  }
};

TEST_F(OperatorOrderTest, ShadowModeDecidesAndLogsButNeverTrips) {
  apply_order({.action = OrderAction::shadow_on});
  expect_inhibited_fault();
  for (const NodeId master : area.masters) {
    EXPECT_TRUE(get_status(master).alarms.contains(Alarm::shadow_mode));
    EXPECT_EQ(read_entries<OrderEntry>(master).size(), 1);
  }
}

TEST_F(OperatorOrderTest, BlockedBreakerStaysClosedWhileTheOtherEndTrips) {
  apply_order({.scope = OrderScope::breaker, .target = to_underlying(get_faulted_terminal())});
  expect_inhibited_fault(1);
  EXPECT_NE(grid.get_record().breaker_operations.front().breaker, get_faulted_terminal());
}

TEST_F(OperatorOrderTest, BlockSurvivesFailoverAndSubstationsWithEmptyDisks) {
  apply_order(make_zone_order(OrderAction::block));
  kill_node(get_holder());
  for (const NodeId substation : area.substations) {
    restart_with_empty_disk(substation);
  }
  expect_inhibited_fault();
}

TEST_F(OperatorOrderTest, BlockSurvivesARestartOfEveryNodeWithEmptyMasterDisks) {
  apply_order({.action = OrderAction::block});
  for (const NodeId substation : area.substations) {
    kill_node(substation);
    start_node(substation);
  }
  for (const NodeId master : area.masters) {
    restart_with_empty_disk(master);
  }
  expect_inhibited_fault();
  EXPECT_EQ(get_status(get_holder()).active_orders.size(), 1);
}

TEST_F(OperatorOrderTest, MasterThatMissedAnUnblockDoesNotRestoreTheBlock) {
  apply_order(make_zone_order(OrderAction::block));
  const NodeId holder = get_holder();
  kill_node(get_peer_master(area, holder));
  apply_order(make_zone_order(OrderAction::unblock));
  kill_node(holder);
  start_node(get_peer_master(area, holder));
  run_for(5s);
  EXPECT_EQ(count_faults_cleared_by(TripOrigin::wabp), 1);
}

TEST_F(OperatorOrderTest, RejectsForeignAlteredExpiredAndReplayedOrders) {
  Master& master = get_master(get_holder());
  const SignedOrder block = sign_order({.issued_at = now}, operator_key);
  SignedOrder altered = block;
  altered.order.action = OrderAction::shadow_on;
  EXPECT_EQ(master.submit_order(altered), OrderResult::unknown_operator);
  EXPECT_EQ(master.submit_order(sign_order(block.order, generate_operator_key(operator_key.name))),
            OrderResult::unknown_operator);
  EXPECT_EQ(master.submit_order(sign_order({.issued_at = now + 1h}, operator_key)), OrderResult::expired);
  EXPECT_EQ(submit_order(get_holder(), {.scope = OrderScope::zone, .target = 99999}), OrderResult::unknown_target);
  run_for(1ms);
  apply_order({.action = OrderAction::unblock});
  EXPECT_EQ(master.submit_order(block), OrderResult::superseded);
}

TEST_F(OperatorOrderTest, BlockWithTheTargetsLocationSurvivesARestartOfEveryNode) {
  OperatorOrder block = make_zone_order(OrderAction::block);
  block.location = find_target_location(block, plan.zones).value();
  apply_order(block);
  for (const PlanNode& node : plan.nodes) {
    kill_node(node.id);
    start_node(node.id);
  }
  expect_inhibited_fault();
}

TEST_F(OperatorOrderTest, BlockThatWasMadeForOtherPlantIsRejectedAndHasNoEffectFromALog) {
  for (OperatorOrder block : {make_zone_order(OrderAction::block),
                              {.scope = OrderScope::breaker, .target = to_underlying(get_faulted_terminal())}}) {
    block.location = find_target_location(block, plan.zones).value();
    block.location->branch_substations.back() = NodeId{999};
    EXPECT_EQ(submit_order(get_holder(), block), OrderResult::unknown_target);
    get_host(area.substations.front()).log->append_entry(OrderEntry{sign_order(block, operator_key)});
  }
  run_for(5s);
  EXPECT_EQ(read_entries<OrderEntry>(get_holder()).size(), 2);
  EXPECT_EQ(count_faults_cleared_by(TripOrigin::wabp), 1);
}

TEST_F(OperatorOrderTest, HandoverMovesAuthority) {
  const NodeId holder = get_holder();
  const NodeId standby = get_peer_master(area, holder);
  EXPECT_EQ(submit_order(standby, {.action = OrderAction::handover, .target = to_underlying(standby)}),
            OrderResult::not_holder);
  apply_order({.action = OrderAction::handover, .target = to_underlying(holder)});
  run_for(2s);
  EXPECT_EQ(get_holder(), standby);
}

TEST_F(OperatorOrderTest, NewHolderLogsTheHandoverFromItsPeer) {
  const NodeId holder = get_holder();
  const NodeId standby = get_peer_master(area, holder);
  const OperatorOrder order{.action = OrderAction::handover, .target = to_underlying(holder)};
  EXPECT_EQ(submit_order(standby, order), OrderResult::not_holder);
  kill_node(holder);
  run_for(200ms);
  apply_order(order);
  EXPECT_EQ(get_holder(), standby);
  EXPECT_EQ(read_entries<OrderEntry>(standby).size(), 1);
}

TEST_F(OperatorOrderTest, TripTestReachesEveryBreakerThroughEitherMasterAndOpensNone) {
  for (const NodeId master : area.masters) {
    tested_breakers.clear();
    ASSERT_EQ(submit_order(master, {.action = OrderAction::trip_test}), OrderResult::accepted);
    run_for(200ms);
    EXPECT_EQ(std::set(tested_breakers.begin(), tested_breakers.end()).size(), plan.terminals.size());
    for (const SubstationLinkStatus& link : get_status(master).substations) {
      EXPECT_EQ(link.trip_test.value().verdict, Verdict::executed);
    }
  }
  EXPECT_EQ(count_remote_trips(), 0);
  EXPECT_EQ(read_entries<TripTestEntry>(get_holder()).size(), 2 * area.substations.size());
}

TEST_F(OperatorOrderTest, TripTestThatArrivesAfterAHandoverIsRepeated) {
  const NodeId holder = get_holder();
  const std::pair path(holder, area.substations.back());
  for (const NodeId master : area.masters) {
    ASSERT_EQ(submit_order(master, {.action = OrderAction::trip_test}), OrderResult::accepted);
  }
  constexpr Duration kTestDelay = 250ms;
  extra_delays[path] = kTestDelay;
  run_for(kHeartbeatInterval);
  // No retransmission overtakes the first test.
  extra_delays[path] = 1h;
  ASSERT_EQ(submit_order(holder, {.action = OrderAction::handover, .target = to_underlying(holder)}),
            OrderResult::accepted);
  run_for(kTestDelay);
  ASSERT_NE(get_holder(), holder);
  extra_delays.clear();
  run_for(1s);
  const auto entries = read_entries<TripTestEntry>(get_holder());
  EXPECT_EQ(entries.size(), 2 * area.substations.size());
  for (const TripTestEntry& entry : entries) {
    EXPECT_EQ(entry.verdict, Verdict::executed);
  }
}

TEST_F(OperatorOrderTest, ConcurrentTripTestsAllPassInAnySequenceAndNoneRunsTwice) {
  Master& master = get_master(get_holder());
  SignedOrder test;
  for (const PlanTerminal& terminal : plan.terminals) {
    const std::uint32_t id = to_underlying(terminal.config.id);
    test = sign_order({area.id, OrderAction::trip_test, OrderScope::breaker, id, now - id * 1ms}, operator_key);
    EXPECT_EQ(master.submit_order(test), OrderResult::accepted);
  }
  EXPECT_EQ(master.submit_order(test), OrderResult::superseded);
  run_for(200ms);
  const auto results = get_status(get_holder()).recent_trip_tests;
  EXPECT_EQ(results.size(), plan.terminals.size());
  for (const auto& [substation, result] : results) {
    EXPECT_EQ(result.verdict, Verdict::executed);
  }
}

TEST_F(OperatorOrderTest, TripTestDoesNotPassWithoutAHolder) {
  extra_delays[{area.masters[0], area.masters[1]}] = extra_delays[{area.masters[1], area.masters[0]}] = 1h;
  for (const NodeId witness : area.witnesses) {
    kill_node(witness);
  }
  run_for(1s);
  for (const NodeId master : area.masters) {
    ASSERT_FALSE(get_status(master).authority.holds_authority);
    ASSERT_EQ(submit_order(master, {.action = OrderAction::trip_test}), OrderResult::accepted);
    run_for(200ms);
    EXPECT_TRUE(get_status(master).recent_trip_tests.empty());
  }
}

TEST_F(OperatorOrderTest, MasterThatStartedWithAWrongClockRunsOnlyActionsFromAfterItsStart) {
  const NodeId standby = get_peer_master(area, get_holder());
  for (const Duration offset : {Duration(1h), Duration(-1h)}) {
    const SignedOrder earlier = sign_order({.action = OrderAction::trip_test, .issued_at = now}, operator_key);
    kill_node(standby);
    get_host(standby).clock_offset = offset;
    start_node(standby);
    run_for(200ms);
    get_host(standby).clock_offset = {};
    run_for(1500ms);
    EXPECT_EQ(get_master(standby).submit_order(earlier), OrderResult::superseded);
    EXPECT_EQ(submit_order(standby, {.action = OrderAction::trip_test}), OrderResult::accepted);
  }
}

TEST_F(OperatorOrderTest, MasterWhoseClockIsFarAheadRejectsAnUnblockOfThatTime) {
  const NodeId holder = get_holder();
  const NodeId standby = get_peer_master(area, holder);
  get_host(standby).clock_offset = 1h;
  for (const Duration delay : {2ms, 100ms, 2000ms}) {
    run_for(delay);
    const SignedOrder unblock = sign_order({.action = OrderAction::unblock, .issued_at = now + 1h}, operator_key);
    EXPECT_EQ(get_master(standby).submit_order(unblock), OrderResult::expired);
  }
  // A clock that is merely too inexact for protection still serves for orders.
  get_host(standby).clock_offset = 50ms;
  run_for(500ms);
  ASSERT_TRUE(get_status(standby).alarms.contains(Alarm::clock_fault));
  EXPECT_EQ(submit_order(standby, {.action = OrderAction::block}), OrderResult::accepted);
  expect_inhibited_fault();
}

TEST_F(OperatorOrderTest, OrderThatIsDatedInTheFutureCanBeReplaced) {
  const Timestamp issued_at = now + 1h;
  const NodeId holder = get_holder();
  get_host(holder).log->append_entry(
      OrderEntry{sign_order({.action = OrderAction::unblock, .issued_at = issued_at}, operator_key)});
  run_for(200ms);
  ASSERT_EQ(get_status(holder).postdated_orders.size(), 1);
  const auto submit_at = [&](OrderAction action, Timestamp time) {
    return get_master(holder).submit_order(sign_order({.action = action, .issued_at = time}, operator_key));
  };
  EXPECT_EQ(submit_at(OrderAction::shadow_on, issued_at + 1ms), OrderResult::expired);
  EXPECT_EQ(submit_at(OrderAction::block, issued_at + 1h), OrderResult::expired);
  EXPECT_EQ(submit_at(OrderAction::block, issued_at + 1ms), OrderResult::accepted);
  expect_inhibited_fault();
}

}  // namespace
}  // namespace wabp
