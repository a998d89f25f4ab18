#include "planning/planner/output/node_addresses.hpp"

#include <fmt/format.h>
#include <algorithm>

#include "common/core/errors.hpp"
#include "planning/planner/node_config.hpp"

namespace wabp {
namespace {

constexpr std::size_t kDefaultFirstPort = 10'000;
constexpr std::size_t kMaxPort = 65'535;

std::string make_loopback_address(std::size_t port) { return fmt::format("127.0.0.1:{}", port); }

}  // namespace

NodeAddresses::NodeAddresses(const Plan& plan, const ExistingNodes& existing, const AddressOptions& options)
    : plan_(plan), existing_(existing), given_(plan.nodes.size()) {
  addresses_.fill(std::vector<std::string>(plan.nodes.size()));
  if (options.table_path) {
    given_ = read_address_table(plan, *options.table_path);
  } else if (options.first_port && std::ranges::none_of(existing, [&](const auto& node) {
               return get_runtime(node.second.config).listen_address == make_loopback_address(*options.first_port);
             })) {
    assign_loopback_addresses(*options.first_port);
    std::ranges::transform(addresses_[0], given_.begin(), [](const std::string& address) {
      return AddressRow{{address, ""}};
    });
  }
  keep_existing_addresses(0);
  keep_existing_addresses(1);
  std::size_t next_port = kDefaultFirstPort;
  bool is_on_loopback = !options.table_path;
  for (const auto& [id, node] : existing) {
    const std::string& address = get_runtime(node.config).listen_address;
    is_on_loopback &= address.starts_with("127.");
    if (is_on_loopback) {
      next_port = std::max(next_port, std::strtoul(address.c_str() + address.find(':') + 1, nullptr, 10) + 1);
    }
  }
  if (is_on_loopback) {
    assign_loopback_addresses(next_port);
  }
  if (const auto missing = std::ranges::find(addresses_[0], ""); missing != addresses_[0].end()) {
    throw InputError(fmt::format(R"({}: node "{}" has no address)",
                                 options.table_path.value_or("--addresses FILE is required").string(),
                                 plan.nodes[missing - addresses_[0].begin()].name));
  }
  check_distinct_addresses();
}

void NodeAddresses::check_distinct_addresses() const {
  for (const PlanNode& node : plan_.nodes) {
    // The owner of each address, and whether the options give it.
    std::map<std::string, std::pair<NodeId, bool>> owners;
    const auto add_address = [&](const std::string& address, NodeId subject, NetworkIndex network) {
      const bool is_given = given_[to_underlying(subject)].addresses[network].has_value();
      const auto [entry, is_new] = owners.try_emplace(address, subject, is_given);
      if (const auto& [owner, was_given] = entry->second; !is_new && !address.empty() && (is_given || was_given)) {
        throw InputError(fmt::format(R"(--addresses: the nodes "{}" and "{}" both have the address {})",
                                     get_node(plan_, owner).name, get_node(plan_, subject).name, address));
      }
    };
    for (NetworkIndex network = 0; network < kMaxNetworkCount; ++network) {
      add_address(get_listen_address(node.id, network), node.id, network);
      for (const NodeId peer : get_peers(plan_, node.id)) {
        add_address(get_peer_address(node.id, peer, network), peer, network);
      }
    }
  }
}

void NodeAddresses::keep_existing_addresses(NetworkIndex network) {
  // A node may listen on 0.0.0.0, so the masters know better where it is.
  std::map<NodeId, std::string> known_addresses;
  const auto add_address = [&](NodeId node, const std::string& address) {
    if (!address.empty()) {
      known_addresses.emplace(node, address);
    }
  };
  for (const auto& [area, master] : index_area_configs(existing_)) {
    for (const PeerAddress& peer : master->runtime.peers) {
      add_address(peer.id, get_address(peer, network));
    }
  }
  for (const auto& [id, node] : existing_) {
    for (const PeerAddress& peer : get_runtime(node.config).peers) {
      add_address(peer.id, get_address(peer, network));
    }
  }
  // No peer of a node may have been on the second network so far.
  for (const auto& [id, node] : existing_) {
    add_address(id, network == 0 ? "" : wabp::get_listen_address(get_runtime(node.config), network));
  }
  for (std::size_t index = 0; index < given_.size(); ++index) {
    addresses_[network][index] =
        given_[index].addresses[network].value_or(known_addresses[plan_.permanent_ids.nodes[index]]);
  }
}

void NodeAddresses::assign_loopback_addresses(std::size_t first_port) {
  const std::size_t count = std::ranges::count(addresses_[0], "");
  if (first_port + count > kMaxPort + 1) {
    throw InputError(fmt::format("--first-port {} leaves too few ports for {} nodes", first_port, count));
  }
  for (std::string& address : addresses_[0]) {
    if (address.empty()) {
      address = make_loopback_address(first_port++);
    }
  }
}

const RuntimeConfig* NodeAddresses::find_kept_runtime(NodeId node, NodeId subject, NetworkIndex network) const {
  const auto existing = existing_.find(plan_.permanent_ids.get_id(node));
  return existing == existing_.end() || given_[to_underlying(subject)].addresses[network]
             ? nullptr
             : &get_runtime(existing->second.config);
}

std::string NodeAddresses::get_listen_address(NodeId node, NetworkIndex network) const {
  const RuntimeConfig* runtime = find_kept_runtime(node, node, network);
  return runtime != nullptr ? wabp::get_listen_address(*runtime, network) : addresses_[network][to_underlying(node)];
}

std::string NodeAddresses::get_peer_address(NodeId node, NodeId peer, NetworkIndex network) const {
  if (get_listen_address(peer, network).empty()) {
    return "";
  }
  if (const RuntimeConfig* runtime = find_kept_runtime(node, peer, network)) {
    const auto entry = std::ranges::find(runtime->peers, plan_.permanent_ids.get_id(peer), &PeerAddress::id);
    if (entry != runtime->peers.end() && !get_address(*entry, network).empty()) {
      return get_address(*entry, network);
    }
  }
  return addresses_[network][to_underlying(peer)];
}

std::optional<std::string> NodeAddresses::find_admin_address(NodeId permanent_id) const {
  const std::vector<NodeId>& ids = plan_.permanent_ids.nodes;
  return given_.at(std::ranges::find(ids, permanent_id) - ids.begin()).admin_address;
}

}  // namespace wabp
