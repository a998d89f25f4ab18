#include "testbed/emulator/delay_line.hpp"

#include <gtest/gtest.h>
#include <future>

#include "platform/runtime/clock.hpp"
#include "testbed/emulator/emulator_shard.hpp"
#include "testbed/launcher/test_datagram.hpp"

namespace wabp {
namespace {

/// A substation's shard, and the delay line of its master's host. The scenario's delay is so long that a stall of the
/// test's host cannot be taken for it.
class DelayLineTest : public testing::Test {
 protected:
  static constexpr Duration kDelay = 1s;

  DelayLineTest() {
    context.node_addresses[to_underlying(substation)] = substation_socket.get_local_address();
    context.delay_lines.assign(plan.nodes.size(), line_address);
  }
  ~DelayLineTest() override { channels.second.send_message(EmulatorRequest{StopRun{}}); }

  static ReceivedDatagram receive_datagram(UdpSocket& socket) {
    pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
    wait_for_events({&descriptor, 1}, 30s);
    const std::span<const ReceivedDatagram> batch = socket.receive_batch();
    return batch.empty() ? ReceivedDatagram{} : batch.front();
  }

  /// Returns the time from `sent_at` until the master has `frame`.
  Duration measure_delivery(Timestamp sent_at) {
    EXPECT_TRUE(std::ranges::equal(receive_datagram(master_socket).bytes, frame));
    return read_system_time() - sent_at;
  }

  Scenario scenario{.grid = {.substation_count = 10}};
  Plan plan = make_plan(scenario);
  Topology topology = make_topology(plan);
  NodeId substation = plan.areas[0].substations[0];
  NodeId master = plan.areas[0].masters[0];
  std::vector<std::uint8_t> frame = make_test_datagram(substation, master, Frame{});
  UdpSocket substation_socket{SocketAddress{}};
  UdpSocket master_socket{SocketAddress{}};
  UdpSocket line_socket{SocketAddress{}, kDelayLineSocketOptions};
  SocketAddress line_address = line_socket.get_local_address();
  ShardContext context{scenario, plan, topology, {plan.nodes.size(), master_socket.get_local_address()}};
  DelayLine line{std::move(line_socket), {plan.nodes.size(), master_socket.get_local_address()}};
  std::pair<ControlChannel, ControlChannel> channels = ControlChannel::create_pair();
  std::future<void> result = std::async(std::launch::async, [this] { line.run_until_stopped(channels.first); });
};

TEST_F(DelayLineTest, ShardSendsAtOnceAndTheLineHoldsUntilTheRecordedTime) {
  UdpSocket shard_socket{SocketAddress{}};
  UdpSocket network{SocketAddress{}};
  context.delay_lines[to_underlying(master)] = network.get_local_address();
  const Timestamp sent_at = read_system_time();
  substation_socket.send_datagram(shard_socket.get_local_address(), frame);
  pollfd descriptor{.fd = shard_socket.get_descriptor(), .events = POLLIN};
  wait_for_events({&descriptor, 1}, 30s);
  EmulatorShard shard(context, ShardSettings{{substation}}, std::move(shard_socket));
  const Duration path_delay = NetworkModel(plan, scenario.network, 1).get_conditions(substation, master, sent_at).delay;
  std::vector<EmulatorReport> reports;
  shard.poll_socket(read_system_time(), {}, reports);
  const Timestamp polled_at = read_system_time();
  EXPECT_LE(shard.get_next_due_time(), polled_at);
  DeliveryLog log;
  shard.send_due_datagrams(polled_at, log);
  network.send_datagram(line_address, receive_datagram(network).bytes);
  EXPECT_GE(measure_delivery(sent_at), path_delay);
}

TEST_F(DelayLineTest, PathTakesTheScenariosDelayIfTheNetworkIsFaster) {
  const Timestamp sent_at = read_system_time() - kDelay * 3 / 4;
  substation_socket.send_datagram(line_address, as_span(make_held_datagram(frame, sent_at, sent_at + kDelay)));
  const Duration delay = measure_delivery(sent_at);
  EXPECT_GE(delay, kDelay);
  EXPECT_LT(delay, kDelay * 7 / 4);
}

TEST_F(DelayLineTest, OverdueDatagramIsDeliveredAtOnce) {
  const Timestamp sent_at = read_system_time() - 2h;
  substation_socket.send_datagram(line_address, as_span(make_held_datagram(frame, sent_at, sent_at + 1h)));
  measure_delivery(sent_at);
}

TEST_F(DelayLineTest, SenderWithAFastClockIsHeldOnlyForTheDelay) {
  const Timestamp now = read_system_time();
  substation_socket.send_datagram(line_address, as_span(make_held_datagram(frame, now + 1h, now + 1h + 20ms)));
  EXPECT_GE(measure_delivery(now), 20ms);
}

}  // namespace
}  // namespace wabp
