#include "platform/runtime/udp_transport.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <thread>

#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr NodeId kReceiver{1};
constexpr NodeId kUnsendablePeer{2};
constexpr SocketAddress kFreeLoopbackAddress{INADDR_LOOPBACK, 0};

class UdpTransportTest : public testing::Test {
 protected:
  void send_bytes(NodeId destination, std::size_t size, TrafficClass traffic_class = TrafficClass::bulk) {
    transport.send_datagram(destination, std::vector<std::uint8_t>(size), traffic_class);
  }

  /// Leaves an error on the transport's socket, which fails its next send.
  void fail_next_send() {
    const int descriptor = transport.get_sockets().front().get_descriptor();
    const int is_enabled = 1;
    ASSERT_EQ(::setsockopt(descriptor, IPPROTO_IP, IP_RECVERR, &is_enabled, sizeof is_enabled), 0);
    // A connected socket keeps its port, and refuses the datagrams of any other source.
    const UdpSocket refusing_socket(kFreeLoopbackAddress);
    refusing_socket.connect_to(receiver.get_local_address());
    ASSERT_TRUE(transport.get_sockets().front().send_datagram(refusing_socket.get_local_address(),
                                                              std::vector<std::uint8_t>(1)));
    std::array descriptors{pollfd{.fd = descriptor}};
    wait_for_events(descriptors, 5s);
    ASSERT_NE(descriptors.front().revents & POLLERR, 0);
  }

  void finish_retries() {
    while (transport.get_next_deadline() != kNever) {
      std::this_thread::sleep_for(100us);
      transport.process_events(read_system_time());
    }
  }

  std::vector<std::size_t> receive_sizes() {
    std::array descriptors{pollfd{.fd = receiver.get_descriptor(), .events = POLLIN}};
    wait_for_events(descriptors, 5s);
    std::vector<std::size_t> sizes;
    for (const ReceivedDatagram& datagram : receiver.receive_batch()) {
      sizes.push_back(datagram.bytes.size());
    }
    return sizes;
  }

  UdpSocket receiver{kFreeLoopbackAddress};
  // The kernel refuses port 0 as a destination.
  UdpTransport transport{{.listen_address = "127.0.0.1:0",
                          .peers = {{kReceiver, "receiver", to_string(receiver.get_local_address())},
                                    {kUnsendablePeer, "unsendable", "127.0.0.1:0"}}},
                         {}};
};

TEST_F(UdpTransportTest, CountsAndRetriesAFailedSend) {
  fail_next_send();
  send_bytes(kReceiver, 7);
  finish_retries();
  EXPECT_EQ(receive_sizes(), std::vector<std::size_t>{7});
  EXPECT_EQ(transport.get_failure_counters().failed_sends, 1);
  EXPECT_EQ(transport.get_failure_counters().abandoned_datagrams, 0);
}

TEST_F(UdpTransportTest, AbandonsADatagramAfterFourRetriesAndDelaysNoOther) {
  send_bytes(kUnsendablePeer, 1);
  send_bytes(kReceiver, 2);
  EXPECT_EQ(receive_sizes(), std::vector<std::size_t>{2});
  finish_retries();
  EXPECT_EQ(transport.get_failure_counters().failed_sends, 5);
  EXPECT_EQ(transport.get_failure_counters().abandoned_datagrams, 1);
}

TEST_F(UdpTransportTest, RetriesAnUrgentDatagramAlthoughBulkOnesFillTheQueue) {
  for (std::size_t count = 0; count <= UdpTransport::kMaxRetryCount; ++count) {
    send_bytes(kUnsendablePeer, 1);
  }
  fail_next_send();
  send_bytes(kReceiver, 9, TrafficClass::urgent);
  EXPECT_EQ(transport.get_failure_counters().abandoned_datagrams, 2);
  finish_retries();
  EXPECT_EQ(receive_sizes(), std::vector<std::size_t>{9});
}

}  // namespace
}  // namespace wabp
