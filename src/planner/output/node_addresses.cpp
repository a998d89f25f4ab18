#include "planner/output/node_addresses.hpp"

#include <fmt/format.h>
#include <algorithm>

#include "config/config_validation.hpp"
#include "core/address_text.hpp"
#include "core/errors.hpp"
#include "grid/input_file.hpp"
#include "grid/name_index.hpp"
#include "planner/node_config.hpp"

namespace wabp {
namespace {

constexpr std::size_t kDefaultFirstPort = 10'000;
constexpr std::size_t kMaxPort = 65'535;

std::string make_loopback_address(std::size_t port) { return fmt::format("127.0.0.1:{}", port); }

/// Another column may hold addresses that the user expects the nodes to use.
void reject_unknown_columns(const CsvTable& table) {
  std::vector<std::string> headers = table.get_unused_headers();
  std::erase_if(headers, [](const std::string& header) {
    return matches_label(header, "name|substation|comment|comments|note|notes|remark|remarks|description");
  });
  if (!headers.empty() && !table.get_rows().empty()) {
    throw InputError(
        fmt::format("{}: these columns are unknown and would have no effect: {}; expected node, address and comment",
                    table.get_file_name(), fmt::join(headers, ", ")));
  }
}

/// Returns "" for a node without a row.
std::vector<std::string> read_address_table(const Plan& plan, const std::filesystem::path& path) {
  constexpr ColumnNames kNodeColumn = "node|name|substation";
  NameIndex names;
  for (const PlanNode& node : plan.nodes) {
    names.add_name(node.name, to_underlying(node.id));
  }
  for (SubstationIndex substation = 0; substation < plan.grid.substations.size(); ++substation) {
    names.add_name(plan.grid.substations[substation].name, substation);
  }
  std::vector<std::string> addresses(plan.nodes.size());
  const CsvTable table(read_input_file(path), path.string(), kNodeColumn);
  for (const CsvRow& row : table.get_rows()) {
    std::string& address = addresses[names.resolve_cell(row, kNodeColumn, "a node of the plan")];
    if (!address.empty()) {
      row.throw_error(kNodeColumn, "is a duplicate");
    }
    address = row.get_required_text("address");
    if (!is_valid_address(address) || parse_address_port(address).value_or(0) == 0) {
      row.throw_error(
          "address",
          "is not host:port with a host name or an IPv4 address without leading zeros, and a port from 1 to 65535");
    }
  }
  reject_unknown_columns(table);
  return addresses;
}

}  // namespace

NodeAddresses::NodeAddresses(const Plan& plan, const ExistingNodes& existing, const AddressOptions& options)
    : plan_(plan), existing_(existing), addresses_(plan.nodes.size()) {
  if (options.table_path) {
    addresses_ = read_address_table(plan, *options.table_path);
  } else if (options.first_port && std::ranges::none_of(existing, [&](const auto& node) {
               return get_runtime(node.second.config).listen_address == make_loopback_address(*options.first_port);
             })) {
    assign_loopback_addresses(*options.first_port);
  }
  for (const std::string& address : addresses_) {
    is_given_.push_back(!address.empty());
  }
  keep_existing_addresses();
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
  if (const auto missing = std::ranges::find(addresses_, ""); missing != addresses_.end()) {
    throw InputError(fmt::format(R"({}: node "{}" has no address)",
                                 options.table_path.value_or("--addresses FILE is required").string(),
                                 plan.nodes[missing - addresses_.begin()].name));
  }
  check_distinct_addresses();
}

void NodeAddresses::check_distinct_addresses() const {
  for (const PlanNode& node : plan_.nodes) {
    std::map<std::string, NodeId> owners{{get_listen_address(node.id), node.id}};
    for (const NodeId peer : get_peers(plan_, node.id)) {
      const auto [owner, is_new] = owners.emplace(get_peer_address(node.id, peer), peer);
      if (!is_new && (is_given_[to_underlying(peer)] || is_given_[to_underlying(owner->second)])) {
        throw InputError(fmt::format(R"(--addresses: the nodes "{}" and "{}" both have the address {})",
                                     get_node(plan_, owner->second).name, get_node(plan_, peer).name, owner->first));
      }
    }
  }
}

void NodeAddresses::keep_existing_addresses() {
  // A node may listen on 0.0.0.0, so the masters know better where it is.
  std::map<NodeId, std::string> known_addresses;
  for (const auto& [area, master] : index_area_configs(existing_)) {
    for (const PeerAddress& peer : master->runtime.peers) {
      known_addresses.emplace(peer.id, peer.address);
    }
  }
  for (const auto& [id, node] : existing_) {
    for (const PeerAddress& peer : get_runtime(node.config).peers) {
      known_addresses.emplace(peer.id, peer.address);
    }
  }
  for (std::size_t index = 0; index < addresses_.size(); ++index) {
    if (addresses_[index].empty()) {
      addresses_[index] = known_addresses[plan_.permanent_ids.nodes[index]];
    }
  }
}

void NodeAddresses::assign_loopback_addresses(std::size_t first_port) {
  const std::size_t count = std::ranges::count(addresses_, "");
  if (first_port + count > kMaxPort + 1) {
    throw InputError(fmt::format("--first-port {} leaves too few ports for {} nodes", first_port, count));
  }
  for (std::string& address : addresses_) {
    if (address.empty()) {
      address = make_loopback_address(first_port++);
    }
  }
}

const RuntimeConfig* NodeAddresses::find_existing_runtime(NodeId node) const {
  const auto existing = existing_.find(plan_.permanent_ids.get_id(node));
  return existing == existing_.end() ? nullptr : &get_runtime(existing->second.config);
}

std::string NodeAddresses::get_listen_address(NodeId node) const {
  const RuntimeConfig* runtime = is_given_[to_underlying(node)] ? nullptr : find_existing_runtime(node);
  return runtime != nullptr ? runtime->listen_address : addresses_[to_underlying(node)];
}

std::string NodeAddresses::get_peer_address(NodeId node, NodeId peer) const {
  if (const RuntimeConfig* runtime = is_given_[to_underlying(peer)] ? nullptr : find_existing_runtime(node)) {
    const auto entry = std::ranges::find(runtime->peers, plan_.permanent_ids.get_id(peer), &PeerAddress::id);
    if (entry != runtime->peers.end()) {
      return entry->address;
    }
  }
  return addresses_[to_underlying(peer)];
}

}  // namespace wabp
