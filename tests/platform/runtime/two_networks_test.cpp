#include <gmock/gmock.h>

#include "platform/runtime/event_loop.hpp"
#include "platform/runtime/udp_transport.hpp"

namespace wabp {
namespace {

constexpr NodeId kTwoNetworkPeer{1};
constexpr NodeId kOneNetworkPeer{2};

std::size_t wait_for_datagrams(UdpSocket& socket, std::size_t count) {
  std::size_t received_count = 0;
  for (pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN}; received_count < count;) {
    wait_for_events({&descriptor, 1}, 5s);
    if (descriptor.revents == 0) {
      break;
    }
    received_count += socket.receive_batch().size();
  }
  return received_count + socket.receive_batch().size();
}

class TwoNetworkTransportTest : public testing::Test {
 protected:
  UdpSocket first{SocketAddress{}};
  UdpSocket second{SocketAddress{}};
  const std::vector<std::uint8_t> bytes = std::vector<std::uint8_t>(10);
  RuntimeConfig config{
      .listen_address = "127.0.0.1:0",
      .peers = {{kTwoNetworkPeer, "", to_string(first.get_local_address()), to_string(second.get_local_address())},
                {kOneNetworkPeer, "", to_string(first.get_local_address())}},
      .listen_address_b = "127.0.0.2:0"};
};

TEST_F(TwoNetworkTransportTest, SendsOnEachNetworkThatThePeerIsOn) {
  UdpTransport transport(config, {});
  EXPECT_TRUE(transport.has_second_network(kTwoNetworkPeer));
  EXPECT_FALSE(transport.has_second_network(kOneNetworkPeer));
  transport.send_datagram(kOneNetworkPeer, bytes, TrafficClass::critical);
  transport.send_datagram(kTwoNetworkPeer, bytes, TrafficClass::bulk);
  EXPECT_EQ(wait_for_datagrams(first, 2), 2);
  EXPECT_EQ(wait_for_datagrams(second, 1), 1);
}

TEST_F(TwoNetworkTransportTest, RefusedCopyIsNotRetriedIfTheOtherLeft) {
  // The kernel refuses port 0 as a destination.
  config.peers.front().address = "127.0.0.1:0";
  UdpTransport transport(config, {});
  transport.send_datagram(kTwoNetworkPeer, bytes, TrafficClass::critical);
  EXPECT_EQ(wait_for_datagrams(second, 1), 1);
  EXPECT_EQ(transport.get_failure_counters().failed_sends, 1);
  EXPECT_EQ(transport.get_next_deadline(), kNever);
}

TEST_F(TwoNetworkTransportTest, SecondProcessCannotTakeEitherAddress) {
  UdpTransport running(config, {});
  RuntimeConfig other = config;
  other.listen_address = to_string(running.get_sockets()[0].get_local_address());
  EXPECT_THROW(UdpTransport(other, {}), std::system_error);
  config.listen_address_b = to_string(running.get_sockets()[1].get_local_address());
  EXPECT_THROW(UdpTransport(config, {}), std::system_error);
}

/// Only binds the addresses, which are reserved for documentation.
TEST_F(TwoNetworkTransportTest, StartsWhileOneAddressIsUnassignedButNotBoth) {
  config.listen_address = "203.0.113.1:0";
  EXPECT_NO_THROW(UdpTransport(config, {}));
  config.listen_address_b = "203.0.113.2:0";
  EXPECT_THROW(UdpTransport(config, {}), std::system_error);
}

TEST_F(TwoNetworkTransportTest, CountsTheKernelsDropsOnEachSocket) {
  UdpTransport transport(config, {.buffer_size = 4096});
  for (int index = 0; index < 100; ++index) {
    first.send_datagram(transport.get_sockets()[1].get_local_address(), bytes);
  }
  TrafficCounters counters;
  transport.fill_counters(counters);
  ASSERT_EQ(counters.sockets.size(), 2);
  EXPECT_EQ(counters.sockets[0].kernel_drops, 0);
  EXPECT_GT(counters.sockets[1].kernel_drops, 0);
  EXPECT_EQ(counters.sockets[1].receive_buffer_size, 4096);
}

/// Returns datagrams with the given receive times, two at a time.
struct ScriptedReceiver final : DatagramReceiver {
  explicit ScriptedReceiver(std::initializer_list<int> times_ms) {
    for (const int time_ms : times_ms) {
      datagrams.push_back({.received_at = Timestamp{time_ms * 1ms}});
    }
  }
  int get_descriptor() const override { return -1; }
  std::size_t get_batch_size() const override { return 2; }
  std::span<const ReceivedDatagram> receive_batch() override {
    const std::size_t count = std::min(get_batch_size(), datagrams.size() - read_count);
    read_count += count;
    return std::span(datagrams).subspan(read_count - count, count);
  }

  std::vector<ReceivedDatagram> datagrams;
  std::size_t read_count = 0;
};

struct OrderCheckingNode final : Node {
  void on_datagram(ByteSpan /*datagram*/, Timestamp received_at, const ClockReading& /*clock*/,
                   NetworkIndex network) override {
    EXPECT_GE(received_at, std::exchange(drained_until, received_at));
    networks.push_back(network);
  }
  void on_timer(const ClockReading& /*clock*/, Timestamp time) override { drained_until = time; }
  Timestamp get_next_deadline() const override { return {}; }

  std::vector<NetworkIndex> networks;
  Timestamp drained_until;
};

TEST(TwoNetworkEventLoop, MergesTwoBacklogsInTheOrderOfArrival) {
  ScriptedReceiver first{1, 2, 3, 4, 7, 9};
  ScriptedReceiver second{5, 6, 8};
  OrderCheckingNode node;
  EventLoop loop(node, {&first, &second}, {}, true);
  for (int iteration = 0; iteration < 8; ++iteration) {
    loop.run_iteration();
  }
  EXPECT_THAT(node.networks, testing::ElementsAre(0, 0, 0, 0, 1, 1, 0, 1, 0));
}

}  // namespace
}  // namespace wabp
