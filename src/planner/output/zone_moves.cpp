#include "planner/output/zone_moves.hpp"

#include "planner/deployment.hpp"
#include "planner/revision/element_matching.hpp"

namespace wabp {

void record_zone_moves(const ExistingNodes& existing, const Plan* previous, Plan& plan) {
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
  for (const auto& [area, master] : old_masters) {
    // plan.json may have been restored from a backup.
    last_revision = std::max(last_revision, master.area.revision.value_or(0));
    for (const ZoneConfig& zone : master.zones) {
      const auto planned = planned_zones.find(zone.id);
      const AreaId new_area = planned != planned_zones.end() ? plan.permanent_ids.get_id(planned->second->area) : area;
      if (new_area != area) {
        moved_zones[{area, new_area}].push_back(zone.id);
      }
    }
  }
  for (auto& [areas, zones] : moved_zones) {
    moves.push_back({last_revision + 1, areas.first, areas.second, std::move(zones)});
  }
  if (!moves.empty()) {
    plan.registry.zone_moves = std::move(moves);
  }
}

}  // namespace wabp
