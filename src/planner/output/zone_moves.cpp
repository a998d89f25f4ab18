#include "planner/output/zone_moves.hpp"

#include "planner/deployment.hpp"
#include "planner/revision/element_matching.hpp"

namespace wabp {

void record_zone_moves(const ExistingNodes& existing, const Plan* previous,
                       const std::set<AreaId>& initial_shadow_areas, Plan& plan) {
  std::map<AreaId, MasterConfig> old_masters;
  for (const auto& [area, config] : index_area_configs(existing)) {
    old_masters[area] = config->master;
  }
  for (const AreaConfig& area : previous != nullptr ? std::span(previous->areas) : std::span<const AreaConfig>()) {
    if (const AreaId id = previous->permanent_ids.get_id(area.id); !old_masters.contains(id)) {
      old_masters[id] = make_master_daemon_config(*previous, area.masters[0], {}).master;
    }
  }
  std::vector<ZoneMove> moves = plan.registry.zone_moves.value_or(std::vector<ZoneMove>());
  std::uint32_t last_revision = moves.empty() ? 0 : moves.back().revision;
  const auto planned_zones = index_permanent_zones(plan);
  std::map<std::pair<AreaId, AreaId>, std::vector<ZoneId>> moved_zones;
  std::vector<RemovedZone> removed_zones;
  const auto compare_owners = [&](ZoneId zone, AreaId old_area) {
    const auto planned = planned_zones.find(zone);
    if (planned == planned_zones.end()) {
      std::erase_if(removed_zones, [&](const RemovedZone& removed) { return removed.zone == zone; });
      removed_zones.push_back({zone, old_area});
    } else if (const AreaId new_area = plan.permanent_ids.get_id(planned->second->area); new_area != old_area) {
      moved_zones[{old_area, new_area}].push_back(zone);
    }
  };
  for (const RemovedZone& removed : get_removed_zones(plan.registry)) {
    compare_owners(removed.zone, removed.area);
  }
  for (const auto& [area, master] : old_masters) {
    // plan.json may have been restored from a backup.
    last_revision = std::max(last_revision, master.area.revision.value_or(0));
    for (const ZoneConfig& zone : master.zones) {
      compare_owners(zone.id, area);
    }
  }
  plan.registry.removed_zones = removed_zones.empty() ? std::nullopt : std::optional(removed_zones);
  for (auto& [areas, zones] : moved_zones) {
    moves.push_back({last_revision + 1, areas.first, areas.second, std::move(zones)});
    if (initial_shadow_areas.contains(areas.first)) {
      moves.back().was_in_initial_shadow_mode = true;
    }
  }
  if (!moves.empty()) {
    plan.registry.zone_moves = std::move(moves);
  }
}

}  // namespace wabp
