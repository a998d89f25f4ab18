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

std::vector<const ZoneConfig*> list_running_predecessors(const ZoneConfig& zone, const ZonesById& running) {
  std::vector<const ZoneConfig*> zones;
  for (const ZonePredecessor& predecessor : zone.get_predecessors()) {
    if (const auto match = running.find(predecessor.zone);
        match != running.end() && match->second.generation.value_or(0) <= predecessor.generation) {
      zones.push_back(&match->second);
    }
  }
  return zones;
}

}  // namespace wabp
