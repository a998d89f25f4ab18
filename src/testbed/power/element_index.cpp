#include "testbed/power/element_index.hpp"

#include <algorithm>
#include <set>

namespace wabp {

std::vector<VertexIndex> find_named_elements(const GridModel& grid, std::string_view name) {
  std::vector<VertexIndex> elements;
  if (const auto branch = std::ranges::find(grid.branches, name, &Branch::name); branch != grid.branches.end()) {
    elements.push_back(get_branch_vertex(grid, branch - grid.branches.begin()));
  }
  if (const auto bus = std::ranges::find(grid.buses, name, &Bus::name); bus != grid.buses.end()) {
    elements.push_back(bus - grid.buses.begin());
  }
  return elements;
}

ElementIndex::ElementIndex(const Plan& plan, const Circuit& circuit, std::uint64_t seed)
    : plan_(plan), circuit_(circuit), seed_(seed), vertex_zones_(plan.bus_zones), has_source_(plan.grid.buses.size()) {
  for (const Source& source : plan.grid.sources) {
    has_source_[source.bus] = true;
  }
  for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
    vertex_zones_.push_back(get_branch_zone(plan, branch).id);
  }
}

VertexIndex ElementIndex::get_zone_element(ZoneId zone) const {
  return is_branch_kind(get_zone(zone).kind) ? get_branch_vertex(plan_.grid, to_underlying(zone))
                                             : to_underlying(zone) - plan_.grid.branches.size();
}

bool ElementIndex::is_of_kind(VertexIndex element, FaultElement kind) const {
  const ZoneConfig& zone = get_zone(vertex_zones_[element]);
  if (element != get_zone_element(zone.id)) {
    return kind == FaultElement::stub && is_branch_kind(zone.kind);
  }
  const bool is_line = zone.kind == ZoneKind::line;
  const BranchIndex branch = to_underlying(zone.id);
  switch (kind) {
    case FaultElement::stub:
      return false;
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

const std::vector<VertexIndex>& ElementIndex::get_elements(AreaId area, FaultElement kind) {
  const auto [entry, is_new] = elements_.try_emplace({area, kind});
  std::vector<VertexIndex>& elements = entry->second;
  if (!is_new) {
    return elements;
  }
  const auto is_in_area = [&](const ZoneTerminal& end) { return get_node(plan_, end.substation).area == area; };
  for (VertexIndex element = 0; element < vertex_zones_.size(); ++element) {
    if (std::ranges::any_of(get_zone(vertex_zones_[element]).terminals, is_in_area) && is_of_kind(element, kind)) {
      elements.push_back(element);
    }
  }
  const auto is_foreign = [&](VertexIndex element) { return get_zone(vertex_zones_[element]).area != area; };
  if (!std::ranges::all_of(elements, is_foreign)) {
    std::erase_if(elements, is_foreign);
  }
  std::shuffle(elements.begin(), elements.end(), Random(seed_, to_underlying(area)).get_engine());
  return elements;
}

std::vector<TerminalId> ElementIndex::find_breakers(VertexIndex element) const {
  std::vector<TerminalId> breakers = circuit_.find_present_region(element).breakers;
  std::erase_if(breakers, [this](TerminalId breaker) { return circuit_.is_switched_open(breaker); });
  return breakers;
}

StaticVector<ZoneId, 2> ElementIndex::get_breaker_zones(TerminalId breaker) const {
  StaticVector<ZoneId, 2> zones;
  for (const VertexIndex vertex : circuit_.get_connection(circuit_.get_breaker_index(breaker)).vertices) {
    if (vertex < vertex_zones_.size()) {
      zones.push_back(vertex_zones_[vertex]);
    }
  }
  return zones;
}

bool ElementIndex::has_breaker(ZoneId zone, TerminalId breaker) const {
  return std::ranges::count(get_breaker_zones(breaker), zone) > 0;
}

std::vector<TerminalId> ElementIndex::list_breakers(NodeId substation) const {
  std::vector<TerminalId> breakers = plan_.substation_terminals[to_underlying(substation)];
  std::erase_if(breakers, [this](TerminalId terminal) { return !circuit_.has_breaker(terminal); });
  return breakers;
}

std::vector<FaultPlacement> ElementIndex::find_named_placements(const FaultAction& action) const {
  const std::optional<TerminalId> stuck_breaker = find_breaker(plan_, action.stuck_breaker_name);
  std::vector<VertexIndex> elements;
  if (!action.element_name.empty()) {
    elements = find_named_elements(plan_.grid, action.element_name);
  } else {
    for (const ZoneId zone : get_breaker_zones(stuck_breaker.value())) {
      elements.push_back(get_zone_element(zone));
    }
  }
  const auto is_other_kind = [&](VertexIndex element) { return !is_of_kind(element, action.element); };
  if (!std::ranges::all_of(elements, is_other_kind)) {
    std::erase_if(elements, is_other_kind);
  }
  std::vector<FaultPlacement> placements;
  for (const VertexIndex element : elements) {
    const bool has_stuck_breaker = stuck_breaker && has_breaker(vertex_zones_[element], *stuck_breaker);
    for (const ZoneTerminal& breaker : get_zone(vertex_zones_[element]).breakers) {
      if (!has_stuck_breaker || breaker.terminal == stuck_breaker) {
        placements.push_back(make_placement(element, breaker.terminal));
      }
    }
  }
  return placements;
}

std::vector<FaultPlacement> ElementIndex::find_adjacent_buses(const FaultPlacement& base) const {
  std::vector<FaultPlacement> placements;
  for (const TerminalId breaker : list_breakers(get_terminal(plan_, base.terminal).substation)) {
    for (const ZoneId zone : get_breaker_zones(breaker)) {
      if (zone != base.zone && get_zone(zone).kind == ZoneKind::bus && has_breaker(base.zone, breaker)) {
        placements.push_back(make_placement(get_zone_element(zone), breaker));
      }
    }
  }
  const auto own = std::ranges::find(placements, base.terminal, &FaultPlacement::terminal);
  return own != placements.end() ? std::vector{*own} : placements;
}

std::vector<FaultPlacement> ElementIndex::find_related_placements(const FaultPlacement& base,
                                                                  const FaultAction& action) const {
  if (action.relation == FaultRelation::same) {
    return {base};
  }
  const ZoneKind base_kind = get_zone(base.zone).kind;
  const bool is_adjacent = action.relation == FaultRelation::adjacent;
  if (is_adjacent && action.element == FaultElement::bus) {
    return find_adjacent_buses(base);
  }
  // The zone that adjacent elements border on.
  ZoneId common_zone = base.zone;
  for (const ZoneId zone : get_breaker_zones(base.terminal)) {
    common_zone = zone != base.zone && base_kind != ZoneKind::bus ? zone : common_zone;
  }
  std::vector<BranchIndex> parallel_lines;
  if (base_kind == ZoneKind::line) {
    parallel_lines = find_parallel_lines(plan_, to_underlying(base.zone));
  }
  std::vector<FaultPlacement> placements;
  for (const TerminalId breaker : list_breakers(get_terminal(plan_, base.terminal).substation)) {
    for (const ZoneId zone : get_breaker_zones(breaker)) {
      if (zone == base.zone || !is_branch_kind(get_zone(zone).kind)) {
        continue;
      }
      const VertexIndex element = get_zone_element(zone);
      const bool is_parallel = std::ranges::count(parallel_lines, to_underlying(zone)) > 0;
      if (is_adjacent ? has_breaker(common_zone, breaker) && !is_parallel && is_of_kind(element, action.element)
                      : is_parallel) {
        placements.push_back(make_placement(element, breaker));
      }
    }
  }
  return placements;
}

bool ElementIndex::has_network_infeed(const FaultPlacement& placement, const TerminalPredicate& is_usable) const {
  const Region region = circuit_.find_present_region(placement.element);
  return !is_feeder(get_terminal(plan_, placement.terminal)) &&
         std::ranges::binary_search(region.breakers, placement.terminal) &&
         find_infeed_path(region, placement.terminal, is_usable);
}

std::optional<std::vector<ZoneId>> ElementIndex::find_infeed_path(const Region& region, TerminalId breaker,
                                                                  const TerminalPredicate& is_usable) const {
  struct Step {
    /// A vertex, and the connection through which the search leaves it.
    VertexIndex vertex = 0;
    ConnectionIndex exit = 0;
    std::size_t parent_index = 0;
  };
  std::set<VertexIndex> visited(region.vertices.begin(), region.vertices.end());
  const ConnectionIndex first_exit = circuit_.get_breaker_index(breaker);
  const auto [first_side, second_side] = circuit_.get_connection(first_exit).vertices;
  std::vector<Step> steps{{visited.contains(first_side) ? first_side : second_side, first_exit}};
  for (std::size_t index = 0; index < steps.size(); ++index) {
    const Step step = steps[index];
    if (circuit_.is_switched_open(step.exit)) {
      continue;
    }
    const VertexIndex vertex = circuit_.get_connection(step.exit).get_other_vertex(step.vertex);
    const bool is_feeder_vertex = vertex >= vertex_zones_.size();
    if (is_feeder_vertex && has_source_[step.vertex]) {
      std::vector<ZoneId> path;
      for (; index != 0; index = steps[index].parent_index) {
        path.push_back(vertex_zones_[steps[index].vertex]);
      }
      return path;
    }
    if (is_feeder_vertex || !visited.insert(vertex).second) {
      continue;
    }
    for (const ConnectionIndex exit : circuit_.get_connections(vertex)) {
      if (const std::optional<TerminalId> next = circuit_.get_connection(exit).breaker; !next || is_usable(*next)) {
        steps.push_back({vertex, exit, index});
      }
    }
  }
  return std::nullopt;
}

std::optional<std::vector<ZoneId>> ElementIndex::find_supply_path(VertexIndex element,
                                                                  const TerminalPredicate& is_usable) const {
  const Region region = circuit_.find_present_region(element);
  for (const TerminalId breaker : region.breakers) {
    if (!is_usable(breaker)) {
      continue;
    }
    if (auto path = find_infeed_path(region, breaker, is_usable)) {
      return path;
    }
  }
  return std::nullopt;
}

}  // namespace wabp
