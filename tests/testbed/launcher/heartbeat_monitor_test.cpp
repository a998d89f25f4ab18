#include "testbed/recording/heartbeat_monitor.hpp"

#include <gtest/gtest.h>

#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

/// Returns when a silence of its peer ends for a monitor that receives one heartbeat, sent `age` before the present.
Timestamp find_silence_end(Duration age) {
  const SocketAddress address = UdpSocket(SocketAddress{INADDR_LOOPBACK}).get_local_address();
  const Timestamp start = read_system_time();
  HeartbeatMonitor monitor(1, 0, address, {{1, address}}, start - 1s);
  HeartbeatMonitor(1, 1, {INADDR_LOOPBACK}, {{0, address}}, start).exchange_heartbeats(start - age);
  return monitor.exchange_heartbeats(start).back().until;
}

TEST(HeartbeatMonitor, DelayedHeartbeatEndsNoSilence) {
  // The negative age keeps a stall of this host from delaying the heartbeat.
  EXPECT_NE(find_silence_end(-1min), kNever);
  EXPECT_EQ(find_silence_end(HeartbeatMonitor::kMinSilence + 1ms), kNever);
}

}  // namespace
}  // namespace wabp
