#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>

#include "platform/config/daemon_config.hpp"
#include "platform/runtime/socket_address.hpp"

namespace wabp {

struct ResolverOptions {
  std::function<SocketAddress(const std::string&)> resolve_name = resolve_address;
  Duration refresh_interval = 5s;
  /// The constructor resolves each name itself, and throws UnavailableResourceError if one fails.
  bool requires_all_names = false;
};

/// The addresses of a node's peers on one network. Each host name is resolved again and again by a thread of its own,
/// so that no name keeps the node from serving its other peers.
class PeerResolver {
 public:
  /// Waits at most 0.5 s for the first attempts. Throws InputError if an address is not host:port.
  explicit PeerResolver(const std::vector<PeerAddress>& peers, const ResolverOptions& options = {});

  bool has_peer(NodeId peer) const { return entries_.contains(peer); }
  /// Returns nullopt for an unknown peer, and until its name has resolved once. Does not block.
  std::optional<SocketAddress> find_address(NodeId peer) const {
    const auto entry = entries_.find(peer);
    const Resolution resolution = entry != entries_.end() ? entry->second->load() : Resolution{};
    return resolution.is_resolved ? std::optional(SocketAddress{resolution.host, resolution.port}) : std::nullopt;
  }

 private:
  struct alignas(std::uint64_t) Resolution {
    std::uint32_t host;
    std::uint16_t port;
    bool is_resolved;
  };
  using Entry = std::atomic<Resolution>;
  static_assert(Entry::is_always_lock_free);

  boost::unordered_flat_map<NodeId, std::shared_ptr<Entry>> entries_;
};

}  // namespace wabp
