#include "operations/monitor/order_targets.hpp"

#include <fmt/format.h>

#include "common/core/errors.hpp"
#include "operations/history/name_or_id.hpp"
#include "operations/monitor/substation_files.hpp"
#include "protocol/orders/order_table.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {
namespace {

using Catalogs = std::set<const AreaCatalog*>;

struct TargetMatch {
  /// The unambiguous text that selects the target.
  std::string selector;
  const ZoneConfig* named_zone = nullptr;
  const TerminalName* listed_name = nullptr;
};

/// By the target's id.
using Matches = std::map<std::uint32_t, TargetMatch>;

const TerminalName* find_listed_name(const ZoneConfig& zone, TerminalId terminal) {
  if (!zone.terminal_names) {
    return nullptr;
  }
  const auto name = std::ranges::find(*zone.terminal_names, terminal, &TerminalName::terminal);
  return name == zone.terminal_names->end() ? nullptr : &*name;
}

const ZoneConfig* find_catalog_zone(const Catalogs& catalogs, const auto& is_match) {
  for (const AreaCatalog* catalog : catalogs) {
    if (const auto zone = std::ranges::find_if(catalog->get_master().zones, is_match);
        zone != catalog->get_master().zones.end()) {
      return &*zone;
    }
  }
  return nullptr;
}

void add_breaker_matches(const AreaCatalog& catalog, const ZoneConfig& zone, const std::string& text,
                         Matches& matches) {
  for (const ZoneTerminal& breaker : zone.breakers) {
    const std::string prefix = catalog.get_node_name(breaker.substation) + "/";
    // The name that the grid's tables give a breaker needs no prefix.
    const std::string terminal_name = catalog.get_terminal_name(breaker.terminal);
    const TerminalName* listed_name = find_listed_name(zone, breaker.terminal);
    const bool is_listed_name = listed_name != nullptr && (terminal_name == text || terminal_name == prefix + text);
    if (!is_listed_name && !text.starts_with(prefix)) {
      continue;
    }
    const NameOrId selector(is_listed_name ? "" : text.substr(prefix.size()));
    const std::uint32_t id = to_underlying(breaker.terminal);
    // A breaker-failure zone is named after the one breaker that it does not trip.
    const bool is_named = zone.kind != ZoneKind::breaker_failure && selector.name == zone.name;
    if (is_listed_name || is_named || selector.id == id) {
      TargetMatch& match = matches[id];
      match.selector = fmt::format("{}id:{}", prefix, id);
      match.named_zone = is_named ? &zone : match.named_zone;
      match.listed_name = is_listed_name ? listed_name : match.listed_name;
    }
  }
}

Matches match_breakers(const Catalogs& catalogs, const TargetSelection& selection) {
  constexpr std::string_view kRemovedPrefix = "unknown/";
  Matches matches;
  const auto add_matches = [&](const std::string& text) {
    for (const AreaCatalog* catalog : catalogs) {
      for (const ZoneConfig& zone : catalog->get_master().zones) {
        add_breaker_matches(*catalog, zone, text, matches);
      }
    }
  };
  add_matches(selection.breaker);
  if (matches.empty()) {
    std::ranges::for_each(find_terminal_selectors(selection.deployment_directory, selection.breaker), add_matches);
    for (auto& [id, match] : matches) {
      match.named_zone = find_catalog_zone(catalogs, [terminal = TerminalId{id}](const ZoneConfig& zone) {
        return zone.kind == ZoneKind::breaker_failure && zone.terminals.front().terminal == terminal;
      });
    }
  }
  if (matches.empty() && selection.allows_removed_target && selection.breaker.starts_with(kRemovedPrefix)) {
    if (const NameOrId selector(selection.breaker.substr(kRemovedPrefix.size())); selector.id) {
      matches[*selector.id] = {};
    }
  }
  return matches;
}

Matches match_zone_targets(const Catalogs& catalogs, const TargetSelection& selection) {
  const NameOrId selector(selection.zone);
  Matches matches;
  for (const ZoneId id : match_zones(selection.zone, catalogs)) {
    TargetMatch& match = matches[to_underlying(id)] = {fmt::format("id:{}", to_underlying(id))};
    for (const AreaCatalog* catalog : catalogs) {
      if (const ZoneConfig* zone = catalog->find_zone(id); zone != nullptr && selector.name == zone->name) {
        match.named_zone = zone;
      }
    }
  }
  if (matches.empty() && selection.allows_removed_target && selector.id) {
    matches[*selector.id] = {};
  }
  return matches;
}

/// Sets the fields of `target`, which is a zone, that concern the other direction of a breaker's failure.
void add_opposite_zone(const Catalogs& catalogs, OrderTarget& target) {
  const ZoneConfig* zone =
      find_catalog_zone(catalogs, [&](const ZoneConfig& candidate) { return candidate.id == ZoneId{target.id}; });
  if (zone == nullptr || zone->kind != ZoneKind::breaker_failure) {
    return;
  }
  const ZoneTerminal& terminal = zone->terminals.front();
  for (const AreaCatalog* catalog : catalogs) {
    if (const ZoneConfig* opposite = find_opposite_zone(*zone, catalog->get_master().zones)) {
      target.opposite_zone = opposite->id;
      return;
    }
  }
  // Only a listed breaker has two directions, and those of one that bounds a bus are in the area of that bus.
  const auto is_bounded_bus = [&](const ZoneConfig& other) {
    return other.kind == ZoneKind::bus && std::ranges::count(other.breakers, terminal) > 0;
  };
  target.may_lack_opposite_zone =
      find_listed_name(*zone, terminal.terminal) != nullptr && find_catalog_zone(catalogs, is_bounded_bus) == nullptr;
}

/// Sets the generation, the areas and the location of `target`.
void locate_target(const Catalogs& catalogs, OrderTarget& target) {
  for (const AreaCatalog* catalog : catalogs) {
    target.generation = std::max(target.generation, get_target_generation({.scope = target.scope, .target = target.id},
                                                                          catalog->get_master().zones));
  }
  for (const AreaCatalog* catalog : catalogs) {
    const OperatorOrder order{.area = catalog->get_area().id,
                              .scope = target.scope,
                              .target = target.id,
                              .zone_generation = target.generation};
    if (concerns_substation(order, catalog->get_master().zones, std::nullopt)) {
      target.areas.insert(order.area);
      // Only the owner of a breaker's line knows its ends and its plant tag.
      if (!target.location || (target.location->branch_substations.empty() && !target.location->plant_tag)) {
        target.location = find_target_location(order, catalog->get_master().zones);
      }
    }
  }
}

}  // namespace

OrderTarget resolve_targets(const MasterClients& masters, const TargetSelection& selection) {
  OrderTarget target;
  Catalogs catalogs;
  for (const HistorySource& source : get_area_sources(masters, selection.area)) {
    catalogs.insert(source.catalog);
    target.areas.insert(source.catalog->get_area().id);
  }
  if (selection.zone.empty() && selection.breaker.empty()) {
    if (target.areas.size() > 1) {
      throw InputError(fmt::format("there are {} areas: select one with --area", target.areas.size()));
    }
    return target;
  }
  const OrderScope scope = selection.zone.empty() ? OrderScope::breaker : OrderScope::zone;
  const std::string& text = scope == OrderScope::zone ? selection.zone : selection.breaker;
  const Matches matches = (scope == OrderScope::zone ? match_zone_targets : match_breakers)(catalogs, selection);
  if (matches.size() > 1) {
    std::vector<std::string> selectors;
    for (const auto& [id, match] : matches) {
      selectors.push_back(match.selector +
                          (match.named_zone != nullptr ? fmt::format(R"( ("{}"))", match.named_zone->name) : ""));
    }
    throw InputError(
        fmt::format("--{} \"{}\" is ambiguous: use one of {}", get_name(scope), text, fmt::join(selectors, ", ")));
  }
  if (matches.empty()) {
    throw InputError(fmt::format("--{0} \"{1}\": no such {0}; expected {2}", get_name(scope), text,
                                 scope == OrderScope::zone
                                     ? "a zone's name or id"
                                     : "SUBSTATION/TERMINAL_ID, SUBSTATION/ZONE or SUBSTATION/TERMINAL_NAME"));
  }
  const auto& [id, match] = *matches.begin();
  target = {.scope = scope, .id = id, .named_zone = match.named_zone, .listed_name = match.listed_name};
  if (scope == OrderScope::zone) {
    add_opposite_zone(catalogs, target);
  }
  if (selection.selects_opposite_zone && target.opposite_zone) {
    const auto is_opposite = [&](const ZoneConfig& zone) { return zone.id == target.opposite_zone; };
    target = {.scope = scope,
              .id = to_underlying(*target.opposite_zone),
              .named_zone = target.named_zone != nullptr ? find_catalog_zone(catalogs, is_opposite) : nullptr};
  }
  locate_target(catalogs, target);
  return target;
}

}  // namespace wabp
