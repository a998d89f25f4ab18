#include "platform/runtime/peer_resolver.hpp"

#include <spdlog/spdlog.h>
#include <future>
#include <map>
#include <thread>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

constexpr auto kFirstResolutionTimeout = 500ms;
constexpr auto kResolutionRetryInterval = 1s;

}  // namespace

PeerResolver::PeerResolver(const std::vector<PeerAddress>& peers, const ResolverOptions& options) {
  const auto resolve_entry = [options](const std::string& text, Entry& entry) {
    const SocketAddress address = options.resolve_name(text);
    entry.store({address.host, address.port, true});
  };
  const auto resolve_repeatedly = [=](const std::string& text, const std::shared_ptr<Entry>& entry,
                                      std::optional<std::promise<void>> first_attempt) {
    // The thread's reference is the last one once the resolver is destroyed.
    while (entry.use_count() > 1) {
      if (entry->load().is_resolved) {
        std::this_thread::sleep_for(options.refresh_interval);
      } else if (!first_attempt) {
        std::this_thread::sleep_for(kResolutionRetryInterval);
      }
      try {
        resolve_entry(text, *entry);
      } catch (const UnavailableResourceError&) {
        // The last known address stays in use.
      }
      first_attempt.reset();  // Its destruction makes the future ready.
    }
  };
  std::map<const PeerAddress*, std::future<void>> first_attempts;
  for (const PeerAddress& peer : peers) {
    const std::shared_ptr<Entry>& entry = entries_[peer.id] = std::make_shared<Entry>();
    std::optional<std::promise<void>> first_attempt;
    if (options.requires_all_names || !has_host_name(peer.address)) {
      resolve_entry(peer.address, *entry);
    } else {
      first_attempts[&peer] = first_attempt.emplace().get_future();
    }
    if (has_host_name(peer.address)) {
      std::thread(resolve_repeatedly, peer.address, entry, std::move(first_attempt)).detach();
    }
  }
  const auto deadline = std::chrono::steady_clock::now() + kFirstResolutionTimeout;
  for (const auto& [peer, first_attempt] : first_attempts) {
    first_attempt.wait_until(deadline);
    if (!find_address(peer->id)) {
      spdlog::warn(R"(peer {} is unreachable until its address "{}" resolves)", peer->name, peer->address);
    }
  }
}

}  // namespace wabp
