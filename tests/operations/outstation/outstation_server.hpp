#pragma once

#include "operations/admin/event_publisher.hpp"
#include "operations/monitoring/logged_area.hpp"
#include "operations/outstation/client_frames.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {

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
    publisher.emplace(primary, get_history_sources(clients).front(), feed, now);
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

  MasterClients clients = make_clients();
  MasterStatus status;
  EventFeed feed{4096, Timestamp{}};
  Duration now{};
  std::optional<EventPublisher> publisher;
  SocketAddress address;
};

}  // namespace wabp
