#include "admin/status_json.hpp"

#include "admin/core_status.hpp"
#include "control/order_table.hpp"
#include "control/target_location.hpp"
#include "history/audit_trail.hpp"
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
          {"appended_entries", status.log.appended_count},
          {"synced_entries", status.log.synced_count},
          {"dropped_entries", status.log.dropped_count}};
}

bool is_blocked(const ZoneConfig& zone, const std::vector<OperatorOrder>& orders) {
  return std::ranges::any_of(orders, [&](const OperatorOrder& order) {
    return order.action == OrderAction::block && std::ranges::any_of(zone.breakers, [&](const ZoneTerminal& breaker) {
             return covers_breaker(order, zone.id, breaker.terminal);
           });
  });
}

OrderedJson describe_recent_orders(const AreaCatalog& catalog, const std::vector<OrderProgress>& orders) {
  OrderedJson descriptions = OrderedJson::array();
  for (const OrderProgress& order : orders) {
    if (order.order_id != 0) {
      descriptions.push_back({{"id", std::to_string(order.order_id)},
                              {"superseded", order.is_superseded},
                              {"copy_count", order.copy_count},
                              {"required_copy_count", order.required_copy_count},
                              {"unconfirmed_substations", catalog.get_node_names(order.unconfirmed_substations)}});
    }
  }
  return descriptions;
}

OrderedJson describe_test_result(const AreaCatalog& catalog, NodeId substation, const TripTestResult& result) {
  return describe_trip_test(
      catalog, {catalog.get_master().id, substation, result.order_issued_at, result.verdict, result.latency});
}

UnprotectedZone make_unprotected_zone(const ZoneConfig& zone, std::string_view reason, NodeId substation) {
  UnprotectedZone unprotected{&zone, reason};
  unprotected.substations.push_back(substation);
  return unprotected;
}

std::set<TerminalId> find_terminals_with(CoreCondition condition, const MasterConfig& config,
                                         const MasterStatus& status) {
  std::set<TerminalId> matches;
  for (const SubstationLinkStatus& link : status.substations) {
    if (link.cores.bytes.empty() || link.has_config_mismatch) {
      continue;
    }
    const std::vector<TerminalId> terminals = list_reported_terminals(config.zones, config.area.id, link.substation);
    for (std::size_t index = 0; index < terminals.size(); ++index) {
      if (link.cores.has_condition(condition, index, terminals.size())) {
        matches.insert(terminals[index]);
      }
    }
  }
  return matches;
}

std::set<NodeId> find_substations_with(Alarm alarm, const MasterStatus& status) {
  std::set<NodeId> matches;
  for (const SubstationLinkStatus& link : status.substations) {
    if (link.is_reachable && link.alarms.contains(alarm)) {
      matches.insert(link.substation);
    }
  }
  return matches;
}

/// Omits the orders for other plant, and other areas' orders, which MasterStatus::inherited_actions assigns to zones.
std::vector<OperatorOrder> list_effective_orders(const MasterConfig& config, const MasterStatus& status) {
  std::vector<OperatorOrder> orders = status.active_orders;
  std::erase_if(orders, [&](const OperatorOrder& order) {
    return order.scope == OrderScope::area ? order.area != config.area.id : targets_other_plant(order, config.zones);
  });
  return orders;
}

/// Returns SubstationLinkStatus::locally_blocked_targets for each substation with `are_orders_unknown`.
std::map<NodeId, BlockTargetList> index_unknown_targets(const MasterStatus& status) {
  std::map<NodeId, BlockTargetList> targets;
  for (const SubstationLinkStatus& link : status.substations) {
    if (link.are_orders_unknown) {
      targets[link.substation] = link.locally_blocked_targets;
    }
  }
  return targets;
}

std::vector<ZoneTerminal>::const_iterator find_breaker_with_unknown_orders(
    const ZoneConfig& zone, const std::map<NodeId, BlockTargetList>& unknown_targets) {
  return std::ranges::find_if(zone.breakers, [&](const ZoneTerminal& breaker) {
    const auto is_covered = [&](const BlockTarget& target) {
      return covers_breaker({.scope = target.scope, .target = target.id}, zone.id, breaker.terminal);
    };
    const auto targets = unknown_targets.find(breaker.substation);
    return targets != unknown_targets.end() &&
           (targets->second.empty() || std::ranges::any_of(as_span(targets->second), is_covered));
  });
}

/// Returns the default value if `values` has no entry at `index`.
template <class T>
T get_zone_value(const std::vector<T>& values, std::size_t index) {
  return index < values.size() ? values[index] : T{};
}

}  // namespace

std::vector<UnprotectedZone> find_unprotected_zones(const MasterConfig& config, const MasterStatus& status) {
  std::set<NodeId> mismatched_substations;
  const std::map<NodeId, BlockTargetList> unknown_targets = index_unknown_targets(status);
  const std::set<NodeId> substations_without_output = find_substations_with(Alarm::trip_output_failed, status);
  const std::set<NodeId> shadowed_substations = find_substations_with(Alarm::shadow_mode, status);
  std::map<NodeId, CommandObstacle> obstacles;
  const std::set<TerminalId> unmetered_terminals = find_terminals_with(CoreCondition::unmetered, config, status);
  const std::set<TerminalId> single_core_terminals = find_terminals_with(CoreCondition::single_core, config, status);
  for (const SubstationLinkStatus& link : status.substations) {
    if (link.obstacle != CommandObstacle::none) {
      obstacles[link.substation] = link.obstacle;
    }
    if (link.has_config_mismatch) {
      mismatched_substations.insert(link.substation);
    }
  }
  const std::vector<OperatorOrder> orders = list_effective_orders(config, status);
  std::vector<UnprotectedZone> zones;
  for (std::size_t index = 0; index < status.zones.size(); ++index) {
    const ZoneConfig& zone = config.zones[index];
    const auto mismatched =
        std::ranges::find_first_of(zone.breakers, mismatched_substations, {}, &ZoneTerminal::substation);
    const auto inherits_order = [&](OrderAction action) {
      return get_zone_value(status.inherited_actions, index) == action;
    };
    if (is_blocked(zone, orders) || inherits_order(OrderAction::block)) {
      zones.push_back({&zone, get_name(Alarm::operator_block)});
    } else if (status.alarms.contains(Alarm::shadow_mode) || inherits_order(OrderAction::shadow_on)) {
      zones.push_back({&zone, get_name(Alarm::shadow_mode)});
    } else if (const auto shadowed =
                   std::ranges::find_first_of(zone.breakers, shadowed_substations, {}, &ZoneTerminal::substation);
               shadowed != zone.breakers.end()) {
      zones.push_back(make_unprotected_zone(zone, get_name(Alarm::shadow_mode), shadowed->substation));
    } else if (const auto& impairment = status.zones[index]) {
      zones.push_back({&zone, get_name(impairment->reason), impairment->substations});
    } else if (mismatched != zone.breakers.end()) {
      zones.push_back(make_unprotected_zone(zone, get_name(Alarm::config_mismatch), mismatched->substation));
    } else if (const auto recovering = find_breaker_with_unknown_orders(zone, unknown_targets);
               recovering != zone.breakers.end()) {
      zones.push_back(make_unprotected_zone(zone, get_name(Alarm::orders_unknown), recovering->substation));
    } else if (get_zone_value(status.awaits_former_area, index)) {
      zones.push_back({&zone, get_name(Alarm::orders_unknown)});
    } else if (const auto failed =
                   std::ranges::find_first_of(zone.breakers, substations_without_output, {}, &ZoneTerminal::substation);
               failed != zone.breakers.end()) {
      zones.push_back(make_unprotected_zone(zone, get_name(Alarm::trip_output_failed), failed->substation));
    } else if (const auto obstructed = std::ranges::find_if(
                   zone.breakers, [&](NodeId node) { return obstacles.contains(node); }, &ZoneTerminal::substation);
               obstructed != zone.breakers.end()) {
      zones.push_back(
          make_unprotected_zone(zone, get_name(obstacles.at(obstructed->substation)), obstructed->substation));
    } else if (index < status.key_mismatches.size() && status.key_mismatches[index]) {
      zones.push_back(
          make_unprotected_zone(zone, get_name(CommandObstacle::key_mismatch), *status.key_mismatches[index]));
    } else if (const auto unmetered =
                   std::ranges::find_first_of(zone.terminals, unmetered_terminals, {}, &ZoneTerminal::terminal);
               unmetered != zone.terminals.end()) {
      zones.push_back(make_unprotected_zone(zone, "unmetered_feeder", unmetered->substation));
    } else if (zone.kind == ZoneKind::bus && std::ranges::any_of(zone.terminals, [&](const ZoneTerminal& member) {
                 return single_core_terminals.contains(member.terminal);
               })) {
      zones.push_back(make_unprotected_zone(zone, "single_core", zone.terminals.front().substation));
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

bool is_stored_history_complete(const LogStatus& log) {
  return log.is_history_complete && !log.is_disk_stalled && !log.is_disk_failed;
}

OrderedJson make_status_json(const AreaCatalog& catalog, const MasterStatus& status) {
  OrderedJson json = describe_node(catalog.get_node_name(catalog.get_master().id), catalog.get_area().id,
                                   status.authority.epoch, status);
  json.update({{"plan_id", catalog.get_plan_id() ? OrderedJson(*catalog.get_plan_id()) : OrderedJson()},
               {"holds_authority", status.authority.holds_authority},
               {"fit", status.authority.is_fit},
               {"peer_fit", status.authority.is_peer_fit},
               {"peer_log_alarms", list_alarms(status.peer_log_alarms)},
               {"duplicate_node",
                status.duplicate_node ? OrderedJson(catalog.get_node_name(*status.duplicate_node)) : OrderedJson()},
               {"unsaved_decisions", status.log.unsaved_decision_count},
               {"history_complete", is_stored_history_complete(status.log)},
               {"covered_until", format_time(status.covered_until)},
               {"extended_entry_end", format_time(status.extended_entry_end)},
               {"zone_count", status.zones.size()},
               {"witnesses", OrderedJson::array()},
               {"active_orders", OrderedJson::array()},
               {"recent_orders", describe_recent_orders(catalog, status.recent_orders)},
               {"substations", OrderedJson::array()},
               {"unprotected_zones", OrderedJson::array()}});
  for (OperatorOrder order : status.active_orders) {
    // An order may have come with its plant from another area.
    const AreaId origin = std::exchange(order.area, catalog.get_area().id);
    OrderedJson& row = json["active_orders"].emplace_back(describe_order(catalog, order));
    if (order.scope == OrderScope::area && origin != order.area) {
      row["target"] = "zones from area " + std::to_string(to_underlying(origin));
    }
  }
  std::ranges::transform(catalog.get_master().zones, std::back_inserter(json["zone_ids"] = OrderedJson::array()),
                         [](const ZoneConfig& zone) { return to_underlying(zone.id); });
  json["postdated_orders"] = OrderedJson::array();
  for (const OperatorOrder& order : status.postdated_orders) {
    json["postdated_orders"].emplace_back(describe_order(catalog, order))["target_id"] = order.target;
  }
  for (const WitnessStatus& witness : status.authority.witnesses) {
    json["witnesses"].push_back({{"name", catalog.get_node_name(witness.node)}, {"reachable", witness.is_heard}});
  }
  for (const SubstationLinkStatus& link : status.substations) {
    json["substations"].push_back(
        {{"name", catalog.get_node_name(link.substation)},
         {"reachable", link.is_reachable},
         {"path_delay_ms", link.path_delay ? OrderedJson(to_milliseconds(*link.path_delay)) : OrderedJson()},
         {"alarms", list_alarms(link.alarms)},
         {"has_current_orders", link.has_current_orders},
         {"areas", std::vector(link.areas.begin(), link.areas.end())},
         {"trip_test",
          link.trip_test ? describe_test_result(catalog, link.substation, *link.trip_test) : OrderedJson()}});
  }
  json["recent_trip_tests"] = OrderedJson::array();
  for (const auto& [substation, result] : status.recent_trip_tests) {
    json["recent_trip_tests"].push_back(describe_test_result(catalog, substation, result));
  }
  for (const UnprotectedZone& unprotected : find_unprotected_zones(catalog.get_master(), status)) {
    json["unprotected_zones"].push_back(describe_unprotected_zone(catalog, unprotected));
  }
  add_core_status(catalog, status, json);
  return json;
}

OrderedJson make_status_json(const SubstationConfig& config, const SubstationStatus& status) {
  OrderedJson json = describe_node(config.name, config.areas.front().id, status.epoch, status);
  json["witness"] = status.is_witness;
  json["duplicate_node_id"] =
      status.duplicate_node ? OrderedJson(to_underlying(*status.duplicate_node)) : OrderedJson();
  return json;
}

}  // namespace wabp
