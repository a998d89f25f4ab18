#include "testbed/power/element_index.hpp"

#include <algorithm>
#include <set>

namespace wabp {

std::optional<TerminalId> find_breaker(const Plan& plan, std::string_view name) {
  const auto terminal =
      std::ranges::find_if(plan.terminals, [&](const PlanTerminal& other) { return other.config.name == name; });
  return terminal == plan.terminals.end() ? std::nullopt : std::optional(terminal->config.id);
}

std::vector<ZoneId> find_named_elements(const Plan& plan, std::string_view name) {
  std::vector<ZoneId> zones;
  for (const ZoneConfig& zone : plan.zones) {
    if (zone.kind != ZoneKind::breaker_failure && zone.name == name) {
      zones.push_back(zone.id);
    }
  }
  return zones;
}

ElementIndex::ElementIndex(const Plan& plan, std::uint64_t seed)
    : plan_(plan), seed_(seed), has_source_(plan.grid.buses.size()) {
  for (const Source& source : plan.grid.sources) {
    has_source_[source.bus] = true;
  }
}

bool ElementIndex::is_of_kind(const ZoneConfig& zone, FaultElement kind) const {
  const bool is_line = zone.kind == ZoneKind::line;
  const BranchIndex branch = to_underlying(zone.id);
  switch (kind) {
    case FaultElement::bus:
      return zone.kind == ZoneKind::bus;
    case FaultElement::transformer:
      return zone.kind == ZoneKind::transformer;
    case FaultElement::tie_line:
      return is_line && is_tie_line(plan_, branch);
    case FaultElement::parallel_line:
      return is_line && !find_parallel_lines(plan_, branch).empty();
    case FaultElement::radial_line:
      return is_line && is_radial_line(plan_, branch);
    case FaultElement::line:
      break;
  }
  return is_line;
}

const std::vector<ZoneId>& ElementIndex::get_elements(AreaId area, FaultElement kind) {
  const auto [entry, is_new] = elements_.try_emplace({area, kind});
  std::vector<ZoneId>& elements = entry->second;
  if (!is_new) {
    return elements;
  }
  const auto is_in_area = [&](const ZoneTerminal& end) { return get_node(plan_, end.substation).area == area; };
  for (const ZoneConfig& zone : plan_.zones) {
    if (std::ranges::any_of(zone.terminals, is_in_area) && is_of_kind(zone, kind)) {
      elements.push_back(zone.id);
    }
  }
  const auto is_foreign = [&](ZoneId zone) { return get_zone(zone).area != area; };
  if (!std::ranges::all_of(elements, is_foreign)) {
    std::erase_if(elements, is_foreign);
  }
  std::shuffle(elements.begin(), elements.end(), Random(seed_, to_underlying(area)).get_engine());
  return elements;
}

StaticVector<ZoneId, 2> ElementIndex::get_terminal_zones(TerminalId terminal) const {
  const PlanTerminal& end = get_terminal(plan_, terminal);
  StaticVector<ZoneId, 2> zones{get_bus_zone(plan_, to_underlying(end.config.bus)).id};
  if (end.branch) {
    zones.push_back(get_branch_zone(plan_, *end.branch).id);
  }
  return zones;
}

bool ElementIndex::has_terminal(ZoneId zone, TerminalId terminal) const {
  return std::ranges::count(get_terminal_zones(terminal), zone) > 0;
}

std::optional<ZoneId> ElementIndex::find_opposite_zone(const FaultPlacement& placement) const {
  for (const ZoneId zone : get_terminal_zones(placement.terminal)) {
    if (zone != placement.zone) {
      return zone;
    }
  }
  return std::nullopt;
}

bool ElementIndex::has_network_infeed(const FaultPlacement& placement, const TerminalPredicate& is_usable) const {
  return find_opposite_zone(placement) && find_infeed_path(placement, is_usable);
}

std::vector<FaultPlacement> ElementIndex::find_named_placements(const FaultAction& action) const {
  const std::optional<TerminalId> stuck_breaker = find_breaker(plan_, action.stuck_breaker_name);
  std::vector<ZoneId> zones = find_named_elements(plan_, action.element_name);
  if (action.element_name.empty() && stuck_breaker) {
    std::ranges::copy(get_terminal_zones(*stuck_breaker), std::back_inserter(zones));
  }
  const auto is_other_kind = [&](ZoneId zone) { return !is_of_kind(get_zone(zone), action.element); };
  if (!std::ranges::all_of(zones, is_other_kind)) {
    std::erase_if(zones, is_other_kind);
  }
  std::vector<FaultPlacement> placements;
  for (const ZoneId zone : zones) {
    const bool has_stuck_breaker = stuck_breaker && has_terminal(zone, *stuck_breaker);
    for (const ZoneTerminal& end : get_zone(zone).terminals) {
      if (!has_stuck_breaker || end.terminal == stuck_breaker) {
        placements.push_back({zone, end.terminal});
      }
    }
  }
  return placements;
}

std::vector<FaultPlacement> ElementIndex::find_related_placements(const FaultPlacement& base,
                                                                  const FaultAction& action) const {
  if (action.relation == FaultRelation::same) {
    return {base};
  }
  const PlanTerminal& base_terminal = get_terminal(plan_, base.terminal);
  const ZoneId bus_zone = get_bus_zone(plan_, to_underlying(base_terminal.config.bus)).id;
  const bool is_adjacent = action.relation == FaultRelation::adjacent;
  if (is_adjacent && action.element == FaultElement::bus && base.zone != bus_zone) {
    return {{bus_zone, base.terminal}};
  }
  std::vector<BranchIndex> parallel_lines;
  if (get_zone(base.zone).kind == ZoneKind::line) {
    parallel_lines = find_parallel_lines(plan_, to_underlying(base.zone));
  }
  std::vector<FaultPlacement> placements;
  for (const TerminalId terminal_id : plan_.substation_terminals[to_underlying(base_terminal.substation)]) {
    const PlanTerminal& terminal = get_terminal(plan_, terminal_id);
    if (!terminal.branch) {
      continue;
    }
    const ZoneConfig& zone = get_branch_zone(plan_, *terminal.branch);
    const bool is_parallel = std::ranges::count(parallel_lines, *terminal.branch) > 0;
    const bool shares_bus = zone.id != base.zone && terminal.config.bus == base_terminal.config.bus;
    if (is_adjacent ? shares_bus && !is_parallel && is_of_kind(zone, action.element) : is_parallel) {
      placements.push_back({zone.id, terminal_id});
    }
  }
  return placements;
}

std::optional<std::vector<ZoneId>> ElementIndex::find_infeed_path(const FaultPlacement& placement,
                                                                  const TerminalPredicate& is_usable) const {
  struct Step {
    /// A zone, and the terminal through which the search leaves it.
    FaultPlacement exit;
    std::size_t parent_index = 0;
  };
  std::vector<Step> steps{{placement}};
  std::set<ZoneId> visited_zones{placement.zone};
  for (std::size_t index = 0; index < steps.size(); ++index) {
    const FaultPlacement exit = steps[index].exit;
    const std::optional<ZoneId> zone = find_opposite_zone(exit);
    if (!zone && has_source_[to_underlying(get_terminal(plan_, exit.terminal).config.bus)]) {
      std::vector<ZoneId> path;
      for (; index != 0; index = steps[index].parent_index) {
        path.push_back(steps[index].exit.zone);
      }
      return path;
    }
    if (!zone || !visited_zones.insert(*zone).second) {
      continue;
    }
    for (const ZoneTerminal& end : get_zone(*zone).terminals) {
      if (is_usable(end.terminal)) {
        steps.push_back({{*zone, end.terminal}, index});
      }
    }
  }
  return std::nullopt;
}

std::optional<std::vector<ZoneId>> ElementIndex::find_supply_path(ZoneId zone,
                                                                  const TerminalPredicate& is_usable) const {
  for (const ZoneTerminal& end : get_zone(zone).terminals) {
    if (!is_usable(end.terminal)) {
      continue;
    }
    if (auto path = find_infeed_path({zone, end.terminal}, is_usable)) {
      return path;
    }
  }
  return std::nullopt;
}

}  // namespace wabp
