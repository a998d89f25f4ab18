#include "operations/admin/event_publisher.hpp"
#include "operations/monitor/point_list_export.hpp"
#include "operations/monitoring/logged_area.hpp"
#include "operations/outstation/client_frames.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

/// A connection from the loopback address 127.0.0.`host_number`.
struct TcpClient : ClientFrames {
  TcpClient(const SocketAddress& server, std::uint32_t host_number) : socket(::socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in local = to_native_address({INADDR_LOOPBACK - 1 + host_number});
    const sockaddr_in remote = to_native_address(server);
    check_system_call(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local), "bind");
    check_system_call(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&remote), sizeof remote), "connect");
  }

  bool send_bytes(const ByteVector& bytes) const {
    return ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT) == std::ssize(bytes);
  }

  /// Reads and acknowledges. Returns false if the server closes the connection first.
  bool read_until(const std::function<bool()>& is_done) {
    for (std::array<std::uint8_t, 4096> buffer{}; !is_done();) {
      std::array descriptors{pollfd{.fd = socket.get(), .events = POLLIN}};
      wait_for_events(descriptors, 10s);
      const ssize_t size = ::recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size <= 0) {
        EXPECT_TRUE(size == 0 || errno != EAGAIN) << "the server is silent";
        return false;
      }
      add_bytes({buffer.data(), static_cast<std::size_t>(size)});
      send_bytes(make_acknowledgement());
    }
    return true;
  }

  /// Returns the points that are on, or nullopt if the connection is closed.
  std::optional<std::vector<PointAddress>> interrogate_station() {
    send_bytes(parse_hex(kStartFrame));
    send_bytes(make_data_frame(kInterrogationAsdu));
    if (!read_until([this] { return is_interrogation_complete(); })) {
      return std::nullopt;
    }
    std::vector<PointAddress> addresses;
    for (const auto& [address, quality] : list_objects(1)) {
      if (quality == 1) {
        addresses.push_back(address);
      }
    }
    return addresses;
  }

  FileDescriptor socket;
};

class OutstationServer : public LoggedArea {
 protected:
  OutstationServer() {
    primary.outstation = {"127.0.0.1:0", {"127.0.0.1", "127.0.0.2"}};
    status.authority = {.holds_authority = true, .epoch = Epoch{8}, .is_healthy = true, .is_peer_healthy = true};
    status.substations = {{.substation = kSubstation, .is_reachable = true}};
    status.zones.resize(1);
  }

  void start_server() {
    publisher.emplace(primary, feed, now);
    publish_status(1s);
    while (!publisher->get_outstation()->find_local_address()) {
      std::this_thread::sleep_for(10ms);
    }
    address = *publisher->get_outstation()->find_local_address();
  }

  void publish_status(Duration elapsed = 100ms) {
    status.time += elapsed;
    publisher->publish_events(status, now += elapsed);
  }

  /// Returns the events that the client 127.0.0.1 has not yet received.
  std::vector<std::pair<int, int>> read_events() {
    TcpClient client(address, 1);
    client.interrogate_station();
    // The reply proves that the acknowledgement has arrived.
    client.send_bytes(client.make_data_frame("2D 01 06 00 0100 020000 01"));
    client.read_until([&] { return client.asdus.back()[0] == 0x2D; });
    return client.list_objects(30);
  }

  MasterStatus status;
  EventFeed feed{4096, Timestamp{}};
  Duration now{};
  std::optional<EventPublisher> publisher;
  SocketAddress address;
};

using Events = std::vector<std::pair<int, int>>;

TEST_F(OutstationServer, IsOffByDefault) { EXPECT_FALSE(EventPublisher(standby, feed, now).get_outstation()); }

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
  feed.add_own_entry(RefusalEntry{kPrimary, {make_numbered_decision(3000).window}});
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
  publish_status();
  EXPECT_EQ(read_events(), (Events{{1, 0}, {3, 1}, {4, 0}, {6, 0}, {1'000'140, 0}, {1'000'141, 0}}));
}

TEST_F(OutstationServer, StoppedDecisionThreadInvalidatesTheState) {
  start_server();
  publisher->publish_events(status, now + 2s);
  EXPECT_THAT(read_events(), testing::Contains(testing::Pair(1'000'140, 0x81)));
  EXPECT_EQ(TcpClient(address, 1).interrogate_station(), std::vector<PointAddress>{});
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
