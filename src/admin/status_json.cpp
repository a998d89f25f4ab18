#include "admin/status_json.hpp"

#include "history/text_formats.hpp"

namespace wabp {
namespace {

OrderedJson list_alarms(AlarmSet alarms) {
  OrderedJson names = OrderedJson::array();
  for_each_enumerator<Alarm>([&](Alarm alarm) {
    if (alarms.contains(alarm)) {
      names.push_back(get_name(alarm));
    }
  });
  return names;
}

template <class Status>
OrderedJson describe_node(const std::string& name, AreaId area, Epoch epoch, const Status& status) {
  return {{"name", name},
          {"area", to_underlying(area)},
          {"time", format_time(status.time)},
          {"epoch", to_underlying(epoch)},
          {"alarms", list_alarms(status.alarms)},
          {"logged_decisions", status.log.decision_count},
          {"unsynced_entries", status.log.appended_count - status.log.synced_count},
          {"dropped_entries", status.log.dropped_count}};
}

}  // namespace

std::vector<UnprotectedZone> find_unprotected_zones(const MasterConfig& config, const MasterStatus& status) {
  std::vector<UnprotectedZone> zones;
  for (std::size_t index = 0; index < status.zones.size(); ++index) {
    if (const auto& impairment = status.zones[index]) {
      zones.push_back({&config.zones[index], get_name(impairment->reason), impairment->substations});
    }
  }
  return zones;
}

OrderedJson describe_unprotected_zone(const AreaCatalog& catalog, const UnprotectedZone& unprotected) {
  return {{"zone_id", to_underlying(unprotected.zone->id)},
          {"zone", unprotected.zone->name},
          {"kind", get_name(unprotected.zone->kind)},
          {"reason", unprotected.reason},
          {"substations", catalog.get_node_names(unprotected.substations)}};
}

OrderedJson make_status_json(const AreaCatalog& catalog, const MasterStatus& status) {
  OrderedJson json = describe_node(catalog.get_node_name(catalog.get_master().id), catalog.get_area().id,
                                   status.authority.epoch, status);
  json.update({{"holds_authority", status.authority.holds_authority},
               {"fit", status.authority.is_fit},
               {"peer_fit", status.authority.is_peer_fit},
               {"unsaved_decisions", status.log.unsaved_decision_count},
               {"history_complete", status.log.is_history_complete},
               {"witnesses", OrderedJson::array()},
               {"substations", OrderedJson::array()},
               {"unprotected_zones", OrderedJson::array()}});
  for (const WitnessStatus& witness : status.authority.witnesses) {
    json["witnesses"].push_back({{"name", catalog.get_node_name(witness.node)}, {"reachable", witness.is_heard}});
  }
  for (const SubstationLinkStatus& link : status.substations) {
    json["substations"].push_back(
        {{"name", catalog.get_node_name(link.substation)},
         {"reachable", link.is_reachable},
         {"path_delay_ms", link.path_delay ? OrderedJson(to_milliseconds(*link.path_delay)) : OrderedJson()},
         {"alarms", list_alarms(link.alarms)}});
  }
  for (const UnprotectedZone& unprotected : find_unprotected_zones(catalog.get_master(), status)) {
    json["unprotected_zones"].push_back(describe_unprotected_zone(catalog, unprotected));
  }
  return json;
}

OrderedJson make_status_json(const SubstationConfig& config, const SubstationStatus& status) {
  OrderedJson json = describe_node(config.name, config.areas.front().id, status.epoch, status);
  json["witness"] = status.is_witness;
  return json;
}

}  // namespace wabp
