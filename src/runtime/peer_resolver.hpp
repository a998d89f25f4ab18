#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>

#include "config/daemon_config.hpp"
#include "runtime/socket_address.hpp"

namespace wabp {

/// The addresses of a node's peers. Each host name is resolved by a thread of its own, which retries until it succeeds,
/// so that no name keeps the node from serving its other peers.
class PeerResolver {
 public:
  using ResolveFunction = std::function<SocketAddress(const std::string&)>;

  /// Waits at most 0.5 s for the first attempts. Throws InputError if an address is not host:port.
  explicit PeerResolver(const std::vector<PeerAddress>& peers, const ResolveFunction& resolve_name = resolve_address);

  /// Returns nullptr for an unknown peer, and while its name is unresolved. Does not block.
  const SocketAddress* find_address(NodeId peer) const {
    const auto entry = entries_.find(peer);
    return entry != entries_.end() && entry->second->is_resolved ? &entry->second->address : nullptr;
  }

 private:
  struct Entry {
    SocketAddress address;
    std::atomic<bool> is_resolved = false;
  };

  boost::unordered_flat_map<NodeId, std::shared_ptr<Entry>> entries_;
};

}  // namespace wabp
