#include "testbed/emulator/shard_pool.hpp"

#include <gtest/gtest.h>
#include <future>

#include "platform/runtime/clock.hpp"
#include "testbed/launcher/test_datagram.hpp"

namespace wabp {
namespace {

/// The parameter is the number of threads.
class EmulatorShardTest : public testing::TestWithParam<std::size_t> {
 protected:
  EmulatorShardTest() {
    context.node_addresses[to_underlying(substation)] = substation_socket.get_local_address();
    shards.emplace_back(context, ShardSettings{{substation}}, std::move(shard_socket));
    wait_for_receive_timestamps();
  }

  /// The kernel turns timestamping on asynchronously. Until then a datagram gets the time at which it is read, and the
  /// network model would queue the next ones behind that time.
  void wait_for_receive_timestamps() {
    for (const Duration deadline = read_monotonic_time() + 5s; read_monotonic_time() < deadline;
         std::this_thread::sleep_for(1ms)) {
      master_socket.send_datagram(master_socket.get_local_address(), {});
      if (const Timestamp before_read = read_system_time(); receive_datagram().received_at < before_read) {
        return;
      }
    }
  }

  ~EmulatorShardTest() override { channels.second.send_message(EmulatorRequest{StopRun{}}); }

  void start_pool(const std::function<void(std::size_t)>& configure_thread = [](std::size_t) {}) {
    result = std::async(std::launch::async, [=, this] { return pool.run_until_stopped(GetParam(), configure_thread); });
  }

  void send_frame(const UdpSocket& socket, NodeId destination) const {
    socket.send_datagram(shard_address, make_test_datagram(substation, destination, Frame{}));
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
  SocketAddress shard_address = shard_socket.get_local_address();
  ShardContext context{scenario, plan, topology, {plan.nodes.size(), master_socket.get_local_address()}};
  std::pair<ControlChannel, ControlChannel> channels = ControlChannel::create_pair();
  std::deque<EmulatorShard> shards;
  ShardPool pool{shards, channels.first};
  std::future<TrafficRecord> result;
};

TEST_P(EmulatorShardTest, DeliversUnchangedAfterThePathDelayAlthoughTheSenderHasClosed) {
  const Timestamp sent_at = read_system_time();
  send_frame(UdpSocket(std::move(substation_socket)), masters[0]);
  start_pool();
  const ReceivedDatagram datagram = receive_datagram();
  EXPECT_TRUE(std::ranges::equal(datagram.bytes, make_test_datagram(substation, masters[0], Frame{})));
  EXPECT_GE(datagram.received_at - sent_at, 20ms);
}

TEST_P(EmulatorShardTest, DropsDatagramsOfUnknownSourcesAndDestinations) {
  start_pool();
  send_frame(UdpSocket(SocketAddress{}), masters[0]);
  send_frame(substation_socket, NodeId{5000});
  send_frame(substation_socket, masters[1]);
  EXPECT_TRUE(std::ranges::equal(receive_datagram().bytes, make_test_datagram(substation, masters[1], Frame{})));
}

TEST_P(EmulatorShardTest, KeepsTheOrderOfAPathAndNeverDeliversEarly) {
  const auto make_datagram = [&](int index) {
    return make_test_datagram(substation, masters[0], Frame{.tick = Tick{index * 1ms}});
  };
  start_pool();
  std::array<Timestamp, 100> send_times;
  for (int index = 0; index < std::ssize(send_times); ++index) {
    send_times[index] = read_system_time();
    substation_socket.send_datagram(shard_address, make_datagram(index));
  }
  for (int index = 0; index < std::ssize(send_times); ++index) {
    const ReceivedDatagram datagram = receive_datagram();
    ASSERT_TRUE(std::ranges::equal(datagram.bytes, make_datagram(index))) << index;
    EXPECT_GE(datagram.received_at - send_times[index], 20ms);
  }
}

TEST_P(EmulatorShardTest, AccessLinkServesDatagramsByTheirDscp) {
  // A datagram takes about 8 ms.
  SharedQueues queues(plan, {.master_access_mbit_s = 0.1}, 10ms);
  context.shared_queues = &queues;
  shards.clear();
  UdpSocket socket(SocketAddress{}, kShardSocketOptions);
  const SocketAddress address = socket.get_local_address();
  shards.emplace_back(context, ShardSettings{{substation}}, std::move(socket));
  const auto make_datagram = [&](int index) {
    return make_test_datagram(substation, masters[0], Frame{.tick = Tick{index * 1ms}});
  };
  for (const int index : {0, 1, 2}) {
    substation_socket.send_datagram(address, make_datagram(index),
                                    index == 2 ? TrafficClass::critical : TrafficClass::routine);
  }
  start_pool();
  for (const int index : {0, 2, 1}) {
    EXPECT_TRUE(std::ranges::equal(receive_datagram().bytes, make_datagram(index))) << index;
  }
  channels.second.send_message(EmulatorRequest{StopRun{}});
  EXPECT_EQ(result.get().paths.at(0).datagram_count, 3);
}

TEST_P(EmulatorShardTest, DeliversWhileAllThreadsButTheLastAreBlocked) {
  std::promise<void> delivery;
  start_pool([is_delivered = delivery.get_future().share(), thread_count = GetParam()](std::size_t index) {
    if (index + 1 < thread_count) {
      is_delivered.wait();
    }
  });
  send_frame(substation_socket, masters[0]);
  EXPECT_FALSE(receive_datagram().bytes.empty());
  delivery.set_value();
}

TEST_P(EmulatorShardTest, DeliversToAMasterAheadOfABacklogToSubstations) {
  for (int index = 0; index < 20; ++index) {
    send_frame(substation_socket, plan.areas[0].substations[1]);
  }
  send_frame(substation_socket, masters[0]);
  std::this_thread::sleep_for(30ms);
  std::vector<EmulatorReport> reports;
  DeliveryLog log;
  shards.front().poll_socket(read_system_time(), {}, reports);
  shards.front().send_due_datagrams(read_system_time() + 1s, log);
  for (std::size_t index = 0; index < DatagramSender::kMaxBatchSize; ++index) {
    receive_datagram();
  }
  EXPECT_TRUE(std::ranges::equal(receive_datagram().bytes, make_test_datagram(substation, masters[0], Frame{})));
}

TEST_P(EmulatorShardTest, DeliversTheFirstDatagramAfterItsReceiverWasDown) {
  const SocketAddress address = UdpSocket(std::move(master_socket)).get_local_address();
  DeliveryQueue queue(DatagramSender(substation_socket, address), 1);
  DeliveryLog log;
  const std::vector<std::uint8_t> bytes{1, 2, 3};
  queue.push_datagram({}, {address}, bytes);
  queue.send_due_datagrams({}, log);
  master_socket = UdpSocket(address);
  queue.push_datagram({}, {address}, bytes);
  queue.send_due_datagrams({}, log);
  EXPECT_TRUE(std::ranges::equal(receive_datagram().bytes, bytes));
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, EmulatorShardTest, testing::Values(1, 3));

/// The shard holds one second of a flood to the first master, none of which has been delivered.
class FloodTest : public EmulatorShardTest {
 protected:
  FloodTest() {
    shards.front().apply_request(SetFloodRate{substation, 100'000});
    forward_frame(masters[0]);
  }

  void forward_frame(NodeId destination) {
    send_frame(substation_socket, destination);
    pollfd descriptor{.fd = shards.front().get_descriptor(), .events = POLLIN};
    wait_for_events({&descriptor, 1}, 30s);
    std::vector<EmulatorReport> reports;
    shards.front().poll_socket(read_system_time() + 1s, {}, reports);
  }

  /// Returns how many of the datagrams of one batch are the unchanged frame to each master.
  std::array<std::size_t, 2> deliver_batch() {
    DeliveryLog log;
    shards.front().send_due_datagrams(read_system_time() + 1s, log);
    std::array<std::size_t, 2> counts{};
    for (std::size_t index = log.summary.lateness.make_summary("").sample_count; index > 0; --index) {
      const ByteSpan bytes = receive_datagram().bytes;
      for (const std::size_t master_index : {0, 1}) {
        counts[master_index] +=
            std::ranges::equal(bytes, make_test_datagram(substation, masters[master_index], Frame{}));
      }
    }
    return counts;
  }
};

TEST_F(FloodTest, DeliversBatchedCopiesAsSeparateDatagrams) {
  EXPECT_GT(deliver_batch()[0], 100);
  EXPECT_EQ(shards.front().count_overflows(), 0);
}

TEST_F(FloodTest, BacklogOfCopiesDoesNotBlockOtherDatagrams) {
  deliver_batch();
  forward_frame(masters[1]);
  EXPECT_EQ(deliver_batch()[1], 1);
}

}  // namespace
}  // namespace wabp
