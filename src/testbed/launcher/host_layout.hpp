#pragma once

#include "testbed/launcher/placement.hpp"
#include "testbed/record/host_failures.hpp"

namespace wabp {

/// Returns an entry without sessions for each host. A master's host exchanges heartbeats with the hosts of all nodes
/// that it serves, and a distributor's with those of its substations.
std::vector<HostEntry> make_host_entries(const Plan& plan, const Placement& placement);

/// Returns the masters, the substations and the tie substations of `area`.
std::vector<NodeId> get_area_nodes(const AreaConfig& area);

/// Returns the index of the host that collects the record of `host_index`, which may be that host itself.
std::size_t find_collector_index(const Plan& plan, const Placement& placement, std::size_t host_index);

/// Returns the TCP address at which `host` collects records.
inline SocketAddress get_collector_address(const Host& host) {
  return {host.address.host, static_cast<std::uint16_t>(host.address.port + 1)};
}

}  // namespace wabp
