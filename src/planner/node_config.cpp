#include "planner/node_config.hpp"

#include <sodium.h>
#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "grid/sort_unique.hpp"

namespace wabp {
namespace {

using KeySecret = std::array<unsigned char, crypto_kdf_KEYBYTES>;

/// Returns the node's own area, then each other area that owns one of its branches.
std::vector<AreaId> get_node_areas(const Plan& plan, const PlanNode& node) {
  std::vector<AreaId> areas{node.area};
  if (node.is_master) {
    return areas;
  }
  for (const TerminalId terminal : plan.substation_terminals[node.substation]) {
    const AreaId area = get_breaker_failure_zone(plan, terminal).area;
    if (std::ranges::count(areas, area) == 0) {
      areas.push_back(area);
    }
  }
  return areas;
}

std::vector<ZoneId> get_substation_zones(const Plan& plan, SubstationIndex substation) {
  std::vector<ZoneId> zones;
  for (const TerminalId id : plan.substation_terminals[substation]) {
    const PlanTerminal& terminal = get_terminal(plan, id);
    zones.push_back(get_bus_zone(plan, to_underlying(terminal.config.bus)).id);
    zones.push_back(get_breaker_failure_zone(plan, id).id);
    if (terminal.branch) {
      const ZoneConfig& branch_zone = get_branch_zone(plan, *terminal.branch);
      zones.push_back(branch_zone.id);
      for (const ZoneTerminal& end : branch_zone.terminals) {
        zones.push_back(get_breaker_failure_zone(plan, end.terminal).id);
      }
    }
  }
  sort_unique(zones);
  return zones;
}

Key derive_pair_key(const KeySecret& secret, NodeId first, NodeId second) {
  const std::uint64_t pair_id =
      std::uint64_t{to_underlying(std::min(first, second))} << 32U | to_underlying(std::max(first, second));
  Key key{};
  crypto_kdf_derive_from_key(key.data(), key.size(), pair_id, "wabppair", secret.data());
  return key;
}

}  // namespace

MasterConfig make_master_config(const Plan& plan, NodeId master) {
  const PlanNode& node = get_node(plan, master);
  MasterConfig config{.id = master, .name = node.name, .area = get_area(plan, node.area)};
  std::ranges::copy_if(plan.zones, std::back_inserter(config.zones),
                       [&](const ZoneConfig& zone) { return zone.area == node.area; });
  return config;
}

SubstationConfig make_substation_config(const Plan& plan, NodeId substation) {
  const PlanNode& node = get_node(plan, substation);
  SubstationConfig config{.id = substation, .name = node.name, .frequency_hz = plan.grid.frequency_hz};
  for (const AreaId area : get_node_areas(plan, node)) {
    config.areas.push_back(get_area(plan, area));
  }
  for (const BusId id : plan.substation_buses[node.substation]) {
    const Bus& bus = plan.grid.buses[to_underlying(id)];
    config.buses.push_back({id, bus.name, bus.base_kv});
  }
  for (const TerminalId terminal : plan.substation_terminals[node.substation]) {
    config.terminals.push_back(get_terminal(plan, terminal).config);
  }
  for (const ZoneId zone : get_substation_zones(plan, node.substation)) {
    config.zones.push_back(plan.zones[to_underlying(zone)]);
  }
  return config;
}

std::vector<NodeId> get_peers(const Plan& plan, NodeId node) {
  std::vector<NodeId> peers;
  const auto add_peers = [&](const auto& nodes) { peers.insert(peers.end(), nodes.begin(), nodes.end()); };
  const PlanNode& plan_node = get_node(plan, node);
  for (const AreaId area : get_node_areas(plan, plan_node)) {
    add_peers(get_area(plan, area).masters);
    add_peers(get_served_substations(get_area(plan, area)));
  }
  sort_unique(peers);
  std::erase(peers, node);
  return peers;
}

std::vector<KeyRing> make_key_rings(const Plan& plan, std::optional<std::uint64_t> seed) {
  if (sodium_init() < 0) {
    throw std::runtime_error("libsodium failed to initialize");
  }
  KeySecret secret{};
  if (seed) {
    std::memcpy(secret.data(), &*seed, sizeof *seed);
  } else {
    crypto_kdf_keygen(secret.data());
  }
  std::vector<KeyRing> key_rings(plan.nodes.size());
  for (const PlanNode& node : plan.nodes) {
    for (const NodeId peer : get_peers(plan, node.id)) {
      key_rings[to_underlying(node.id)].push_back({peer, derive_pair_key(secret, node.id, peer)});
    }
  }
  sodium_memzero(secret.data(), secret.size());
  return key_rings;
}

}  // namespace wabp
