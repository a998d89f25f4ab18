#pragma once

#include "planning/planner/output/address_table.hpp"
#include "planning/planner/output/existing_nodes.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

struct AddressOptions {
  /// A table for read_address_table(). It may omit the nodes that already have an address.
  std::optional<std::filesystem::path> table_path;
  /// Moves all nodes to consecutive ports of 127.0.0.1, unless one already has this port.
  std::optional<std::size_t> first_port;
};

/// Each node's "host:port": the one that the options give, else the one in the existing files, else the next free port
/// of 127.0.0.1 if all nodes are on loopback. NodeId parameters are indices into Plan::nodes.
class NodeAddresses {
 public:
  /// Throws InputError if a node gets no address. `plan` and `existing` must outlive the object.
  NodeAddresses(const Plan& plan, const ExistingNodes& existing, const AddressOptions& options);

  /// These two return "" for a node that is not on `network`.
  std::string get_listen_address(NodeId node, NetworkIndex network) const;
  /// An existing file may have an address of its own for a peer, as behind a NAT.
  std::string get_peer_address(NodeId node, NodeId peer, NetworkIndex network) const;
  /// Returns the HTTP address that the table gives, if any. `permanent_id` is the id in the node's file.
  std::optional<std::string> find_admin_address(NodeId permanent_id) const;

 private:
  /// Returns nullptr if `node` has no file, or if the options give the address of `subject` on `network`.
  const RuntimeConfig* find_kept_runtime(NodeId node, NodeId subject, NetworkIndex network) const;
  void keep_existing_addresses(NetworkIndex network);
  void check_distinct_addresses() const;
  void assign_loopback_addresses(std::size_t first_port);

  const Plan& plan_;
  const ExistingNodes& existing_;
  /// What the options give for each node.
  std::vector<AddressRow> given_;
  /// For each network, where the peers reach each node.
  std::array<std::vector<std::string>, kMaxNetworkCount> addresses_;
};

}  // namespace wabp
