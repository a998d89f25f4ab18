#pragma once

#include <map>

#include "platform/runtime/udp_socket.hpp"
#include "testbed/record/record_chunk.hpp"

namespace wabp {

/// Exchanges heartbeats with other hosts, outside the daemons and the link emulator, so that a silent daemon is never
/// mistaken for a failed network.
class HeartbeatMonitor {
 public:
  static constexpr Duration kInterval = 50ms;
  /// An outage lasts while the latest heartbeat was sent longer ago than this, so it includes the draining of queues.
  /// With ReplicaMonitor::kMinDistributedStall, less cannot exhaust the feed's lookahead and timeout.
  static constexpr Duration kMinSilence = 140ms;

  /// `peers` holds the other monitors' addresses by their hosts' indices.
  HeartbeatMonitor(std::uint64_t run_id, std::uint32_t host_index, const SocketAddress& bind_address,
                   const std::map<std::uint32_t, SocketAddress>& peers, Timestamp now);

  /// Call it every kInterval. Returns the silences that have begun or ended.
  std::vector<HostSilence> exchange_heartbeats(Timestamp now);

 private:
  struct Peer {
    SocketAddress address;
    /// When the latest heartbeat was sent.
    Timestamp heard_at;
    bool is_silent = false;
  };

  void receive_heartbeat(const ReceivedDatagram& datagram, std::vector<HostSilence>& silences);

  std::uint64_t run_id_;
  std::uint32_t host_index_;
  UdpSocket socket_;
  std::map<std::uint32_t, Peer> peers_;
  Timestamp exchanged_at_;
};

}  // namespace wabp
