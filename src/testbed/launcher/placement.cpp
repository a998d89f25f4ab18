#include "testbed/launcher/placement.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <functional>
#include <map>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

constexpr std::uint32_t kFirstLoopbackHost = 0x7F010001;  // 127.1.0.1

using HostIndices = std::vector<std::size_t>;
using AddressAllocator = std::function<SocketAddress(std::size_t host_index)>;

std::map<HostRole, HostIndices> assign_roles(const std::vector<Host>& hosts, std::size_t master_count) {
  std::map<HostRole, HostIndices> roles;
  HostIndices unassigned;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    for (const HostRole role : hosts[index].roles) {
      roles[role].push_back(index);
    }
    if (hosts[index].roles.empty()) {
      unassigned.push_back(index);
    }
  }
  const std::size_t default_master_count = roles.contains(HostRole::master) ? 0 : master_count;
  for (std::size_t rank = 0; rank < unassigned.size(); ++rank) {
    roles[rank < default_master_count ? HostRole::master : HostRole::substation].push_back(unassigned[rank]);
  }
  if (!roles.contains(HostRole::master)) {
    throw InputError("no host can run a master; expected one with the role \"master\" or with no role");
  }
  roles.try_emplace(HostRole::coordinator, HostIndices{0});
  roles.try_emplace(HostRole::distributor, roles.at(HostRole::coordinator));
  roles.try_emplace(HostRole::collector, roles.at(HostRole::coordinator));
  roles.try_emplace(HostRole::substation, roles.at(HostRole::master));
  return roles;
}

/// Returns the nodes of each role in the order of their areas, so that a host exchanges datagrams with few others.
std::map<HostRole, std::vector<NodeId>> group_nodes(const Plan& plan, bool has_witness_hosts) {
  std::map<HostRole, std::vector<NodeId>> groups;
  for (const AreaConfig& area : plan.areas) {
    std::ranges::copy(area.masters, std::back_inserter(groups[HostRole::master]));
    for (const NodeId substation : area.substations) {
      const bool is_separate = has_witness_hosts && std::ranges::count(area.witnesses, substation) > 0;
      groups[is_separate ? HostRole::witness : HostRole::substation].push_back(substation);
    }
  }
  return groups;
}

Placement place_processes(const Plan& plan, std::vector<Host> hosts, const AddressAllocator& allocate_address) {
  const std::map<HostRole, HostIndices> roles = assign_roles(hosts, 2 * plan.areas.size());
  const auto select_host = [&](HostRole role, std::size_t rank, std::size_t count) {
    const HostIndices& candidates = roles.at(role);
    // An area's masters, and its witnesses, take different hosts. Other processes fill the hosts in contiguous ranges.
    const bool is_round_robin = role == HostRole::master || role == HostRole::witness || count <= candidates.size();
    return candidates[is_round_robin ? rank % candidates.size() : rank * candidates.size() / count];
  };
  const auto place_process = [&](HostRole role, std::size_t rank, std::size_t count) {
    const std::size_t host_index = select_host(role, rank, count);
    return ProcessLocation{host_index, allocate_address(host_index)};
  };

  Placement placement{.grid_service = place_process(HostRole::coordinator, 0, 1)};
  for (std::size_t area = 0; area < plan.areas.size(); ++area) {
    placement.distributors.push_back(place_process(HostRole::distributor, area, plan.areas.size()));
    placement.collector_indices.push_back(select_host(HostRole::collector, area, plan.areas.size()));
  }
  placement.nodes.resize(plan.nodes.size());
  for (const auto& [role, nodes] : group_nodes(plan, roles.contains(HostRole::witness))) {
    for (std::size_t rank = 0; rank < nodes.size(); ++rank) {
      placement.nodes[to_underlying(nodes[rank])] = place_process(role, rank, nodes.size());
    }
  }
  for (std::size_t host_index = 0; host_index < hosts.size(); ++host_index) {
    placement.heartbeat_addresses.push_back(allocate_address(host_index));
    placement.delay_lines.push_back(allocate_address(host_index));
  }
  placement.is_loopback_only = std::ranges::all_of(
      hosts, [](const Host& host) { return host.address.host >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET; });
  placement.hosts = std::move(hosts);
  return placement;
}

}  // namespace

std::vector<NodeId> Placement::get_host_nodes(std::size_t host_index) const {
  std::vector<NodeId> host_nodes;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index].host_index == host_index) {
      host_nodes.push_back(static_cast<NodeId>(index));
    }
  }
  return host_nodes;
}

bool Placement::is_collector(std::size_t host_index) const {
  return host_index == grid_service.host_index || std::ranges::count(collector_indices, host_index) > 0;
}

Placement place_on_hosts(const Plan& plan, std::vector<Host> hosts) {
  return place_processes(plan, hosts, [&](std::size_t host_index) {
    Host& host = hosts[host_index];
    if (++host.address.port == 0) {
      throw InputError(fmt::format("the ports of host \"{}\" exceed 65535; expected a lower base port", host.name));
    }
    return host.address;
  });
}

Placement place_on_one_machine(const Plan& plan, std::uint16_t reserved_port) {
  std::uint32_t next_host = kFirstLoopbackHost;
  return place_processes(plan, {Host{.name = "local"}}, [&](std::size_t) {
    return SocketAddress{next_host++, reserved_port};
  });
}

}  // namespace wabp
