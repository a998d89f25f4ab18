#include "operations/admin/area_summary.hpp"

#include "operations/admin/core_status.hpp"
#include "operations/admin/status_json.hpp"
#include "operations/history/text_formats.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

/// The statuses of the masters that answered, the best informed first.
using Statuses = std::vector<OrderedJson>;

const OrderedJson* find_status(const Statuses& statuses, const std::string& name) {
  const auto found =
      std::ranges::find_if(statuses, [&](const OrderedJson& status) { return status.at("name") == name; });
  return found == statuses.end() ? nullptr : &*found;
}

bool has_alarm(const OrderedJson& node, Alarm alarm) {
  const OrderedJson& alarms = node.at("alarms");
  return std::count(alarms.begin(), alarms.end(), OrderedJson(get_name(alarm))) > 0;
}

bool knows_orders(const OrderedJson& status) { return !has_alarm(status, Alarm::orders_unknown); }

void add_authority(const AreaCatalog& catalog, const Statuses& statuses, OrderedJson& summary) {
  const OrderedJson& best = statuses.front();
  const Epoch epoch{best.at("epoch").get<std::uint64_t>()};
  const NodeId owner = get_epoch_master(catalog.get_area(), epoch);
  const std::string holder = catalog.get_node_name(owner);
  const std::string standby = catalog.get_node_name(get_peer_master(catalog.get_area(), owner));
  // A master whose HTTP API is out of reach is judged by what its peer hears of it.
  const auto get_flag = [&](const std::string& master, const char* key) {
    const OrderedJson* status = find_status(statuses, master);
    return (status != nullptr ? status->at(key) : best.at("peer_fit")).get<bool>();
  };
  summary["epoch"] = to_underlying(epoch);
  summary["witnesses"] = best.at("witnesses");
  if (epoch != Epoch{} && get_flag(holder, "holds_authority")) {
    summary["holder"] = holder;
    summary["standby"] = standby;
    summary["standby_fit"] = get_flag(standby, "fit");
    if (const OrderedJson* status = find_status(statuses, holder)) {
      for (const char* key : {"lease_ms", "host_loss_on_time"}) {
        summary[key] = status->value(key, OrderedJson());
      }
    }
  }
}

OrderedJson collect_alarms(const AreaCatalog& catalog, const Statuses& statuses) {
  std::map<std::string, std::set<std::string>> alarm_nodes;
  const auto add_alarms = [&](const OrderedJson& node) {
    for (const OrderedJson& alarm : node.at("alarms")) {
      alarm_nodes[alarm].insert(node.at("name").get<std::string>());
    }
  };
  for (const OrderedJson& status : statuses) {
    add_alarms(status);
    for (const OrderedJson& substation : status.at("substations")) {
      if (substation.at("reachable")) {
        add_alarms(substation);
      }
    }
  }
  for (const NodeId master : catalog.get_area().masters) {
    if (const std::string name = catalog.get_node_name(master); find_status(statuses, name) == nullptr) {
      add_alarms({{"name", name}, {"alarms", statuses.front().value("peer_log_alarms", OrderedJson::array())}});
    }
  }
  // This alarm names the node that runs twice, not those that hear it.
  const std::string duplicate_alarm(get_name(Alarm::duplicate_node));
  std::set<std::string> duplicate_nodes;
  for (const OrderedJson& status : statuses) {
    if (const OrderedJson node = status.value(duplicate_alarm, OrderedJson()); node.is_string()) {
      duplicate_nodes.insert(node.get<std::string>());
      alarm_nodes[duplicate_alarm] = duplicate_nodes;
    }
  }
  OrderedJson alarms = OrderedJson::array();
  for (const auto& [alarm, nodes] : alarm_nodes) {
    alarms.push_back({{"alarm", alarm}, {"nodes", nodes}});
  }
  return alarms;
}

OrderedJson collect_unreachable_substations(const Statuses& statuses) {
  std::map<std::string, OrderedJson> substation_masters;
  for (const OrderedJson& status : statuses) {
    for (const OrderedJson& substation : status.at("substations")) {
      if (!substation.at("reachable")) {
        substation_masters[substation.at("name")].push_back(status.at("name"));
      }
    }
  }
  OrderedJson substations = OrderedJson::array();
  for (const auto& [name, masters] : substation_masters) {
    substations.push_back({{"name", name}, {"from", masters}});
  }
  return substations;
}

/// Returns a master's unprotected zones by id. Releases up to 0.6.0 give only the reason, so an inhibition hides the
/// health.
std::map<ZoneId, OrderedJson> index_unprotected_zones(const OrderedJson& status) {
  std::map<ZoneId, OrderedJson> zones;
  for (OrderedJson zone : status.at("unprotected_zones")) {
    const std::optional<Alarm> alarm = parse_enum<Alarm>(zone.at("reason").get<std::string>());
    const bool is_inhibition = alarm == Alarm::operator_block || alarm == Alarm::shadow_mode;
    zone.emplace("health", is_inhibition ? OrderedJson("unknown") : zone["reason"]);
    zone.emplace("inhibition", is_inhibition ? zone["reason"] : OrderedJson());
    zone.emplace("blocked", zone["inhibition"] == get_name(Alarm::operator_block));
    zone.emplace("shadow", zone["inhibition"] == get_name(Alarm::shadow_mode));
    zones.emplace(zone.at("zone_id"), zone);
  }
  return zones;
}

/// The standby forwards evidence and hears the verdicts on relayed dry runs, which makes up for the holder's paths and
/// for nothing else.
OrderedJson merge_unprotected_zones(const Statuses& statuses) {
  const std::map<ZoneId, OrderedJson> other_zones = index_unprotected_zones(statuses.back());
  const auto running_zones = statuses.back().value("zone_ids", std::set<ZoneId>());
  OrderedJson zones = OrderedJson::array();
  for (auto& [id, zone] : index_unprotected_zones(statuses.front())) {
    const auto other = other_zones.find(id);
    if (is_path_failure(zone["health"].get<std::string>()) && (running_zones.empty() || running_zones.contains(id)) &&
        (other == other_zones.end() || other->second.at("health") == kHealthy)) {
      zone.update({{"health", kHealthy}, {"substations", OrderedJson::array()}});
      if (zone["inhibition"].is_null() && other != other_zones.end()) {
        zone = other->second;
      }
    }
    if (zone["health"] != kHealthy || !zone["inhibition"].is_null()) {
      zones.push_back(zone);
    }
  }
  return zones;
}

/// Adds the zones that `catalog` gives to the area and its running master lacks, as before a rollout.
void add_unconfigured_zones(const AreaCatalog& catalog, const OrderedJson& status, OrderedJson& summary) {
  // Masters up to release 0.5.0 do not list their zones.
  if (!status.contains("zone_ids")) {
    return;
  }
  const std::set<ZoneId> running_zones = status["zone_ids"];
  for (const ZoneConfig& zone : catalog.get_master().zones) {
    if (!running_zones.contains(zone.id)) {
      summary["unprotected_zones"].push_back(describe_unprotected_zone(catalog, {&zone, "not_rolled_out"}));
      summary["zone_count"] = summary["zone_count"].get<std::size_t>() + 1;
    }
  }
}

/// Replaces the zones' health, and keeps their inhibitions.
void list_zones_without_holder(const AreaCatalog& catalog, OrderedJson& summary) {
  const std::map<ZoneId, OrderedJson> listed_zones = index_unprotected_zones(summary);
  summary["unprotected_zones"].clear();
  for (const ZoneConfig& zone : catalog.get_master().zones) {
    OrderedJson row = describe_unprotected_zone(catalog, {&zone, get_name(RefusalReason::no_holder)});
    if (const auto listed = listed_zones.find(zone.id); listed != listed_zones.end()) {
      for (const char* key : {"inhibition", "blocked", "shadow"}) {
        row[key] = listed->second.at(key);
      }
    }
    summary["unprotected_zones"].push_back(row);
  }
}

/// A master that is cut off, distrusts its clock or has just resumed does not see that its peer holds authority. It
/// knows that there is no holder only if most of the area's substations tell it so.
bool is_vacancy_confirmed(const AreaCatalog& catalog, const OrderedJson& status) {
  // The tie substations follow the area's own.
  const OrderedJson& links = status.at("substations");
  const auto own_count = std::min(std::ssize(catalog.get_area().substations), std::ssize(links));
  const auto reports_no_holder = [](const OrderedJson& link) {
    return link.at("reachable").get<bool>() && has_alarm(link, Alarm::no_holder);
  };
  return 2 * std::count_if(links.begin(), links.begin() + own_count, reports_no_holder) > own_count;
}

/// With `ignores_inhibitions`, returns the state that the area would have without blocks and shadow mode.
std::string_view classify_area(const OrderedJson& summary, bool ignores_inhibitions) {
  const std::size_t zone_count =
      ignores_inhibitions ? summary["unhealthy_zone_count"].get<std::size_t>() : summary["unprotected_zones"].size();
  if (summary["holder"].is_null() || zone_count == summary["zone_count"]) {
    return "unprotected";
  }
  // These alarms take away neither a zone's protection nor any redundancy.
  const bool has_only_warnings = std::ranges::all_of(summary["alarms"], [&](const OrderedJson& row) {
    const auto alarm = parse_enum<Alarm>(row.at("alarm").get<std::string>());
    return alarm == Alarm::clock_unsynchronized || alarm == Alarm::clock_offset || alarm == Alarm::disk_low ||
           alarm == Alarm::capacity_exceeded ||
           (ignores_inhibitions && (alarm == Alarm::operator_block || alarm == Alarm::shadow_mode));
  });
  // The alarms of a master that did not answer are unknown.
  return zone_count == 0 && summary["errors"].empty() && has_only_warnings ? "protected" : "degraded";
}

}  // namespace

OrderedJson summarize_area(const AreaCatalog& catalog, const std::vector<OrderedJson>& masters) {
  OrderedJson summary = {{"area", to_underlying(catalog.get_area().id)},
                         {"state", "unknown"},
                         {"health", "unknown"},
                         {"holder", nullptr},
                         {"epoch", nullptr},
                         {"standby", nullptr},
                         {"standby_fit", nullptr},
                         {"lease_ms", nullptr},
                         {"host_loss_on_time", nullptr},
                         {"unsaved_decisions", nullptr},
                         {"command_deadline_ms", to_milliseconds(catalog.get_area().timing.command_deadline)},
                         {"zone_count", nullptr},
                         {"unhealthy_zone_count", nullptr},
                         {"plan_id", nullptr}};
  for (const char* key :
       {"witnesses", "active_orders", "alarms", "unreachable_substations", "unprotected_zones", "errors"}) {
    summary[key] = OrderedJson::array();
  }
  Statuses statuses;
  std::partition_copy(masters.begin(), masters.end(), std::back_inserter(summary["errors"]),
                      std::back_inserter(statuses), [](const OrderedJson& master) { return master.contains("error"); });
  merge_core_status(statuses, summary);
  if (statuses.empty()) {
    return summary;
  }
  std::ranges::sort(statuses, std::greater(), [](const OrderedJson& status) {
    return std::pair(status.at("epoch").get<std::uint64_t>(), status.at("holds_authority").get<bool>());
  });
  add_authority(catalog, statuses, summary);
  summary["unsaved_decisions"] =
      std::max(statuses.front().at("unsaved_decisions"), statuses.back().at("unsaved_decisions"));
  summary["zone_count"] = statuses.front().at("zone_count");
  summary["plan_id"] = statuses.front().value("plan_id", OrderedJson());
  summary["active_orders"] = std::ranges::max_element(statuses, {}, knows_orders)->at("active_orders");
  summary["alarms"] = collect_alarms(catalog, statuses);
  summary["unreachable_substations"] = collect_unreachable_substations(statuses);
  summary["unprotected_zones"] = merge_unprotected_zones(statuses);
  add_unconfigured_zones(catalog, statuses.front(), summary);
  if (summary["holder"].is_null()) {
    list_zones_without_holder(catalog, summary);
  }
  // A list that is cut short must begin with the zones that need repair.
  auto& zones = summary["unprotected_zones"].get_ref<OrderedJson::array_t&>();
  const auto is_unhealthy = [](const OrderedJson& zone) { return zone.at("health") != kHealthy; };
  summary["unhealthy_zone_count"] = std::stable_partition(zones.begin(), zones.end(), is_unhealthy) - zones.begin();
  // A peer that was asked and did not answer counts as down.
  if (!summary["holder"].is_null() || masters.size() > 1 || is_vacancy_confirmed(catalog, statuses.front())) {
    summary["state"] = classify_area(summary, false);
    summary["health"] = classify_area(summary, true);
  }
  return summary;
}

OrderedJson make_areas_json(const std::vector<OrderedJson>& area_summaries) {
  return {{"version", 1}, {"time", format_time(read_system_time())}, {"areas", area_summaries}};
}

}  // namespace wabp
