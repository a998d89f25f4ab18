#include "planning/planner/revision/point_ids.hpp"

#include "planning/planner/revision/element_matching.hpp"
#include "planning/planner/terminal_builder.hpp"

namespace wabp {

void inherit_point_ids(const Plan& previous, Plan& plan) {
  const std::map<ZoneId, const ZoneConfig*> old_zones = index_permanent_zones(previous);
  const std::map<ZoneId, const ZoneConfig*> zones = index_permanent_zones(plan);
  std::map<std::pair<std::string, ZoneKind>, ZoneId> removed_zones;
  for (const auto& [id, zone] : old_zones) {
    if (!zones.contains(id)) {
      removed_zones.emplace(std::pair(zone->name, zone->kind), id);
    }
  }
  std::map<ZoneId, std::uint32_t> point_ids;
  for (const auto& [zone, point_id] : plan.registry.point_ids.value_or(std::vector<ZonePointId>())) {
    point_ids[zone] = point_id;
  }
  const auto get_point_id = [&](ZoneId zone) -> std::uint32_t& {
    return point_ids.try_emplace(zone, to_underlying(zone)).first->second;
  };
  for (const auto& [id, zone] : zones) {
    if (old_zones.contains(id)) {
      continue;
    }
    // An exchange keeps the point ids distinct, even if the removed zone returns later.
    if (const auto removed = removed_zones.extract({zone->name, zone->kind})) {
      std::swap(get_point_id(id), get_point_id(removed.mapped()));
    }
  }
  plan.registry.point_ids.reset();
  for (const auto& [zone, point_id] : point_ids) {
    if (point_id != to_underlying(zone)) {
      get_or_create(plan.registry.point_ids).push_back({zone, point_id});
    }
  }
}

}  // namespace wabp
