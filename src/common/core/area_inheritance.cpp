#include "common/core/area_inheritance.hpp"

#include <algorithm>

namespace wabp {

AreaInheritance::Revision::Revision(const std::vector<MasterConfig>& masters) : zones(index_master_zones(masters)) {
  for (const MasterConfig& master : masters) {
    for (const NodeId substation : master.area.substations) {
      substation_areas[substation] = master.area.id;
    }
  }
  for (const auto& [id, zone] : zones) {
    if (zone.kind != ZoneKind::bus && !is_branch_kind(zone.kind)) {
      continue;
    }
    for (const std::vector<ZoneTerminal>* members : {&zone.breakers, &zone.terminals}) {
      for (const ZoneTerminal& member : *members) {
        terminal_zones[member.terminal].insert(id);
      }
    }
  }
}

bool AreaInheritance::Revision::is_tie_breaker(TerminalId breaker, AreaId own_area, AreaId area) const {
  const auto is_in_area = [&](const ZoneTerminal& end) {
    const auto match = substation_areas.find(end.substation);
    return match != substation_areas.end() && match->second == area;
  };
  const auto bounded = terminal_zones.find(breaker);
  return bounded != terminal_zones.end() && std::ranges::any_of(bounded->second, [&](ZoneId id) {
           const ZoneConfig& zone = zones.at(id);
           return is_branch_kind(zone.kind) &&
                  (zone.area != own_area || std::ranges::any_of(zone.terminals, is_in_area));
         });
}

std::set<AreaId> AreaInheritance::Revision::list_withholding_areas(const ZoneConfig& zone,
                                                                   const Revision& other) const {
  std::set<AreaId> areas;
  for (const ZoneTerminal& breaker : zone.breakers) {
    const auto own_area = substation_areas.find(breaker.substation);
    const auto other_area = other.substation_areas.find(breaker.substation);
    if (own_area != substation_areas.end() && other_area != other.substation_areas.end() &&
        own_area->second != zone.area && own_area->second != other_area->second &&
        !is_tie_breaker(breaker.terminal, own_area->second, zone.area)) {
      areas.insert(own_area->second);
    }
  }
  return areas;
}

AreaInheritance::AreaInheritance(const std::vector<MasterConfig>& running, const std::vector<MasterConfig>& planned)
    : running_(running), planned_(planned) {
  for (const auto& [substation, area] : running_.substation_areas) {
    if (const auto match = planned_.substation_areas.find(substation);
        match != planned_.substation_areas.end() && match->second != area) {
      left_areas_[substation] = area;
    }
  }
  add_new_substations();
}

std::optional<AreaId> AreaInheritance::find_left_area(NodeId substation) const {
  const auto match = left_areas_.find(substation);
  return match == left_areas_.end() ? std::nullopt : std::optional(match->second);
}

std::map<NodeId, std::set<NodeId>> AreaInheritance::list_added_neighbors() const {
  std::map<NodeId, std::set<NodeId>> neighbors;
  for (const auto& [id, zone] : planned_.zones) {
    if (is_branch_kind(zone.kind) && !running_.zones.contains(id)) {
      const SubstationSet ends = get_substations(zone.terminals);
      for (const NodeId end : ends) {
        neighbors[end].insert(ends.begin(), ends.end());
      }
    }
  }
  return neighbors;
}

void AreaInheritance::add_new_substations() {
  std::map<NodeId, std::set<NodeId>> neighbors = list_added_neighbors();
  std::set<NodeId> visited;
  for (const auto& [start, start_area] : planned_.substation_areas) {
    if (running_.substation_areas.contains(start) || !visited.insert(start).second) {
      continue;
    }
    std::vector<NodeId> added{start};
    std::set<std::optional<AreaId>> areas;
    for (std::size_t index = 0; index < added.size(); ++index) {
      for (const NodeId neighbor : neighbors[added[index]]) {
        if (running_.substation_areas.contains(neighbor)) {
          areas.insert(find_left_area(neighbor));
        } else if (visited.insert(neighbor).second) {
          added.push_back(neighbor);
        }
      }
    }
    if (const std::optional<AreaId> area = areas.size() == 1 ? *areas.begin() : std::nullopt) {
      for (const NodeId substation : added) {
        left_areas_[substation] = *area;
      }
    }
  }
}

std::set<AreaId> AreaInheritance::list_left_areas(const ZoneConfig& zone) const {
  std::set<AreaId> areas;
  for (const ZoneConfig* predecessor : list_running_predecessors(zone, running_.zones)) {
    areas.insert(predecessor->area);
    areas.merge(running_.list_withholding_areas(*predecessor, planned_));
  }
  if (const auto running = running_.zones.find(zone.id); running != running_.zones.end()) {
    areas.merge(running_.list_withholding_areas(running->second, planned_));
    areas.erase(zone.area);
    return areas;
  }
  // The breakers of a breaker-failure zone are those of its neighbors.
  for (const ZoneTerminal& member : zone.kind == ZoneKind::breaker_failure ? zone.terminals : zone.breakers) {
    if (const std::optional<AreaId> left_area = find_left_area(member.substation)) {
      areas.insert(*left_area);
    }
    if (!planned_.terminal_zones.contains(member.terminal)) {
      continue;
    }
    for (const ZoneId id : planned_.terminal_zones.at(member.terminal)) {
      if (const auto running = running_.zones.find(id);
          running != running_.zones.end() && running->second.area != planned_.zones.at(id).area) {
        areas.insert(running->second.area);
      }
    }
  }
  areas.erase(zone.area);
  return areas;
}

std::set<AreaId> AreaInheritance::list_entered_areas(const ZoneConfig& zone) const {
  return planned_.list_withholding_areas(zone, running_);
}

}  // namespace wabp
