#pragma once

#include "platform/runtime/peer_resolver.hpp"

namespace wabp {

/// A node's own address and those of its peers, on each of its networks.
class AddressBook {
 public:
  /// Throws InputError if an own address does not resolve, or is a name of the loopback interface that peers on other
  /// hosts could not reach.
  explicit AddressBook(const RuntimeConfig& config, const ResolverOptions& options = {});

  NetworkIndex get_network_count() const { return networks_.size(); }
  const SocketAddress& get_local_address(NetworkIndex network) const { return networks_[network].local_address; }
  const PeerResolver& get_peers(NetworkIndex network) const { return networks_[network].peers; }
  bool has_second_network(NodeId peer) const { return networks_.size() > 1 && networks_[1].peers.has_peer(peer); }

 private:
  struct Network {
    SocketAddress local_address;
    PeerResolver peers;
  };

  std::vector<Network> networks_;
};

}  // namespace wabp
