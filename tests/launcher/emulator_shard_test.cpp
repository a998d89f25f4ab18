#include "testbed/emulator/emulator_shard.hpp"

#include <gtest/gtest.h>
#include <future>

#include "launcher/test_datagram.hpp"
#include "runtime/clock.hpp"

namespace wabp {
namespace {

class EmulatorShardTest : public testing::Test {
 protected:
  EmulatorShardTest() {
    addresses[to_underlying(substation)] = substation_socket.get_local_address();
    shard.emplace(scenario, plan, topology, ShardSettings{{substation}, addresses}, shard_socket, channels.first);
  }

  ~EmulatorShardTest() override { channels.second.send_message(ShardRequest{StopRun{}}); }

  void start_shard() {
    result = std::async(std::launch::async, [this] { return shard->run_until_stopped(); });
  }

  void send_frame(const UdpSocket& socket, NodeId destination) const {
    socket.send_datagram(shard_socket.get_local_address(), make_test_datagram(substation, destination, Frame{}));
  }

  ReceivedDatagram receive_datagram() {
    pollfd descriptor{.fd = master_socket.get_descriptor(), .events = POLLIN};
    wait_for_events({&descriptor, 1}, 30s);
    const std::span<const ReceivedDatagram> batch = master_socket.receive_batch();
    return batch.empty() ? ReceivedDatagram{} : batch.front();
  }

  Scenario scenario{.grid = {.substation_count = 10}, .delay_range = DelayRange{20, 20}};
  Plan plan = make_plan(scenario);
  Topology topology = make_topology(plan);
  NodeId substation = plan.areas[0].substations[0];
  std::array<NodeId, 2> masters = plan.areas[0].masters;
  UdpSocket substation_socket{SocketAddress{}};
  /// Receives for every node except `substation`.
  UdpSocket master_socket{SocketAddress{}, {.batch_size = 1}};
  UdpSocket shard_socket{SocketAddress{}};
  std::vector<SocketAddress> addresses{plan.nodes.size(), master_socket.get_local_address()};
  std::pair<ControlChannel, ControlChannel> channels = ControlChannel::create_pair();
  std::optional<EmulatorShard> shard;
  std::future<TrafficRecord> result;
};

TEST_F(EmulatorShardTest, DeliversUnchangedAfterThePathDelayAlthoughTheSenderHasClosed) {
  const Timestamp sent_at = read_system_time();
  send_frame(UdpSocket(std::move(substation_socket)), masters[0]);
  start_shard();
  const ReceivedDatagram datagram = receive_datagram();
  EXPECT_TRUE(std::ranges::equal(datagram.bytes, make_test_datagram(substation, masters[0], Frame{})));
  EXPECT_GE(datagram.received_at - sent_at, 20ms);
}

TEST_F(EmulatorShardTest, DropsDatagramsOfUnknownSourcesAndDestinations) {
  start_shard();
  send_frame(UdpSocket(SocketAddress{}), masters[0]);
  send_frame(substation_socket, NodeId{5000});
  send_frame(substation_socket, masters[1]);
  EXPECT_TRUE(std::ranges::equal(receive_datagram().bytes, make_test_datagram(substation, masters[1], Frame{})));
}

}  // namespace
}  // namespace wabp
