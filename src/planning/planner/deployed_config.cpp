#include "planning/planner/deployed_config.hpp"

#include <algorithm>

#include "planning/planner/terminal_builder.hpp"
#include "platform/config/toml_traits.hpp"

namespace wabp {
namespace {

/// Replaces every id that `value` contains.
template <class T>
void replace_ids(const PermanentIds& ids, T& value) {
  if constexpr (requires { ids.get_id(value); }) {
    value = ids.get_id(value);
  } else if constexpr (TomlOptional<T>) {
    if (value) {
      replace_ids(ids, *value);
    }
  } else if constexpr (TomlArray<T>) {
    for (auto& item : value) {
      replace_ids(ids, item);
    }
  } else if constexpr (TomlStruct<T>) {
    for_each_toml_member(value, [&](const std::string& /*key*/, auto& member) { replace_ids(ids, member); });
  }
}

/// Makes the node files independent of the order of rows, and of which end of a line is `from`.
void sort_zone_ends(ZoneConfig& zone) {
  if (zone.ends) {
    for (ZoneEnd& end : *zone.ends) {
      std::ranges::sort(end.terminals);
      std::ranges::sort(end.breakers);
    }
    if (zone.kind == ZoneKind::line) {
      std::ranges::sort(*zone.ends, {}, &ZoneEnd::terminals);
    }
  }
  if (zone.far_breakers) {
    for (FarBreakers& far : *zone.far_breakers) {
      std::ranges::sort(far.breakers);
    }
  }
}

void sort_zones(std::vector<ZoneConfig>& zones) {
  std::ranges::sort(zones, {}, &ZoneConfig::id);
  for (ZoneConfig& zone : zones) {
    std::ranges::sort(zone.terminals, {}, &ZoneTerminal::terminal);
    std::ranges::sort(zone.breakers, {}, &ZoneTerminal::terminal);
    sort_zone_ends(zone);
    if (zone.busbar_breakers) {
      std::ranges::sort(*zone.busbar_breakers);
    }
    if (zone.dead_station) {
      std::ranges::sort(zone.dead_station->far_terminals, {}, &FarTerminal::terminal);
    }
    if (zone.breaker_predecessors) {
      std::ranges::stable_sort(*zone.breaker_predecessors, {}, &BreakerPredecessor::breaker);
    }
    if (zone.terminal_names) {
      std::ranges::sort(*zone.terminal_names, {}, &TerminalName::terminal);
    }
  }
}

void erase_unused_names(ZoneConfig& zone) {
  if (!zone.terminal_names) {
    return;
  }
  std::erase_if(*zone.terminal_names, [&](const TerminalName& name) {
    return std::ranges::count(zone.terminals, name.terminal, &ZoneTerminal::terminal) == 0 &&
           std::ranges::count(zone.breakers, name.terminal, &ZoneTerminal::terminal) == 0;
  });
  if (zone.terminal_names->empty()) {
    zone.terminal_names.reset();
  }
}

std::span<const ZoneMove> get_zone_moves(const Plan& plan) {
  return plan.registry.zone_moves ? std::span(*plan.registry.zone_moves) : std::span<const ZoneMove>();
}

/// `zone` has permanent ids.
void add_predecessors(const IdRegistry& registry, ZoneConfig& zone) {
  if (const auto& lineages = registry.zone_lineages) {
    if (const auto lineage = std::ranges::lower_bound(*lineages, zone.id, {}, &ZoneLineage::zone);
        lineage != lineages->end() && lineage->zone == zone.id) {
      zone.generation = lineage->generation > 0 ? std::optional(lineage->generation) : std::nullopt;
      zone.predecessors = lineage->predecessors.empty() ? std::nullopt : std::optional(lineage->predecessors);
    }
  }
  if (const auto& entries = registry.point_ids) {
    if (const auto entry = std::ranges::lower_bound(*entries, zone.id, {}, &ZonePointId::zone);
        entry != entries->end() && entry->zone == zone.id) {
      zone.point_id = entry->point_id;
    }
  }
  if (const auto& entries = registry.breaker_predecessors) {
    for (const ZoneTerminal& breaker : zone.breakers) {
      for (auto entry = std::ranges::lower_bound(*entries, breaker.terminal, {}, &BreakerPredecessor::breaker);
           entry != entries->end() && entry->breaker == breaker.terminal; ++entry) {
        get_or_create(zone.breaker_predecessors).push_back(*entry);
      }
    }
  }
}

void erase_unused_predecessors(ZoneConfig& zone) {
  if (!zone.breaker_predecessors) {
    return;
  }
  std::erase_if(*zone.breaker_predecessors, [&](const BreakerPredecessor& entry) {
    return std::ranges::count(zone.breakers, entry.breaker, &ZoneTerminal::terminal) == 0;
  });
  if (zone.breaker_predecessors->empty()) {
    zone.breaker_predecessors.reset();
  }
}

/// Replaces the ids of a node's `config`, and adds what the registry says about its zones.
template <class Config>
void apply_registry(const Plan& plan, Config& config) {
  for (ZoneConfig& zone : config.zones) {
    zone.plant_tag = plan.permanent_ids.plant_tags[to_underlying(zone.id)];
  }
  replace_ids(plan.permanent_ids, config);
  for (ZoneConfig& zone : config.zones) {
    add_predecessors(plan.registry, zone);
    std::vector<FormerArea> former_areas;
    for (const ZoneMove& move : get_zone_moves(plan)) {
      if (std::ranges::count(move.zones, zone.id) > 0) {
        former_areas.push_back({move.from_area, move.revision, move.was_in_initial_shadow_mode});
        zone.ownership_id = move.ownership_id;
      }
    }
    if (!former_areas.empty()) {
      zone.former_areas = std::move(former_areas);
    }
    if (const auto& ids = plan.registry.zones_with_gained_breakers; ids && std::ranges::count(*ids, zone.id) > 0) {
      zone.has_gained_breaker = true;
    }
  }
}

}  // namespace

MasterConfig apply_permanent_ids(const Plan& plan, MasterConfig config) {
  apply_registry(plan, config);
  for (const ZoneMove& move : get_zone_moves(plan)) {
    if (!move.ownership_id && (move.from_area == config.area.id || move.to_area == config.area.id)) {
      config.area.revision = move.revision;
    }
  }
  std::ranges::sort(config.area.tie_substations);
  sort_zones(config.zones);
  return config;
}

SubstationConfig apply_permanent_ids(const Plan& plan, SubstationConfig config) {
  apply_registry(plan, config);
  return normalize_config(std::move(config));
}

SubstationConfig normalize_config(SubstationConfig config) {
  for (ZoneConfig& zone : config.zones) {
    if (zone.kind == ZoneKind::breaker_failure && !zone.terminals.empty() &&
        zone.terminals[0].substation != config.id) {
      std::erase_if(zone.breakers,
                    [&](const ZoneTerminal& breaker) { return breaker.substation == zone.terminals[0].substation; });
      zone.busbar_breakers.reset();
      erase_unused_names(zone);
      erase_unused_predecessors(zone);
    }
  }
  std::ranges::sort(std::span(config.areas).subspan(config.areas.empty() ? 0 : 1), {}, &AreaConfig::id);
  for (AreaConfig& area : config.areas) {
    std::ranges::sort(area.tie_substations);
  }
  std::ranges::sort(config.buses, {}, &BusConfig::id);
  std::ranges::sort(config.terminals, {}, &TerminalConfig::id);
  for (TerminalConfig& terminal : config.terminals) {
    std::ranges::sort(terminal.remote_substations);
  }
  sort_zones(config.zones);
  return config;
}

KeyRing apply_permanent_ids(const Plan& plan, KeyRing keys) {
  for (PeerKey& key : keys) {
    key.peer = plan.permanent_ids.get_id(key.peer);
  }
  std::ranges::sort(keys, {}, &PeerKey::peer);
  return keys;
}

const PeerKey* find_peer_key(const Plan& plan, const KeyRing& keys, NodeId peer) {
  const auto key = std::ranges::find(keys, plan.permanent_ids.get_id(peer), &PeerKey::peer);
  return key == keys.end() ? nullptr : &*key;
}

}  // namespace wabp
