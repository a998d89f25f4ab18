#include "protocol/orders/target_location.hpp"

#include <algorithm>

#include "common/core/succession.hpp"

namespace wabp {
namespace {

std::optional<TargetLocation> find_breaker_location(TerminalId breaker, const std::vector<ZoneConfig>& zones) {
  std::optional<TargetLocation> location;
  for (const ZoneConfig& zone : zones) {
    if (const auto match = std::ranges::find(zone.breakers, breaker, &ZoneTerminal::terminal);
        match != zone.breakers.end()) {
      location = {.substation = match->substation};
      // A listed breaker can lie between two branches, of which a node may know either one.
      if (zone.terminal_names && std::ranges::count(*zone.terminal_names, breaker, &TerminalName::terminal) > 0) {
        break;
      }
      if (is_branch_kind(zone.kind)) {
        location->branch_substations = get_substations(zone.terminals);
        break;
      }
    }
  }
  const auto failure_zone = std::ranges::find_if(zones, [&](const ZoneConfig& zone) {
    return zone.kind == ZoneKind::breaker_failure && !zone.terminals.empty() && zone.terminals[0].terminal == breaker;
  });
  if (location && failure_zone != zones.end()) {
    location->plant_tag = failure_zone->plant_tag.value_or(0);
  }
  return location;
}

}  // namespace

std::optional<TargetLocation> find_target_location(const OperatorOrder& order, const std::vector<ZoneConfig>& zones) {
  if (order.scope == OrderScope::breaker) {
    return find_breaker_location(TerminalId{order.target}, zones);
  }
  const auto zone = std::ranges::find(zones, ZoneId{order.target}, &ZoneConfig::id);
  if (order.scope != OrderScope::zone || zone == zones.end() || (zone->terminals.empty() && !zone->dead_station)) {
    return std::nullopt;
  }
  TargetLocation location{.zone_kind = to_underlying(zone->kind), .plant_tag = zone->plant_tag.value_or(0)};
  if (zone->dead_station) {
    location.substation = zone->dead_station->substation;
    return location;
  }
  if (is_branch_kind(zone->kind)) {
    location.branch_substations = get_substations(zone->terminals);
    return location;
  }
  location.substation = zone->terminals.front().substation;
  if (zone->kind == ZoneKind::breaker_failure) {
    location.branch_substations =
        find_breaker_location(zone->terminals.front().terminal, zones).value_or(TargetLocation{}).branch_substations;
  }
  return location;
}

std::uint32_t get_target_generation(const OperatorOrder& order, const std::vector<ZoneConfig>& zones) {
  std::uint32_t generation = 0;
  for (const ZoneConfig& zone : zones) {
    if (order.scope == OrderScope::breaker) {
      generation =
          std::max(generation, get_breaker_generation(zone.get_breaker_predecessors(), TerminalId{order.target}));
    } else if (order.scope == OrderScope::zone && zone.id == ZoneId{order.target}) {
      return zone.generation.value_or(0);
    }
  }
  return generation;
}

bool targets_other_plant(const OperatorOrder& order, const std::vector<ZoneConfig>& zones) {
  const std::optional<TargetLocation> actual = find_target_location(order, zones);
  if (!actual || sets_ownership(order.action)) {
    return false;
  }
  const bool has_tag = actual->plant_tag.value_or(0) != 0;
  if (!order.location) {
    return has_tag;  // The releases that signed no location cannot read the files of tagged plant.
  }
  const TargetLocation& expected = *order.location;
  if (has_tag && expected.plant_tag && expected.plant_tag != actual->plant_tag) {
    return true;
  }
  // One side may know none of the ends, and a configuration that is edited by hand may add a tap.
  const bool is_same_branch =
      std::ranges::includes(as_span(actual->branch_substations), as_span(expected.branch_substations)) ||
      std::ranges::includes(as_span(expected.branch_substations), as_span(actual->branch_substations));
  return actual->zone_kind != expected.zone_kind || actual->substation != expected.substation || !is_same_branch;
}

const ZoneConfig* find_opposite_zone(const ZoneConfig& zone, const std::vector<ZoneConfig>& zones) {
  if (zone.kind != ZoneKind::breaker_failure || zone.terminals.empty()) {
    return nullptr;
  }
  const auto is_reverse_name = [](std::string_view name, std::string_view forward_name) {
    return name.starts_with(forward_name) && name.substr(forward_name.size()) == kOppositeTerminalSuffix;
  };
  const auto opposite = std::ranges::find_if(zones, [&](const ZoneConfig& other) {
    return other.kind == zone.kind && !other.terminals.empty() &&
           other.terminals.front().substation == zone.terminals.front().substation &&
           (is_reverse_name(other.name, zone.name) || is_reverse_name(zone.name, other.name));
  });
  return opposite == zones.end() ? nullptr : &*opposite;
}

}  // namespace wabp
