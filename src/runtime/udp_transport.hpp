#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "config/daemon_config.hpp"
#include "runtime/udp_socket.hpp"

namespace wabp {

/// A node's socket and the addresses of its peers.
class UdpTransport final : public Transport {
 public:
  UdpTransport(const RuntimeConfig& config, const UdpSocketOptions& options);

  Timestamp send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) override;
  UdpSocket& get_socket() { return socket_; }

 private:
  UdpSocket socket_;
  boost::unordered_flat_map<NodeId, SocketAddress> addresses_;
};

}  // namespace wabp
