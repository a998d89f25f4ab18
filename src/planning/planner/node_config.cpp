#include "planning/planner/node_config.hpp"

#include <sodium.h>
#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "planning/grid/sort_unique.hpp"

namespace wabp {
namespace {

using KeySecret = std::array<unsigned char, crypto_kdf_KEYBYTES>;

/// Returns the node's own area, then each other area that owns one of its branches, then those that own only the
/// failure of a remote breaker that one of its breakers backs up.
std::vector<AreaId> get_node_areas(const Plan& plan, const PlanNode& node) {
  std::vector<AreaId> areas{node.area};
  if (node.is_master) {
    return areas;
  }
  const auto add_area = [&](const ZoneConfig& zone) {
    if (std::ranges::count(areas, zone.area) == 0) {
      areas.push_back(zone.area);
    }
  };
  for (const TerminalId terminal : plan.substation_terminals[node.substation]) {
    add_area(get_breaker_failure_zone(plan, terminal));
  }
  for (const ZoneId zone : plan.substation_zones[node.substation]) {
    add_area(plan.zones[to_underlying(zone)]);
  }
  return areas;
}

/// Returns whether the files of `node` list `member`, a substation that `area` serves.
bool is_listed(const Plan& plan, const AreaConfig& area, NodeId node, NodeId member) {
  if (node == member || is_master(area, node) ||
      std::ranges::count(plan.late_substations[to_underlying(area.id)], member) == 0) {
    return true;
  }
  const auto spare_witness = std::ranges::find_if(
      area.substations, [&](NodeId candidate) { return std::ranges::count(area.witnesses, candidate) == 0; });
  return std::ranges::count(area.witnesses, node) > 0 ||
         (spare_witness != area.substations.end() && *spare_witness == node) ||
         std::ranges::any_of(plan.substation_zones[to_underlying(member)], [&](ZoneId zone) {
           // A zone's owner area gives its substations their keys for each other.
           return plan.zones[to_underlying(zone)].area == area.id &&
                  std::ranges::binary_search(plan.substation_zones[to_underlying(node)], zone);
         });
}

/// Returns `area` as `node` knows it. A late substation is among the tie substations, which have no vote.
AreaConfig make_area_config(const Plan& plan, AreaId id, NodeId node) {
  const AreaConfig& area = get_area(plan, id);
  AreaConfig config = area;
  for (const NodeId late : plan.late_substations[to_underlying(id)]) {
    if (std::erase(config.substations, late) > 0) {
      config.tie_substations.push_back(late);
    }
  }
  std::erase_if(config.tie_substations, [&](NodeId member) { return !is_listed(plan, area, node, member); });
  return config;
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
  MasterConfig config{.id = master, .name = node.name, .area = make_area_config(plan, node.area, master)};
  std::ranges::copy_if(plan.zones, std::back_inserter(config.zones),
                       [&](const ZoneConfig& zone) { return zone.area == node.area && can_trip(zone); });
  return config;
}

SubstationConfig make_substation_config(const Plan& plan, NodeId substation) {
  const PlanNode& node = get_node(plan, substation);
  SubstationConfig config{.id = substation, .name = node.name, .frequency_hz = plan.grid.frequency_hz};
  for (const AreaId area : get_node_areas(plan, node)) {
    config.areas.push_back(make_area_config(plan, area, substation));
  }
  for (const BusId id : plan.substation_buses[node.substation]) {
    const Bus& bus = plan.grid.buses[to_underlying(id)];
    config.buses.push_back({id, bus.name, bus.base_kv});
    config.buses.back().main_busbar = find_main_busbar(plan, to_underlying(id));
    if (is_junction(plan, to_underlying(id)) || config.buses.back().main_busbar) {
      config.buses.back().is_junction = true;
    }
  }
  for (const TerminalId terminal : plan.substation_terminals[node.substation]) {
    config.terminals.push_back(get_terminal(plan, terminal).config);
  }
  for (const ZoneId zone : plan.substation_zones[node.substation]) {
    config.zones.push_back(plan.zones[to_underlying(zone)]);
  }
  return config;
}

std::vector<NodeId> get_peers(const Plan& plan, NodeId node) {
  std::vector<NodeId> peers;
  for (const AreaId id : get_node_areas(plan, get_node(plan, node))) {
    const AreaConfig& area = get_area(plan, id);
    peers.insert(peers.end(), area.masters.begin(), area.masters.end());
    std::ranges::copy_if(get_served_substations(area), std::back_inserter(peers), [&](NodeId peer) {
      return is_listed(plan, area, node, peer) && is_listed(plan, area, peer, node);
    });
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
