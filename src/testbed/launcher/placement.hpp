#pragma once

#include "planning/planner/plan.hpp"
#include "testbed/launcher/hosts_file.hpp"

namespace wabp {

struct ProcessLocation {
  std::size_t host_index = 0;
  SocketAddress address;
};

/// The host and UDP address of each process of a run. Every host computes the same placement.
struct Placement {
  std::vector<Host> hosts;
  /// Its host is the coordinator.
  ProcessLocation grid_service;
  /// Indexed by AreaId.
  std::vector<ProcessLocation> distributors;
  /// Indexed by NodeId.
  std::vector<ProcessLocation> nodes;
  /// The host that stores the records of each area's hosts. Indexed by AreaId.
  std::vector<std::size_t> collector_indices;
  /// Indexed by host.
  std::vector<SocketAddress> heartbeat_addresses;
  /// Indexed like `hosts`. In use only with DelayMode::total.
  std::vector<SocketAddress> delay_lines;
  bool is_loopback_only = true;

  const ProcessLocation& get_location(NodeId node) const { return nodes[to_underlying(node)]; }
  std::vector<NodeId> get_host_nodes(std::size_t host_index) const;
  /// The coordinator is always one.
  bool is_collector(std::size_t host_index) const;

  /// Returns the address to bind in order to receive at `address`. Between machines that is the wildcard address,
  /// because a host's own name may resolve to another address there than elsewhere.
  SocketAddress get_bind_address(const SocketAddress& address) const {
    return {is_loopback_only ? address.host : INADDR_ANY, address.port};
  }
};

/// Throws InputError if no host can take a role, or if a host's ports exceed 65535.
Placement place_on_hosts(const Plan& plan, std::vector<Host> hosts);

/// Gives each process a loopback address of its own with the port `reserved_port`. The caller keeps that port bound on
/// 127.0.0.1, so the kernel assigns it to no other run and to no wildcard socket, even while a node is down.
Placement place_on_one_machine(const Plan& plan, std::uint16_t reserved_port);

}  // namespace wabp
