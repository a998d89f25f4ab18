#include "operations/monitor/deployed_keys.hpp"

#include <fmt/format.h>
#include <future>
#include <thread>

#include "common/core/errors.hpp"
#include "operations/admin/status_sampler.hpp"

namespace wabp {
namespace {

std::string format_node_names(std::span<const std::string> names) {
  constexpr std::size_t kMaxNameCount = 10;
  const std::size_t listed_count = std::min(kMaxNameCount, names.size());
  return fmt::format("{}{}", fmt::join(names.first(listed_count), ", "),
                     listed_count < names.size() ? fmt::format(" and {} more", names.size() - listed_count) : "");
}

/// Returns the digests that `masters` report for themselves and for the substations that they hear.
KeyRingDigests fetch_key_ring_digests(const MasterClients& masters) {
  std::vector<std::future<OrderedJson>> statuses;
  for (const MasterClient& master : masters) {
    statuses.push_back(std::async(std::launch::async, &MasterClient::fetch_status, &master));
  }
  KeyRingDigests digests;
  const auto add_digest = [&](const OrderedJson& node) {
    if (node.contains("key_ring_digest") && node["key_ring_digest"].is_number_unsigned()) {
      digests[node["name"]].insert(node["key_ring_digest"].get<std::uint32_t>());
    }
  };
  for (std::future<OrderedJson>& answer : statuses) {
    const OrderedJson status = answer.get();
    add_digest(status);
    std::ranges::for_each(status.value("substations", OrderedJson::array()), add_digest);
  }
  return digests;
}

std::optional<std::string> find_deployment_error(const KeyRingDigests& accepted, const KeyRingDigests& reported,
                                                 bool needs_every_node) {
  std::vector<std::string> outdated_nodes;
  std::vector<std::string> unreported_nodes;
  for (const auto& [name, digests] : accepted) {
    if (const auto entry = reported.find(name); entry == reported.end()) {
      unreported_nodes.push_back(name);
    } else if (!std::ranges::includes(digests, entry->second)) {
      outdated_nodes.push_back(name);
    }
  }
  if (!needs_every_node) {
    return outdated_nodes.empty()
               ? std::nullopt
               : std::optional(fmt::format(
                     "these nodes run with other keys than this directory has: {}. If it is an outdated copy, use the "
                     "current one; otherwise deploy its files first, or pass --skip-deployment-check",
                     format_node_names(outdated_nodes)));
  }
  if (!outdated_nodes.empty()) {
    return fmt::format(
        "the previous round is not deployed: copy keys.toml to these nodes, and replace their processes: {}",
        format_node_names(outdated_nodes));
  }
  if (!unreported_nodes.empty()) {
    return fmt::format(
        "the previous round may not be deployed: no master reports the keys of {}. Start them, and make each master's "
        "admin.listen_address reachable; or verify that they have their keys.toml, and pass --skip-deployment-check",
        format_node_names(unreported_nodes));
  }
  return std::nullopt;
}

}  // namespace

void check_deployed_keys(const MasterClients& masters, const KeyRingDigests& accepted, bool needs_every_node) {
  if (!find_deployment_error(accepted, fetch_key_ring_digests(masters), needs_every_node)) {
    return;
  }
  // A process that has just started appears only after its heartbeat and the master's next sample of its status.
  std::this_thread::sleep_for(5 * kStatusInterval);
  if (const std::optional<std::string> error =
          find_deployment_error(accepted, fetch_key_ring_digests(masters), needs_every_node)) {
    throw InputError(*error);
  }
}

}  // namespace wabp
