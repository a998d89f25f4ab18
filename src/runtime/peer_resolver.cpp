#include "runtime/peer_resolver.hpp"

#include <arpa/inet.h>
#include <spdlog/spdlog.h>
#include <future>
#include <map>
#include <thread>

#include "core/address_text.hpp"
#include "core/errors.hpp"

namespace wabp {
namespace {

constexpr auto kFirstResolutionTimeout = 500ms;
constexpr auto kResolutionRetryInterval = 1s;

bool has_host_name(const std::string& address) {
  in_addr host{};
  return parse_address_port(address) && ::inet_pton(AF_INET, address.substr(0, address.rfind(':')).c_str(), &host) != 1;
}

}  // namespace

PeerResolver::PeerResolver(const std::vector<PeerAddress>& peers, const ResolveFunction& resolve_name) {
  const auto resolve_repeatedly = [resolve_name](const std::string& text, const std::shared_ptr<Entry>& entry,
                                                 std::optional<std::promise<void>> first_attempt) {
    // The thread's reference is the last one once the resolver is destroyed.
    while (!entry->is_resolved && entry.use_count() > 1) {
      try {
        entry->address = resolve_name(text);
        entry->is_resolved = true;
      } catch (const UnavailableResourceError&) {
        first_attempt.reset();  // Its destruction makes the future ready.
        std::this_thread::sleep_for(kResolutionRetryInterval);
      }
    }
  };
  std::map<const PeerAddress*, std::future<void>> first_attempts;
  for (const PeerAddress& peer : peers) {
    const std::shared_ptr<Entry>& entry = entries_[peer.id] = std::make_shared<Entry>();
    if (has_host_name(peer.address)) {
      std::promise<void> first_attempt;
      first_attempts[&peer] = first_attempt.get_future();
      std::thread(resolve_repeatedly, peer.address, entry, std::move(first_attempt)).detach();
    } else {
      entry->address = resolve_address(peer.address);
      entry->is_resolved = true;
    }
  }
  const auto deadline = std::chrono::steady_clock::now() + kFirstResolutionTimeout;
  for (const auto& [peer, first_attempt] : first_attempts) {
    first_attempt.wait_until(deadline);
    if (find_address(peer->id) == nullptr) {
      spdlog::warn(R"(peer {} is unreachable until its address "{}" resolves)", peer->name, peer->address);
    }
  }
}

}  // namespace wabp
