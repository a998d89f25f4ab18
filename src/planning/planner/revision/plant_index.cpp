#include "planning/planner/revision/plant_index.hpp"

#include "planning/planner/terminal_builder.hpp"

namespace wabp {

PlantIndex::PlantIndex(const Plan& plan) {
  const PermanentIds& ids = plan.permanent_ids;
  for (const ZoneConfig& zone : plan.zones) {
    add_zone(ids, zone);
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    BreakerPlant& breaker = breakers[ids.get_id(terminal.config.get_breaker())];
    breaker.substation = ids.get_id(terminal.substation);
    breaker.is_feeder = !terminal.branch && !terminal.switch_index;
    breaker.bus = ids.buses[terminal.node];
    if (terminal.switch_index) {
      breaker.listed_index = ids.breakers.at(*terminal.switch_index);
    }
    if (const ZoneConfig& failure = get_breaker_failure_zone(plan, terminal.config.id); can_trip(failure)) {
      breaker.front_zones[ids.get_id(failure.id)] = ids.get_id(get_front_zone(plan, terminal).id);
    }
  }
  for (const BranchIdentity& identity : plan.registry.branches) {
    if (const auto branch = branches.find(identity.zone); branch != branches.end()) {
      branch->second.buses = identity.buses;
    }
  }
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    substation_buses[ids.nodes[plan.grid.buses[bus].substation]].push_back(plan.grid.buses[bus].name);
    if (can_trip(get_covering_zone(plan, bus))) {
      covering_zones[ids.buses[bus]] = ids.get_id(plan.bus_zones[bus]);
    }
  }
}

void PlantIndex::add_zone(const PermanentIds& ids, const ZoneConfig& zone) {
  const ZoneId id = ids.get_id(zone.id);
  for (const ZoneTerminal& breaker : zone.breakers) {
    const NodeId substation = ids.get_id(zone.dead_station ? zone.dead_station->substation : breaker.substation);
    zones.try_emplace(id, ZonePlant{zone.kind, ids.get_id(zone.area)}).first->second.substations.insert(substation);
    if (zone.kind == ZoneKind::bus) {
      bus_breakers[id].insert(ids.get_id(breaker.terminal));
    } else if (is_branch_kind(zone.kind)) {
      branches[id].name = zone.name;
      branches[id].substations.insert(substation);
      breakers[ids.get_id(breaker.terminal)].branches.insert(id);
    }
  }
}

}  // namespace wabp
