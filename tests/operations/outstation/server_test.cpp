#include "operations/monitor/point_list_export.hpp"
#include "operations/outstation/outstation_server.hpp"
#include "platform/storage/threaded_log_service.hpp"

namespace wabp {
namespace {

using Events = std::vector<std::pair<int, int>>;

TEST_F(OutstationServer, IsOffByDefault) { EXPECT_FALSE(EventPublisher(standby, {}, feed, now).get_outstation()); }

TEST_F(OutstationServer, ServesTheStateAndItsChanges) {
  start_server();
  EXPECT_EQ(TcpClient(address, 1).interrogate_station(),
            (std::vector<PointAddress>{1, 4, 6, 100'000, 1'000'140, 1'000'141}));
  status.active_orders = {{.scope = OrderScope::zone, .target = to_underlying(kLoggedZone)}};
  status.substations[0].alarms.raise_if(Alarm::disk_stalled, true);
  publish_status();
  EXPECT_EQ(read_events(), (Events{{1, 0}, {3, 1}, {107, 1}, {100'001, 1}, {1'000'140, 0}, {1'000'142, 1}}));
  feed.add_own_entry(make_command_entry(5));
  feed.add_own_entry(make_command_entry(1000, Verdict::shadow));
  feed.add_own_entry(make_decision_entry(kPrimary, 2000));
  feed.add_own_entry(RefusalEntry{kPrimary, {make_numbered_decision(3000).window, RefusalReason::bad_quality}});
  feed.add_own_entry(RefusalEntry{kPrimary, {make_numbered_decision(4000).window, RefusalReason::cleared_by_main}});
  publish_status();
  publish_status(1s);
  Events expected;
  for (int pulse_address = 1'000'144; pulse_address <= 1'000'148; ++pulse_address) {
    expected.insert(expected.end(), {{pulse_address, 1}, {pulse_address, 0}});
  }
  EXPECT_EQ(read_events(), expected);
}

TEST_F(OutstationServer, ShowsALockoutAndTheShadowModeOfOneZone) {
  start_server();
  status.substations[0].cores.add_condition(CoreCondition::locked_out, 0, 1);
  status.zone_ownerships = {{.inhibition = Alarm::shadow_mode}};
  publish_status();
  EXPECT_EQ(read_events(), (Events{{1, 0}, {3, 1}, {1'000'140, 0}, {1'000'143, 1}, {1'000'149, 1}}));
}

TEST_F(OutstationServer, HandoverTogglesNoZoneButALostHolderDoes) {
  start_server();
  status.authority.holds_authority = false;
  publish_status();
  EXPECT_EQ(read_events(), Events{});
  status.substations[0].alarms.raise_if(Alarm::no_holder, true);
  publish_status();
  EXPECT_EQ(read_events(), (Events{{1, 0},
                                   {3, 1},
                                   {4, 0},
                                   {6, 0},
                                   {101, 1},
                                   {100'001 + 10 * to_underlying(kSubstation), 1},
                                   {1'000'140, 0},
                                   {1'000'141, 0}}));
}

TEST_F(OutstationServer, StoppedDecisionThreadInvalidatesTheState) {
  start_server();
  publisher->publish_events(status, now + 2s);
  EXPECT_THAT(read_events(), testing::Contains(testing::Pair(1'000'140, 0x81)));
  EXPECT_EQ(TcpClient(address, 1).interrogate_station(), std::vector<PointAddress>{});
}

class EventLoss : public OutstationServer {
 protected:
  /// Opens the primary's log with `feed`, and closes it after one commit.
  void run_log_service() {
    open_log_service(primary.master, primary.runtime.data_directory, std::nullopt, {}, {&feed})
        ->append_entry(CoverageEntry{kPrimary});
  }

  const Events loss_pulse{{get_address(AreaSignal::events_lost), 1}, {get_address(AreaSignal::events_lost), 0}};
};

TEST_F(EventLoss, IsNotSignaledAfterTheFirstStart) {
  run_log_service();
  start_server();
  EXPECT_EQ(read_events(), Events{});
}

TEST_F(EventLoss, IsSignaledOnceToEachClientAfterARestart) {
  run_log_service();
  run_log_service();
  start_server();
  EXPECT_EQ(read_events(), loss_pulse);
  publish_status();
  EXPECT_EQ(read_events(), Events{});
  TcpClient other_client(address, 2);
  other_client.interrogate_station();
  EXPECT_EQ(other_client.list_objects(30), loss_pulse);
}

TEST_F(EventLoss, IsSignaledAfterAStartWithAnUnreadableLog) {
  status.log.is_disk_stalled = true;
  start_server();
  EXPECT_EQ(read_events(), loss_pulse);
}

TEST_F(EventLoss, IsSignaledOnceWhileAnEmptyLogIsRefilled) {
  start_server();
  for (const Events& expected : {loss_pulse, Events{}}) {
    feed.add_merged_entry(make_command_entry(-1));
    publish_status();
    EXPECT_EQ(read_events(), expected);
  }
}

TEST_F(EventLoss, IsSignaledAtEachOverflowOfTheFeed) {
  start_server();
  for (const auto add_entry : {&EventFeed::add_own_entry, &EventFeed::add_merged_entry}) {
    for (int count = 0; count < 100; ++count) {
      (feed.*add_entry)(make_command_entry(5));
    }
    publish_status();
    EXPECT_THAT(read_events(), testing::IsSupersetOf(loss_pulse));
    publish_status();
    EXPECT_EQ(read_events(), Events{});
  }
}

TEST_F(OutstationServer, SubstationsRefusalIsPulsedAndCounted) {
  const RefusalEntry refusal{kSubstation, {make_numbered_decision(5).window, RefusalReason::no_holder}};
  write_log(primary.runtime.data_directory, {.entries = {refusal}});
  start_server();
  feed.add_merged_entry(refusal);
  publish_status();
  publish_status(10s);
  for (int poll_count = 0; publisher->get_substation_refusal_count() == 0 && poll_count < 3000; ++poll_count) {
    std::this_thread::sleep_for(10ms);
    publish_status(1ms);
  }
  EXPECT_EQ(read_events(), (Events{{1'000'147, 1}, {1'000'147, 0}}));
  EXPECT_EQ(publisher->get_substation_refusal_count(), 1);
}

TEST_F(OutstationServer, MergedTripIsAnEventAfterAStartWithTheClockAhead) {
  EventFeed misdated_feed(4096, Timestamp{2h});
  EventPublisher corrected(primary, get_history_sources(clients).front(), misdated_feed, now);
  status.time = Timestamp{1h + 5s};
  corrected.publish_events(status, now + 5s);
  std::vector<Tick> starts;
  for (const Duration start : {1h - 1min, 1h + 1min}) {
    misdated_feed.add_merged_entry(make_command_entry(static_cast<int>(start / 1ms)));
  }
  misdated_feed.read_entries([&](const LogEntry& entry, ByteSpan /*bytes*/, bool is_context) {
    EXPECT_FALSE(is_context);
    starts.push_back(get_window(entry)->start);
  });
  EXPECT_THAT(starts, testing::ElementsAre(Tick{1h + 1min}));
}

TEST_F(OutstationServer, UnlistedClientIsDisconnected) {
  start_server();
  TcpClient client(address, 3);
  EXPECT_EQ(client.interrogate_station(), std::nullopt);
  EXPECT_THAT(client.asdus, testing::IsEmpty());
}

TEST_F(OutstationServer, StalledAndFloodingClientsCostOnlyTheirOwnConnections) {
  start_server();
  TcpClient established(address, 2);
  ASSERT_TRUE(established.interrogate_station());
  TcpClient flooding(address, 2);
  flooding.send_bytes(parse_hex(kStartFrame));
  TcpClient stalled(address, 2);
  stalled.send_bytes(parse_hex(kStartFrame));
  std::this_thread::sleep_for(100ms);
  std::list<TcpClient> silent_clients;
  while (silent_clients.size() < 50) {
    silent_clients.emplace_back(address, 2);
  }
  // It never reads, so this ends once the buffers of both directions are full.
  while (flooding.send_bytes(parse_hex(kTestFrame))) {
  }
  feed.add_own_entry(make_command_entry(5));
  publish_status();
  EXPECT_TRUE(established.read_until([&] { return established.list_objects(30).size() == 2; }));
  EXPECT_EQ(read_events(), established.list_objects(30));
  EXPECT_EQ(silent_clients.front().interrogate_station(), std::nullopt);
}

TEST_F(OutstationServer, WaitsForAnAddressInUse) {
  start_server();
  Outstation successor({to_string(address), {"127.0.0.1"}}, 1, {});
  successor.apply_update({.on_addresses = {{}}});
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(successor.find_local_address(), std::nullopt);
  publisher.reset();
  std::this_thread::sleep_for(1500ms);
  EXPECT_EQ(successor.find_local_address(), address);
}

TEST_F(OutstationServer, PointListHasEveryServedPointAndKeepsNamesAsText) {
  start_server();
  TcpClient client(address, 1);
  client.interrogate_station();
  const std::string text = format_point_list({primary});
  EXPECT_EQ(std::ranges::count(text, '\n'), client.list_objects(1).size() + 1);
  for (const auto& [point_address, quality] : client.list_objects(1)) {
    EXPECT_THAT(text, testing::HasSubstr(fmt::format("\n0,1,{},", point_address)));
  }
  EXPECT_THAT(text, testing::HasSubstr(R"(1000144,"'=<b>Alder</b>, ""north""","tripped","pulse")"));
}

}  // namespace
}  // namespace wabp
