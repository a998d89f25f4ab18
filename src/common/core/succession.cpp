#include "common/core/succession.hpp"

#include <algorithm>

namespace wabp {

ZonesById index_master_zones(const std::vector<MasterConfig>& masters) {
  ZonesById zones;
  for (const MasterConfig& master : masters) {
    for (const ZoneConfig& zone : master.zones) {
      zones[zone.id] = zone;
    }
  }
  return zones;
}

bool continues_zone(const ZoneConfig& zone, ZoneId id, std::uint32_t generation) {
  return zone.id == id || std::ranges::any_of(zone.get_predecessors(), [&](const ZonePredecessor& predecessor) {
           return predecessor.zone == id && generation <= predecessor.generation;
         });
}

bool continues_breaker(const ZoneConfig& zone, TerminalId breaker, TerminalId id, std::uint32_t generation) {
  return breaker == id || std::ranges::any_of(zone.get_breaker_predecessors(), [&](const BreakerPredecessor& entry) {
           return entry.breaker == breaker && entry.predecessor == id && generation <= entry.generation;
         });
}

std::uint32_t get_breaker_generation(std::span<const BreakerPredecessor> entries, TerminalId breaker) {
  const auto own_entry = std::ranges::find_if(entries, [&](const BreakerPredecessor& entry) {
    return entry.breaker == breaker && entry.predecessor == breaker;
  });
  return own_entry == entries.end() ? 0 : own_entry->generation + 1;
}

std::vector<const ZoneConfig*> list_foreign_predecessors(const ZoneConfig& zone, const ZonesById& running) {
  std::vector<const ZoneConfig*> zones;
  for (const ZonePredecessor& predecessor : zone.get_predecessors()) {
    if (const auto match = running.find(predecessor.zone);
        match != running.end() && match->second.area != zone.area &&
        match->second.generation.value_or(0) <= predecessor.generation) {
      zones.push_back(&match->second);
    }
  }
  return zones;
}

std::set<AreaId> list_predecessor_areas(const ZoneConfig& zone, const ZonesById& running, const ZonesById& planned) {
  std::set<AreaId> areas;
  for (const ZoneConfig* predecessor : list_foreign_predecessors(zone, running)) {
    areas.insert(predecessor->area);
  }
  if (running.contains(zone.id)) {
    return areas;
  }
  // The breakers of a breaker-failure zone are those of its neighbors.
  const std::vector<ZoneTerminal>& members = zone.kind == ZoneKind::breaker_failure ? zone.terminals : zone.breakers;
  const auto has_member = [&](const std::vector<ZoneTerminal>& others) {
    return std::ranges::find_first_of(others, members) != others.end();
  };
  for (const auto& [id, other] : planned) {
    if ((other.kind == ZoneKind::bus || is_branch_kind(other.kind)) &&
        (has_member(other.breakers) || has_member(other.terminals)) && running.contains(id) &&
        running.at(id).area != other.area) {
      areas.insert(running.at(id).area);
    }
  }
  areas.erase(zone.area);
  return areas;
}

}  // namespace wabp
