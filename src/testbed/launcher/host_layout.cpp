#include "testbed/launcher/host_layout.hpp"

#include <algorithm>

namespace wabp {

std::vector<NodeId> get_area_nodes(const AreaConfig& area) {
  std::vector<NodeId> nodes(area.masters.begin(), area.masters.end());
  std::ranges::copy(area.substations, std::back_inserter(nodes));
  std::ranges::copy(area.tie_substations, std::back_inserter(nodes));
  return nodes;
}

std::vector<HostEntry> make_host_entries(const Plan& plan, const Placement& placement) {
  std::vector<HostEntry> entries(placement.hosts.size());
  std::vector<std::set<std::uint32_t>> peer_sets(entries.size());
  const auto add_peers = [&](std::size_t host_index, const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      if (const std::size_t peer_index = placement.get_location(node).host_index; peer_index != host_index) {
        peer_sets[host_index].insert(peer_index);
        peer_sets[peer_index].insert(host_index);
      }
    }
  };
  for (const AreaConfig& area : plan.areas) {
    for (const NodeId master : area.masters) {
      add_peers(placement.get_location(master).host_index, get_area_nodes(area));
    }
    const std::size_t distributor_index = placement.distributors[to_underlying(area.id)].host_index;
    add_peers(distributor_index, area.substations);
    std::ranges::copy(area.substations, std::back_inserter(entries[distributor_index].fed_substations));
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    entries[index].name = placement.hosts[index].name;
    entries[index].nodes = placement.get_host_nodes(index);
    entries[index].peer_indices.assign(peer_sets[index].begin(), peer_sets[index].end());
  }
  return entries;
}

std::size_t find_collector_index(const Plan& plan, const Placement& placement, std::size_t host_index) {
  if (placement.is_collector(host_index)) {
    return host_index;
  }
  if (const std::vector<NodeId> nodes = placement.get_host_nodes(host_index); !nodes.empty()) {
    return placement.collector_indices[to_underlying(get_node(plan, nodes.front()).area)];
  }
  const auto distributor = std::ranges::find(placement.distributors, host_index, &ProcessLocation::host_index);
  return distributor == placement.distributors.end()
             ? placement.grid_service.host_index
             : placement.collector_indices[distributor - placement.distributors.begin()];
}

}  // namespace wabp
