#include "monitor/grid_map_json.hpp"

namespace wabp {

nlohmann::ordered_json make_grid_map_json(const Plan& plan) {
  using Json = nlohmann::ordered_json;
  Json map = {{"substations", Json::array()}, {"lines", Json::array()}, {"masters", Json::array()}};
  for (const PlanNode& node : plan.nodes) {
    const Position& position = plan.grid.substations[node.substation].position;
    map[node.is_master ? "masters" : "substations"].push_back({{"name", node.name},
                                                               {"area", get_area_number(plan, node.area)},
                                                               {"substation", node.substation},
                                                               {"x_km", position.x_km},
                                                               {"y_km", position.y_km}});
  }
  for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
    const auto substations = get_branch_substations(plan.grid, plan.grid.branches[branch]);
    if (substations.size() > 1) {
      const ZoneConfig& zone = get_branch_zone(plan, branch);
      map["lines"].push_back({{"zone_id", to_underlying(plan.permanent_ids.get_id(zone.id))},
                              {"name", zone.name},
                              {"substations", substations}});
    }
  }
  return map;
}

}  // namespace wabp
