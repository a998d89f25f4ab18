#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;

/// An area in which the key `operator_key` is replaced, node by node, before a line faults at 4 s.
class RemovedOperatorTest : public testing::Test, protected AreaHarness {
 protected:
  RemovedOperatorTest() : AreaHarness("[[event]]\nat_ms = 4000\naction = 'fault'\nname = 'f'\ntype = 'abc'\n") {}

  AreaConfig& get_area_config(NodeId node) {
    Host& host = get_host(node);
    return is_master(area, node) ? host.master_config.area : host.substation_config.areas.front();
  }
  void apply_order(OrderAction action) {
    const bool is_block = action == OrderAction::block || action == OrderAction::unblock;
    const OperatorOrder order{.action = action,
                              .scope = is_block ? OrderScope::breaker : OrderScope::area,
                              .target = is_block ? to_underlying(breaker) : 0};
    ASSERT_EQ(submit_order(primary, order), OrderResult::accepted);
    run_for(200ms);
  }
  void remove_operator(NodeId node) { get_area_config(node).operators = {make_operator_config(new_key)}; }
  void remove_operator_everywhere() {
    for (const PlanNode& node : plan.nodes) {
      remove_operator(node.id);
      restart_node(node.id);
    }
    run_for(500ms);
  }
  void restart_node(NodeId node, const std::optional<MemoryLogStore>& disk = std::nullopt) {
    kill_node(node);
    if (disk) {
      get_host(node).disk = *disk;
    }
    start_node(node);
  }
  bool has_alarm(NodeId node, Alarm alarm) {
    SubstationStatus status;
    dynamic_cast<Substation&>(*get_host(node).process).fill_status(status);
    return status.alarms.contains(alarm);
  }
  SubstationLinkStatus get_link_status() {
    const std::vector<SubstationLinkStatus> links = get_status(primary).substations;
    return *std::ranges::find(links, substation, &SubstationLinkStatus::substation);
  }
  bool has_unknown_orders() {
    const auto zones = find_unprotected_zones(get_host(primary).master_config, get_status(primary));
    return std::ranges::count(zones, "orders_unknown", &UnprotectedZone::health) > 0;
  }
  std::size_t count_trips_after_fault() {
    run_for(fault_time_ + 80ms - now);
    return count_remote_trips();
  }

  OperatorKey new_key{.name = "successor", .seed = {9}};
  NodeId primary = area.masters[0];
  NodeId standby = area.masters[1];
  TerminalId breaker = grid.find_fault_terminal("f", 0ms).value();
  NodeId substation = get_terminal(plan, breaker).substation;

 private:
  Timestamp fault_time_ = now + 4s;
};

TEST_F(RemovedOperatorTest, OrderThatOnlyOneMasterVerifiesSpreadsNeitherByItsLogNorByARecovery) {
  for (const PlanNode& node : plan.nodes) {
    if (node.id != primary) {
      remove_operator(node.id);
    }
  }
  apply_order(OrderAction::shadow_on);
  ASSERT_EQ(read_entries<OrderEntry>(standby).size(), 1);
  EXPECT_THAT(get_status(standby).active_orders, IsEmpty());
  restart_node(standby);
  restart_node(substation, MemoryLogStore{});
  run_for(1s);
  EXPECT_THAT(get_status(standby).active_orders, IsEmpty());
  kill_node(primary);
  EXPECT_EQ(count_trips_after_fault(), 2);
}

TEST_F(RemovedOperatorTest, RunningMasterIgnoresAnOrderThatAMinorityVerifies) {
  remove_operator(standby);
  std::ranges::for_each(std::span(area.substations).first(4), [&](NodeId node) { remove_operator(node); });
  apply_order(OrderAction::shadow_on);
  EXPECT_THAT(get_status(standby).active_orders, IsEmpty());
}

TEST_F(RemovedOperatorTest, ConfirmedUnblockRearmsAMasterThatDoesNotListItsOperator) {
  apply_order(OrderAction::block);
  remove_operator(standby);
  apply_order(OrderAction::unblock);
  kill_node(primary);
  EXPECT_EQ(count_trips_after_fault(), 2);
}

TEST_F(RemovedOperatorTest, UnverifiedUnblockAndALostDiskDoNotLiftAConfirmedBlock) {
  apply_order(OrderAction::block);
  operator_key = new_key;
  get_area_config(primary).operators.push_back(make_operator_config(new_key));
  apply_order(OrderAction::unblock);
  kill_node(primary);
  restart_node(substation, MemoryLogStore{});
  EXPECT_EQ(count_trips_after_fault(), 1);
}

TEST_F(RemovedOperatorTest, BlockSurvivesEmptyDisksAndTheKeyGivesNoNewOrder) {
  apply_order(OrderAction::block);
  remove_operator_everywhere();
  kill_node(standby);
  restart_node(primary, MemoryLogStore{});
  restart_node(substation, MemoryLogStore{});
  run_for(500ms);
  EXPECT_TRUE(has_alarm(substation, Alarm::operator_block));
  EXPECT_EQ(get_status(primary).active_orders.size(), 1);
  EXPECT_EQ(submit_order(primary, {.action = OrderAction::unblock}), OrderResult::unknown_operator);
  EXPECT_EQ(count_trips_after_fault(), 1);
}

TEST_F(RemovedOperatorTest, RestartingSubstationTakesNoOrderThatOneMasterInvents) {
  kill_node(standby);
  run_for(100ms);
  restart_node(substation);
  const SignedOrder invented = sign_order({.action = OrderAction::shadow_on, .issued_at = now}, new_key);
  Endpoint endpoint(standby, get_host(standby).keys, get_host(standby), now);
  for (std::uint64_t sequence = 1; sequence <= 300; ++sequence) {
    OrderSync message{.state = {.process_id = 1, .sequence = sequence, .digest = 1, .version = 1}};
    message.page.orders.push_back({.version = 1, .signed_order = invented, .is_replicated = true});
    endpoint.send_message(substation, message, now);
    endpoint.send_message(substation, OrderQuery{.area = area.id, .is_answer = true, .orders = {invented}}, now);
    run_for(1ms);
  }
  EXPECT_THAT(read_entries<OrderEntry>(substation), IsEmpty());
  EXPECT_EQ(count_trips_after_fault(), 2);
}

TEST_F(RemovedOperatorTest, LoneMasterAndOtherSubstationsRestoreAWholeTableToAnEmptyDisk) {
  for (const ZoneConfig& zone : plan.zones) {
    submit_order(primary, {.scope = OrderScope::zone, .target = to_underlying(zone.id)});
  }
  run_for(500ms);
  remove_operator_everywhere();
  kill_node(standby);
  restart_node(substation, MemoryLogStore{});
  run_for(500ms);
  EXPECT_FALSE(has_unknown_orders());
  EXPECT_TRUE(get_link_status().has_current_orders);
  EXPECT_EQ(read_entries<OrderEntry>(substation).size(), plan.zones.size());
}

TEST_F(RemovedOperatorTest, OrderThatTheMasterAppliedLaterLeavesNoUnknownOrders) {
  const std::vector<NodeId>& substations = area.substations;
  // Release 0.4.0 stored an order only at the masters and the substations that it concerned.
  const auto log_order = [&](std::uint32_t zone, const std::vector<NodeId>& holders) {
    const SignedOrder order = sign_order({.scope = OrderScope::zone, .target = zone, .issued_at = now}, new_key);
    for (const NodeId holder : holders) {
      get_host(holder).log->append_entry(OrderEntry{order});
    }
  };
  kill_node(standby);
  log_order(0, {primary, substations[0]});
  log_order(1, {substations[1], substations[2]});
  run_for(100ms);
  restart_node(primary);
  run_for(1s);
  const MasterStatus status = get_status(primary);
  EXPECT_EQ(status.active_orders.size(), 2);
  EXPECT_FALSE(has_unknown_orders());
}

TEST_F(RemovedOperatorTest, SupersededReversalOfAnEarlierRevisionLeavesNoUnknownOrders) {
  apply_order(OrderAction::shadow_off);
  remove_operator_everywhere();
  kill_node(standby);
  operator_key = new_key;
  ASSERT_EQ(submit_order(primary, {.action = OrderAction::shadow_on, .revision = 1}), OrderResult::accepted);
  run_for(200ms);
  const OrderEntry latest = read_entries<OrderEntry>(substation).back();
  kill_node(primary);
  restart_node(substation, MemoryLogStore{});
  get_host(substation).log->append_entry(latest);
  run_for(100ms);
  start_node(primary);
  run_for(1s);
  EXPECT_FALSE(has_unknown_orders());
}

TEST_F(RemovedOperatorTest, ShadowOffSurvivesEmptyDisks) {
  apply_order(OrderAction::shadow_off);
  for (const PlanNode& node : plan.nodes) {
    get_area_config(node.id).starts_in_shadow_mode = true;
  }
  remove_operator_everywhere();
  for (const NodeId node : {primary, standby, substation}) {
    restart_node(node, MemoryLogStore{});
  }
  EXPECT_EQ(count_trips_after_fault(), 2);
}

TEST_F(RemovedOperatorTest, SubstationPullsAgainWhatItsRestartedMasterHadNotYetMarkedReplicated) {
  apply_order(OrderAction::block);
  remove_operator(substation);
  kill_node(standby);
  for (const NodeId other : area.substations) {
    extra_delays[{other, primary}] = other == substation ? 0ms : 40ms;
  }
  restart_node(substation, MemoryLogStore{});
  restart_node(primary);
  run_for(500ms);
  EXPECT_FALSE(has_alarm(substation, Alarm::orders_unknown));
  EXPECT_TRUE(has_alarm(substation, Alarm::operator_block));
}

TEST_F(RemovedOperatorTest, OldDiskDoesNotReviveALiftedBlock) {
  apply_order(OrderAction::block);
  const MemoryLogStore backup = get_host(substation).disk;
  apply_order(OrderAction::unblock);
  remove_operator_everywhere();
  kill_node(standby);
  restart_node(substation, backup);
  EXPECT_EQ(count_trips_after_fault(), 2);
}

TEST_F(RemovedOperatorTest, ListedOperatorsBlockIsLiftedOnlyByBothMastersAndTheStatusShowsItMeanwhile) {
  for (const PlanNode& node : plan.nodes) {
    get_area_config(node.id).operators.push_back(make_operator_config(new_key));
  }
  const OperatorKey old_key = std::exchange(operator_key, new_key);
  apply_order(OrderAction::block);
  const MemoryLogStore backup = get_host(substation).disk;
  operator_key = old_key;
  apply_order(OrderAction::unblock);
  remove_operator_everywhere();
  kill_node(standby);
  restart_node(substation, backup);
  run_for(500ms);
  EXPECT_TRUE(has_alarm(substation, Alarm::operator_block));
  EXPECT_TRUE(has_unknown_orders());
  start_node(standby);
  EXPECT_EQ(count_trips_after_fault(), 2);
  EXPECT_FALSE(has_unknown_orders());
}

TEST_F(RemovedOperatorTest, EmptyDiskDoesNotReviveAnAreaBlockOfAnEarlierRevision) {
  for (const PlanNode& node : plan.nodes) {
    get_area_config(node.id).operators.push_back(make_operator_config(new_key));
  }
  const OperatorKey removed_key = std::exchange(operator_key, new_key);
  ASSERT_EQ(submit_order(primary, {.action = OrderAction::block, .scope = OrderScope::area}), OrderResult::accepted);
  run_for(200ms);
  operator_key = removed_key;
  ASSERT_EQ(submit_order(primary, {.action = OrderAction::unblock, .scope = OrderScope::area, .revision = 1}),
            OrderResult::accepted);
  run_for(200ms);
  remove_operator_everywhere();
  ASSERT_THAT(get_status(primary).active_orders, IsEmpty());
  ASSERT_FALSE(has_alarm(substation, Alarm::operator_block));
  kill_node(standby);
  restart_node(substation, MemoryLogStore{});
  EXPECT_EQ(count_trips_after_fault(), 2);
  EXPECT_FALSE(has_unknown_orders());
}

TEST_F(RemovedOperatorTest, ZoneThatTripsDoesNotReadOrdersUnknownForAnotherLinesBlock) {
  const auto other_line = std::ranges::find_if(plan.zones, [&](const ZoneConfig& zone) {
    return zone.kind == ZoneKind::line && std::ranges::count(zone.breakers, breaker, &ZoneTerminal::terminal) == 0 &&
           std::ranges::count(zone.breakers, substation, &ZoneTerminal::substation) > 0;
  });
  ASSERT_NE(other_line, plan.zones.end());
  for (const PlanNode& node : plan.nodes) {
    get_area_config(node.id).operators.push_back(make_operator_config(new_key));
  }
  const auto apply_zone_order = [&](OrderAction action) {
    const OperatorOrder order{.action = action, .scope = OrderScope::zone, .target = to_underlying(other_line->id)};
    ASSERT_EQ(submit_order(primary, order), OrderResult::accepted);
    run_for(200ms);
  };
  const OperatorKey removed_key = std::exchange(operator_key, new_key);
  apply_zone_order(OrderAction::block);
  // `backup` has the block without its reversal, which is the suspected state after an upgrade from 0.4.0.
  const MemoryLogStore backup = get_host(substation).disk;
  operator_key = removed_key;
  apply_zone_order(OrderAction::unblock);
  remove_operator_everywhere();
  kill_node(standby);
  restart_node(substation, backup);
  run_for(2s);
  const MasterStatus status = get_status(primary);
  ASSERT_THAT(status.active_orders, IsEmpty());
  std::string_view reason;
  std::vector<ZoneId> unknown_zones;
  for (const UnprotectedZone& unprotected : find_unprotected_zones(get_host(primary).master_config, status)) {
    if (unprotected.zone->kind == ZoneKind::line &&
        std::ranges::count(unprotected.zone->breakers, breaker, &ZoneTerminal::terminal) > 0) {
      reason = unprotected.get_reason();
    }
    if (unprotected.get_reason() == "orders_unknown") {
      unknown_zones.push_back(unprotected.zone->id);
    }
  }
  ASSERT_EQ(count_trips_after_fault(), 2);
  EXPECT_NE(reason, "orders_unknown");
  EXPECT_THAT(unknown_zones, testing::ElementsAre(other_line->id));
}

}  // namespace
}  // namespace wabp
