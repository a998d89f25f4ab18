#include "platform/runtime/receive_ring.hpp"

#include <gtest/gtest.h>

#include "platform/runtime/clock.hpp"
#include "platform/runtime/udp_transport.hpp"

namespace wabp {
namespace {

class ReceiveRingTest : public testing::Test {
 protected:
  using Bytes = std::vector<std::uint8_t>;

  void SetUp() override {
    try {
      ring.emplace(socket);
    } catch (const std::system_error& error) {
      ASSERT_TRUE(error.code() == std::errc::operation_not_permitted ||
                  error.code() == std::errc::address_family_not_supported)
          << error.what();
      GTEST_SKIP() << error.what();
    }
  }

  /// Returns the next datagram, which must be the only one.
  ReceivedDatagram receive_datagram() {
    std::array descriptors{pollfd{.fd = ring->get_descriptor(), .events = POLLIN}};
    std::span<const ReceivedDatagram> batch = ring->receive_batch();
    if (batch.empty()) {
      wait_for_events(descriptors, 10s);
      batch = ring->receive_batch();
    }
    EXPECT_EQ(batch.size(), 1);
    return batch.empty() ? ReceivedDatagram{} : batch.front();
  }

  UdpSocket socket{SocketAddress{}};
  UdpSocket sender{SocketAddress{}};
  std::optional<ReceiveRing> ring;
};

TEST_F(ReceiveRingTest, DeliversEverySizeWithItsSourceAndTimeAcrossAWraparound) {
  for (std::size_t index = 0; index < ReceiveRing::kSlotCount + 100; ++index) {
    const Bytes expected(index % kMaxDatagramSize + 1, static_cast<std::uint8_t>(index));
    const Timestamp sent_at = read_system_time();
    sender.send_datagram(socket.get_local_address(), expected);
    const ReceivedDatagram datagram = receive_datagram();
    ASSERT_EQ(Bytes(datagram.bytes.begin(), datagram.bytes.end()), expected);
    ASSERT_EQ(datagram.source, sender.get_local_address());
    ASSERT_GE(datagram.received_at, sent_at);
    ASSERT_LE(datagram.received_at, read_system_time());
  }
  EXPECT_TRUE(socket.receive_batch().empty());
}

TEST_F(ReceiveRingTest, TransportCountsOnlyTheRingsOverflowAsKernelDrops) {
  UdpTransport transport({.listen_address = "127.0.0.1:0"}, {});
  transport.open_receivers(/*uses_rings=*/true);
  const auto count_drops_after = [&](std::size_t datagram_count) {
    for (std::size_t index = 0; index < datagram_count; ++index) {
      sender.send_datagram(transport.get_sockets().front().get_local_address(), Bytes(1));
    }
    TrafficCounters counters;
    transport.fill_counters(counters);
    return counters.sockets.at(0).kernel_drops;
  };
  EXPECT_EQ(count_drops_after(100), 0);
  const std::uint64_t drop_count = count_drops_after(ReceiveRing::kSlotCount);
  EXPECT_GT(drop_count, 0);
  EXPECT_GE(count_drops_after(0), drop_count);
}

TEST_F(ReceiveRingTest, IgnoresOtherAddressesAndTruncatesOversizedDatagrams) {
  const UdpSocket other_host{SocketAddress{INADDR_LOOPBACK + 1, socket.get_local_address().port}};
  sender.send_datagram(other_host.get_local_address(), Bytes(10));
  sender.send_datagram(sender.get_local_address(), Bytes(20));
  sender.send_datagram(socket.get_local_address(), Bytes(kMaxDatagramSize + 200));
  EXPECT_EQ(receive_datagram().bytes.size(), kMaxDatagramSize + 1);
}

}  // namespace
}  // namespace wabp
