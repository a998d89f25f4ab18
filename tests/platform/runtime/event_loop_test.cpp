#include "platform/runtime/event_loop.hpp"

#include <gtest/gtest.h>
#include <algorithm>

#include "common/core/errors.hpp"

#include "platform/runtime/udp_socket.hpp"

namespace wabp {
namespace {

struct RecordingNode final : Node {
  void on_datagram(ByteSpan datagram, Timestamp received_at, const ClockReading& /*clock*/,
                   NetworkIndex /*network*/) override {
    sizes.push_back(datagram.size());
    receive_times.push_back(received_at);
  }
  void on_timer(const ClockReading& /*clock*/, Timestamp time) override { drained_until = time; }
  Timestamp get_next_deadline() const override { return kNever; }

  std::vector<std::size_t> sizes;
  std::vector<Timestamp> receive_times;
  Timestamp drained_until;
};

class EventLoopTest : public testing::Test {
 protected:
  void send_bytes(std::size_t size, TrafficClass traffic_class = TrafficClass::bulk) {
    ASSERT_TRUE(socket.send_datagram(socket.get_local_address(), std::vector<std::uint8_t>(size), traffic_class));
  }

  UdpSocket socket{SocketAddress{}, {.batch_size = 2}};
  RecordingNode node;
  EventLoop loop{node, {&socket}, {}, false};
};

TEST_F(EventLoopTest, ReportsABacklogUntilTheSocketIsDrained) {
  for (const std::size_t size : {1, 2, 3}) {
    send_bytes(size);
  }
  const Timestamp after_sends = read_system_time();
  loop.run_iteration();
  ASSERT_EQ(node.sizes, (std::vector<std::size_t>{1, 2}));
  EXPECT_EQ(node.drained_until, node.receive_times.back());
  loop.run_iteration();
  EXPECT_EQ(node.sizes.back(), 3);
  EXPECT_GE(node.drained_until, after_sends);
}

TEST(UdpSocketTest, CarriesEachTrafficClassInTheDscp) {
  UdpSocket socket{SocketAddress{}, {.batch_size = 1, .reads_traffic_class = true}};
  for (const TrafficClass traffic_class :
       {TrafficClass::critical, TrafficClass::bulk, TrafficClass::urgent, TrafficClass::routine}) {
    ASSERT_TRUE(socket.send_datagram(socket.get_local_address(), std::vector<std::uint8_t>(1), traffic_class));
    pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
    wait_for_events({&descriptor, 1}, 30s);
    const std::span<const ReceivedDatagram> batch = socket.receive_batch();
    ASSERT_EQ(batch.size(), 1);
    EXPECT_EQ(batch.front().traffic_class, traffic_class);
  }
}

TEST_F(EventLoopTest, KeepsAnOversizedDatagramRecognizable) {
  send_bytes(5000, TrafficClass::urgent);
  loop.run_iteration();
  EXPECT_EQ(node.sizes, std::vector{kMaxDatagramSize + 1});
}

TEST_F(EventLoopTest, AdvancesTheDrainTimeWhileIdleAndThenDeliversAnArrival) {
  loop.run_iteration();
  const Timestamp before_sleep = read_system_time();
  loop.run_iteration();
  EXPECT_GT(node.drained_until, before_sleep + 10ms);
  const Timestamp drained_until = node.drained_until;
  send_bytes(1);
  loop.run_iteration();
  ASSERT_EQ(node.receive_times.size(), 1);
  EXPECT_GE(node.receive_times[0], drained_until);
}

TEST_F(EventLoopTest, DescriptorSetMarksOnlyTheReadableEntries) {
  const UdpSocket idle_socket{SocketAddress{}};
  std::array entries{pollfd{-1, POLLIN}, pollfd{idle_socket.get_descriptor(), POLLIN},
                     pollfd{socket.get_descriptor(), POLLIN}};
  DescriptorSet descriptors(entries);
  send_bytes(1);
  ASSERT_TRUE(descriptors.wait_for_input(30s));
  EXPECT_EQ(std::ranges::find(entries, POLLIN, &pollfd::revents), &entries[2]);
  socket.receive_batch();
  ASSERT_TRUE(descriptors.wait_for_input(0s));
  EXPECT_EQ(entries[2].revents, 0);
}

TEST(SocketAddressTest, ParsesHostAndPort) {
  EXPECT_EQ(to_string(resolve_address("127.0.0.2:4700")), "127.0.0.2:4700");
  for (const char* text : {"127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:47x"}) {
    EXPECT_THROW(resolve_address(text), InputError) << text;
  }
}

}  // namespace
}  // namespace wabp
