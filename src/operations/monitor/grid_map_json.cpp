#include "operations/monitor/grid_map_json.hpp"

namespace wabp {

nlohmann::ordered_json make_grid_map_json(const Plan& plan) {
  using Json = nlohmann::ordered_json;
  Json map = {{"substations", Json::array()},
              {"lines", Json::array()},
              {"substation_zones", Json::array()},
              {"masters", Json::array()}};
  if (const std::optional<std::string>& plan_id = plan.registry.plan_id) {
    map["plan_id"] = *plan_id;
  }
  for (const PlanNode& node : plan.nodes) {
    const Position& position = plan.grid.substations[node.substation].position;
    map[node.is_master ? "masters" : "substations"].push_back({{"name", node.name},
                                                               {"area", get_area_number(plan, node.area)},
                                                               {"substation", node.substation},
                                                               {"x_km", position.x_km},
                                                               {"y_km", position.y_km}});
  }
  for (const ZoneConfig& zone : plan.zones) {
    Json element = {{"zone_id", to_underlying(plan.permanent_ids.get_id(zone.id))},
                    {"name", zone.name},
                    {"substations", Json::array()}};
    for (const NodeId substation :
         zone.dead_station ? SubstationSet{zone.dead_station->substation} : get_substations(zone.terminals)) {
      element["substations"].push_back(get_node(plan, substation).substation);
    }
    if (!element["substations"].empty()) {
      map[element["substations"].size() > 1 ? "lines" : "substation_zones"].push_back(std::move(element));
    }
  }
  return map;
}

}  // namespace wabp
