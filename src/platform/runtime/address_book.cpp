#include "platform/runtime/address_book.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"

namespace wabp {

AddressBook::AddressBook(const RuntimeConfig& config, const ResolverOptions& options) {
  for (NetworkIndex network = 0; network < count_networks(config); ++network) {
    std::vector<PeerAddress> peers;
    for (const PeerAddress& peer : config.peers) {
      if (network == 0 || peer.address_b) {
        peers.push_back({peer.id, peer.name, get_address(peer, network)});
      }
    }
    const std::string text = get_listen_address(config, network);
    const Network& added = networks_.emplace_back(Network{options.resolve_name(text), PeerResolver(peers, options)});
    const auto remote_peer = std::ranges::find_if(peers, [&](const PeerAddress& peer) {
      const std::optional<SocketAddress> address = added.peers.find_address(peer.id);
      return address && !is_loopback(*address);
    });
    if (has_host_name(text) && is_loopback(added.local_address) && remote_peer != peers.end()) {
      throw UnavailableResourceError(fmt::format(
          R"(the listen address "{}" resolves to the loopback address {}, which peer {} cannot reach; correct that )"
          "name in /etc/hosts, or listen on the interface's IP address",
          text, to_string(added.local_address), remote_peer->name));
    }
  }
}

}  // namespace wabp
