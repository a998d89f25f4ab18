#include "monitor/order_targets.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"

namespace wabp {
namespace {

/// Maps the id of each target that matches to the unambiguous text that selects it.
using Matches = std::map<std::uint32_t, std::string>;

Matches match_breakers(const AreaCatalog& catalog, const std::string& text) {
  Matches matches;
  for (const ZoneConfig& zone : catalog.get_master().zones) {
    for (const ZoneTerminal& breaker : zone.breakers) {
      const std::string name = catalog.get_terminal_name(breaker.terminal);
      if (text == name || text == catalog.get_node_name(breaker.substation) + "/" + zone.name) {
        matches[to_underlying(breaker.terminal)] = name;
      }
    }
  }
  return matches;
}

Matches match_zones(const AreaCatalog& catalog, const std::string& text) {
  Matches matches;
  for (const ZoneConfig& zone : catalog.get_master().zones) {
    const std::string id = std::to_string(to_underlying(zone.id));
    if (text == zone.name || text == id) {
      matches[to_underlying(zone.id)] = id;
    }
  }
  return matches;
}

std::map<AreaId, const AreaCatalog*> select_areas(const MasterClients& masters, std::optional<std::uint16_t> area) {
  std::map<AreaId, const AreaCatalog*> catalogs;
  for (const HistorySource& source : get_area_sources(masters, area)) {
    catalogs[source.catalog->get_area().id] = source.catalog;
  }
  return catalogs;
}

}  // namespace

std::vector<OperatorOrder> resolve_targets(const MasterClients& masters, const TargetSelection& selection) {
  const auto catalogs = select_areas(masters, selection.area);
  if (selection.zone.empty() && selection.breaker.empty()) {
    if (catalogs.size() > 1) {
      throw InputError(fmt::format("there are {} areas: select one with --area", catalogs.size()));
    }
    return {{.area = catalogs.begin()->first}};
  }
  const OrderScope scope = selection.zone.empty() ? OrderScope::breaker : OrderScope::zone;
  const std::string& text = scope == OrderScope::zone ? selection.zone : selection.breaker;
  std::vector<OperatorOrder> orders;
  std::set<std::string> names;
  for (const auto& [area, catalog] : catalogs) {
    for (const auto& [id, name] : (scope == OrderScope::zone ? match_zones : match_breakers)(*catalog, text)) {
      orders.push_back({.area = area, .scope = scope, .target = id});
      names.insert(name);
    }
  }
  if (names.size() > 1) {
    throw InputError(
        fmt::format("--{} \"{}\" is ambiguous: use one of {}", get_name(scope), text, fmt::join(names, ", ")));
  }
  if (names.empty()) {
    throw InputError(
        fmt::format("--{0} \"{1}\": no such {0}; expected {2}", get_name(scope), text,
                    scope == OrderScope::zone ? "a zone's name or id" : "SUBSTATION/TERMINAL_ID or SUBSTATION/ZONE"));
  }
  return orders;
}

}  // namespace wabp
