#include "runtime/udp_transport.hpp"

#include "runtime/clock.hpp"

namespace wabp {

UdpTransport::UdpTransport(const RuntimeConfig& config, const UdpSocketOptions& options)
    : socket_(resolve_address(config.listen_address), options) {
  for (const PeerAddress& peer : config.peers) {
    addresses_.emplace(peer.id, resolve_address(peer.address));
  }
}

Timestamp UdpTransport::send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) {
  if (const auto entry = addresses_.find(destination); entry != addresses_.end()) {
    socket_.send_datagram(entry->second, datagram, traffic_class);
  }
  return read_system_time();
}

}  // namespace wabp
