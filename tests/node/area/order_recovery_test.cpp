#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;

/// An area of 8 substations: 6 are a write quorum, 5 with their logs a read quorum, and so are 4 that have recovered.
class OrderRecoveryTest : public testing::Test, protected AreaHarness {
 protected:
  OrderRecoveryTest() : AreaHarness("[[event]]\nat_ms = 2000\naction = 'fault'\nname = 'f'\nelement = 'bus'\n") {}

  /// The faulted bus needs no other substation.
  NodeId get_faulted_substation() const {
    return get_terminal(plan, grid.find_fault_terminal("f", 0ms).value()).substation;
  }
  std::vector<NodeId> list_other_substations(std::size_t count) const {
    std::vector<NodeId> substations(area.substations.rbegin(), area.substations.rend());
    std::erase(substations, get_faulted_substation());
    substations.resize(count);
    return substations;
  }
  OperatorOrder make_breaker_block() const {
    return {.scope = OrderScope::breaker, .target = to_underlying(grid.find_fault_terminal("f", 0ms).value())};
  }
  void restart_with_empty_disk(NodeId node) {
    kill_node(node);
    get_host(node).disk = {};
    start_node(node);
  }
  bool has_recovered(NodeId node) {
    if (is_master(area, node)) {
      return !get_status(node).alarms.contains(Alarm::orders_unknown);
    }
    SubstationStatus status;
    dynamic_cast<Substation&>(*get_host(node).process).fill_status(status);
    return !status.alarms.contains(Alarm::orders_unknown);
  }
  /// Returns the progress of the master's first order.
  OrderProgress get_progress(NodeId master) { return get_status(master).recent_orders.at(0); }
  /// Drops each OrderSync for which `is_dropped` holds.
  void drop_order_messages(std::function<bool(const DatagramHeader&, const OrderSync&)> is_dropped) {
    alter_datagram = [is_dropped = std::move(is_dropped)](std::vector<std::uint8_t>& datagram) {
      Message message;
      MessageReader(datagram).read_message(message);
      const auto* sync = std::get_if<OrderSync>(&message);
      if (sync != nullptr && is_dropped(decode_header(datagram).value(), *sync)) {
        datagram.clear();
      }
    };
  }
  std::vector<Verdict> list_verdicts() {
    std::vector<Verdict> verdicts;
    for (const CommandEntry& entry : read_entries<CommandEntry>(get_faulted_substation())) {
      verdicts.push_back(entry.verdict);
    }
    return verdicts;
  }
};

TEST_F(OrderRecoveryTest, OrderIsConfirmedOnlyOnceTwoThirdsHaveItOnDisk) {
  const std::vector<NodeId> stalled = list_other_substations(3);
  for (const NodeId substation : stalled) {
    get_host(substation).disk.set_stalled(true);
  }
  const NodeId holder = get_holder();
  ASSERT_EQ(submit_order(holder, make_breaker_block()), OrderResult::accepted);
  run_for(500ms);
  EXPECT_EQ(get_progress(holder).copy_count, 5);
  EXPECT_THAT(get_progress(holder).unconfirmed_substations, testing::ElementsAre(get_faulted_substation()));
  get_host(stalled.front()).disk.set_stalled(false);
  run_for(300ms);
  EXPECT_THAT(get_progress(holder).unconfirmed_substations, IsEmpty());
}

TEST_F(OrderRecoveryTest, AnswerFromBeforeTheWriteQuorumDoesNotConfirmAnOrder) {
  const std::vector<NodeId> stalled = list_other_substations(3);
  for (const NodeId substation : stalled) {
    get_host(substation).disk.set_stalled(true);
  }
  const NodeId holder = get_holder();
  ASSERT_EQ(submit_order(holder, make_breaker_block()), OrderResult::accepted);
  run_for(200ms);
  kill_node(get_faulted_substation());
  for (const NodeId substation : stalled) {
    get_host(substation).disk.set_stalled(false);
  }
  run_for(500ms);
  EXPECT_GE(get_progress(holder).copy_count, 6);
  EXPECT_THAT(get_progress(holder).unconfirmed_substations, testing::ElementsAre(get_faulted_substation()));
}

TEST_F(OrderRecoveryTest, SubstationThatCannotVerifyAnOrderDoesNotConfirmIt) {
  const NodeId substation = get_faulted_substation();
  get_host(substation).substation_config.areas.front().operators = {make_operator_config({.name = "other"})};
  const NodeId holder = get_holder();
  ASSERT_EQ(submit_order(holder, make_breaker_block()), OrderResult::accepted);
  run_for(500ms);
  EXPECT_THAT(get_progress(holder).unconfirmed_substations, testing::ElementsAre(substation));

  // Its table never equals the masters', yet it recovers, and the master keeps the breaker closed.
  restart_with_empty_disk(substation);
  run_for(50ms);
  EXPECT_TRUE(has_recovered(substation));
  run_for(1600ms);
  EXPECT_THAT(list_verdicts(), testing::Contains(Verdict::partly_blocked));
}

TEST_F(OrderRecoveryTest, SubstationEnforcesABlockThatTheHolderHasMissed) {
  const NodeId holder = get_holder();
  const NodeId standby = get_peer_master(area, holder);
  get_host(standby).disk.set_stalled(true);
  drop_order_messages([&](const DatagramHeader& header, const OrderSync&) { return header.receiver == holder; });
  ASSERT_EQ(submit_order(standby, {.action = OrderAction::block}), OrderResult::accepted);
  run_for(2100ms);
  EXPECT_THAT(get_status(holder).active_orders, IsEmpty());
  EXPECT_THAT(list_verdicts(), testing::Contains(Verdict::blocked));
  EXPECT_EQ(count_remote_trips(), 0);
}

TEST_F(OrderRecoveryTest, LoneMasterAndSubstationRecoverFromEmptyDisksBeforeTheyTrustTheirClocks) {
  const NodeId holder = get_holder();
  ASSERT_EQ(submit_order(holder, make_breaker_block()), OrderResult::accepted);
  run_for(200ms);
  kill_node(get_peer_master(area, holder));
  for (const NodeId substation : list_other_substations(3)) {
    kill_node(substation);
  }
  restart_with_empty_disk(holder);
  restart_with_empty_disk(get_faulted_substation());
  run_for(60ms);
  EXPECT_TRUE(has_recovered(holder));
  EXPECT_TRUE(has_recovered(get_faulted_substation()));
  EXPECT_EQ(get_status(holder).active_orders.size(), 1);
  EXPECT_EQ(read_entries<OrderEntry>(get_faulted_substation()).size(), 1);
}

TEST_F(OrderRecoveryTest, MinorityWithoutARecoveredMasterWaitsForAMajority) {
  const std::vector<NodeId> absent = list_other_substations(4);
  for (const auto& host : hosts) {
    kill_node(host->id);
    if (std::ranges::count(absent, host->id) == 0) {
      start_node(host->id);
    }
  }
  run_for(1s);
  EXPECT_FALSE(has_recovered(get_faulted_substation()));
  EXPECT_FALSE(has_recovered(area.masters[0]));
  start_node(absent.front());
  run_for(150ms);
  EXPECT_TRUE(has_recovered(get_faulted_substation()));
  EXPECT_TRUE(has_recovered(area.masters[0]));
}

TEST_F(OrderRecoveryTest, BothMastersSufficeForARestartedSubstation) {
  for (const NodeId substation : list_other_substations(7)) {
    kill_node(substation);
  }
  restart_with_empty_disk(get_faulted_substation());
  run_for(30ms);
  EXPECT_TRUE(has_recovered(get_faulted_substation()));
}

TEST_F(OrderRecoveryTest, MasterWithoutAReadQuorumCommandsASubstationThatHasRecovered) {
  const NodeId substation = get_faulted_substation();
  drop_order_messages([&](const DatagramHeader& header, const OrderSync&) {
    return header.sender != substation && !is_master(area, header.sender);
  });
  for (const NodeId master : area.masters) {
    restart_with_empty_disk(master);
  }
  run_for(2100ms);
  EXPECT_FALSE(has_recovered(get_holder()));
  EXPECT_THAT(list_verdicts(), testing::Contains(Verdict::executed));
}

TEST_F(OrderRecoveryTest, WholeTableReachesAnEmptyNodeThroughLoss) {
  const NodeId holder = get_holder();
  for (const ZoneConfig& zone : plan.zones) {
    submit_order(holder, {.scope = OrderScope::zone, .target = to_underlying(zone.id)});
  }
  ASSERT_GT(plan.zones.size(), 40);
  run_for(300ms);
  int message_count = 0;
  drop_order_messages([&](const DatagramHeader&, const OrderSync&) { return ++message_count % 7 == 0; });
  restart_with_empty_disk(holder);
  restart_with_empty_disk(get_faulted_substation());
  run_for(300ms);
  EXPECT_TRUE(has_recovered(get_faulted_substation()));
  EXPECT_EQ(get_status(holder).active_orders.size(), plan.zones.size());
  EXPECT_EQ(read_entries<OrderEntry>(get_faulted_substation()).size(), plan.zones.size());

  run_for(500ms);
  message_count = 0;
  run_for(500ms);
  EXPECT_EQ(message_count, 0) << "equal tables need no message";
}

TEST_F(OrderRecoveryTest, SubstationThatAnnouncesOrdersAndSendsNoneDoesNotDelayAMaster) {
  const NodeId holder = get_holder();
  for (const ZoneConfig& zone : plan.zones) {
    submit_order(holder, {.scope = OrderScope::zone, .target = to_underlying(zone.id)});
  }
  run_for(300ms);
  const NodeId faulty = list_other_substations(1).front();
  kill_node(faulty);
  kill_node(get_peer_master(area, holder));
  restart_with_empty_disk(holder);
  Endpoint endpoint(faulty, get_host(faulty).keys, get_host(faulty), now);
  for (std::uint64_t sequence = 1; sequence <= 600; ++sequence) {
    const OrderSyncState state{.process_id = 1, .sequence = sequence, .digest = 1, .version = UINT32_MAX};
    endpoint.send_message(holder, OrderSync{.state = state, .expects_answer = true}, now);
    run_for(1ms);
  }
  EXPECT_EQ(get_status(holder).active_orders.size(), plan.zones.size());
  EXPECT_TRUE(get_status(holder).authority.holds_authority);
}

TEST_F(OrderRecoveryTest, OrderThatAFullLogQueueDroppedIsStoredLater) {
  const NodeId substation = get_faulted_substation();
  Host& host = get_host(substation);
  host.disk.set_stalled(true);
  host.log->append_entry(EpochEntry{});
  run_for(50ms);
  while (host.log->get_status().dropped_count == 0) {
    host.log->append_entry(EpochEntry{});
  }
  ASSERT_EQ(submit_order(get_holder(), make_breaker_block()), OrderResult::accepted);
  run_for(10ms);
  ASSERT_GT(host.log->get_status().dropped_count, 1);
  host.disk.set_stalled(false);
  run_for(1500ms);
  EXPECT_EQ(read_entries<OrderEntry>(substation).size(), 1);
}

enum class SubstationFault : std::uint8_t {
  none,
  sends_no_order,
  changes_digest,
  changes_process,
  repeats_an_order,
  sends_orders_slowly
};

/// A lone master restarts with the given number of the area's orders on its disk, and one substation is faulty.
class OrderPullTest : public OrderRecoveryTest,
                      public testing::WithParamInterface<std::tuple<SubstationFault, std::size_t>> {
 protected:
  static constexpr std::size_t kOrderCount = 640;

  OrderPullTest() {
    for (std::uint32_t target = 0; target < kOrderCount; ++target) {
      const OperatorOrder order{.area = area.id, .scope = OrderScope::breaker, .target = target, .issued_at = now};
      orders.push_back(sign_order(order, operator_key));
    }
  }

  void log_orders(NodeId node, std::size_t order_count) {
    for (const SignedOrder& signed_order : std::span(orders).first(order_count)) {
      get_host(node).log->append_entry(OrderEntry{signed_order});
    }
  }
  /// Returns the faulty substation's message of millisecond `sequence`. Each announces orders that never arrive.
  OrderSync make_faulty_message(SubstationFault fault, std::uint32_t sequence) const {
    OrderSync message{.state = {.process_id = fault == SubstationFault::changes_process ? sequence : 1,
                                .sequence = sequence,
                                .digest = fault == SubstationFault::changes_digest ? sequence : 1,
                                .version = UINT32_MAX},
                      .expects_answer = true,
                      .page = {.previous_version = sequence - 1}};
    if (fault == SubstationFault::repeats_an_order) {
      message.page.orders.push_back({sequence, orders.back()});
    } else if (fault == SubstationFault::sends_orders_slowly) {
      message.page.orders.push_back({sequence, orders.rbegin()[sequence / 20]});
    }
    return message;
  }

  std::vector<SignedOrder> orders;
};

TEST_P(OrderPullTest, MasterRecoversAtTheRateOfOneHealthyLink) {
  const SubstationFault fault = std::get<0>(GetParam());
  const NodeId master = area.masters[0];
  const NodeId faulty = list_other_substations(1).front();
  kill_node(area.masters[1]);
  kill_node(faulty);
  log_orders(master, std::get<1>(GetParam()));
  run_for(100ms);
  kill_node(master);
  for (const NodeId substation : area.substations) {
    if (substation != faulty) {
      log_orders(substation, kOrderCount);
    }
  }
  run_for(300ms);

  start_node(master);
  Endpoint endpoint(faulty, get_host(faulty).keys, get_host(faulty), now);
  std::uint32_t elapsed_ms = 0;
  const auto run_until = [&](const auto& is_done) {
    while (!is_done() && ++elapsed_ms < 3000) {
      if (fault != SubstationFault::none) {
        endpoint.send_message(master, make_faulty_message(fault, elapsed_ms), now);
      }
      run_for(1ms);
    }
  };
  // One link delivers 32 orders in each round trip of 6 ms, so the transfer takes 120 ms.
  run_until([&] { return has_recovered(master); });
  EXPECT_LE(elapsed_ms, 200);
  EXPECT_EQ(get_status(master).active_orders.size(), kOrderCount);
  run_until([&] { return get_status(master).authority.holds_authority; });
  EXPECT_LE(elapsed_ms, 500) << "a lone master needs 300 ms more";
}

INSTANTIATE_TEST_SUITE_P(
    Faults, OrderPullTest,
    testing::Combine(testing::Values(SubstationFault::none, SubstationFault::sends_no_order,
                                     SubstationFault::changes_digest, SubstationFault::changes_process,
                                     SubstationFault::repeats_an_order, SubstationFault::sends_orders_slowly),
                     testing::Values(0, 400)));

TEST_F(OrderRecoveryTest, MasterThatAClockErrorIsolatesReportsItsOrdersAsUnknown) {
  const NodeId holder = get_holder();
  const NodeId standby = get_peer_master(area, holder);
  OperatorOrder order = make_breaker_block();
  ASSERT_EQ(submit_order(holder, order), OrderResult::accepted);
  run_for(200ms);
  get_host(standby).clock_offset = -3s;
  order.action = OrderAction::unblock;
  ASSERT_EQ(submit_order(holder, order), OrderResult::accepted);
  run_for(200ms);
  ASSERT_EQ(get_status(standby).active_orders.size(), 1);
  EXPECT_FALSE(has_recovered(standby));
  EXPECT_TRUE(has_recovered(holder));

  get_host(standby).clock_offset = {};
  run_for(1500ms);
  EXPECT_TRUE(has_recovered(standby));
  EXPECT_THAT(get_status(standby).active_orders, IsEmpty());
}

TEST_F(OrderRecoveryTest, LoneMasterKnowsItsOrdersWhileItHearsAMemberOfEveryWriteQuorum) {
  const NodeId holder = get_holder();
  kill_node(get_peer_master(area, holder));
  std::ranges::for_each(list_other_substations(5), [this](NodeId substation) { kill_node(substation); });
  run_for(1s);
  EXPECT_TRUE(has_recovered(holder));
  kill_node(get_faulted_substation());
  run_for(200ms);
  EXPECT_FALSE(has_recovered(holder));
}

}  // namespace
}  // namespace wabp
