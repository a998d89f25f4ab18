#include "operations/admin/status_json.hpp"

#include "operations/admin/core_status.hpp"
#include "operations/history/audit_trail.hpp"
#include "operations/history/text_formats.hpp"
#include "protocol/orders/order_table.hpp"
#include "protocol/orders/target_location.hpp"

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
             return covers_breaker(order, zone, breaker.terminal);
           });
  });
}

OrderedJson describe_recent_orders(const AreaCatalog& catalog, const std::vector<OrderProgress>& orders) {
  OrderedJson descriptions = OrderedJson::array();
  for (const OrderProgress& order : orders) {
    if (order.order_id != 0) {
      descriptions.push_back({{"id", std::to_string(order.order_id)},
                              {"superseded", order.is_superseded},
                              {"moved", order.is_moved},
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

/// Omits the orders for other plant, and adds one for the other direction of each blocked breaker failure.
std::vector<OperatorOrder> list_effective_orders(const MasterConfig& config, const MasterStatus& status) {
  std::vector<OperatorOrder> orders = status.active_orders;
  std::erase_if(orders, [&](const OperatorOrder& order) { return targets_other_plant(order, config.zones); });
  for (const OperatorOrder& order : std::vector(orders)) {
    for (const ZoneConfig& zone : config.zones) {
      const bool is_bound = order.scope == OrderScope::zone && covers_zone(order, zone);
      if (const ZoneConfig* opposite = is_bound ? find_opposite_zone(zone, config.zones) : nullptr) {
        orders.push_back({.action = order.action,
                          .scope = order.scope,
                          .target = to_underlying(opposite->id),
                          .zone_generation = opposite->generation.value_or(0)});
      }
    }
  }
  return orders;
}

/// Returns the default value if `values` has no entry at `index`.
template <class T>
T get_zone_value(const std::vector<T>& values, std::size_t index) {
  return index < values.size() ? values[index] : T{};
}

std::string_view get_failure_name(DryRunVerdict failure) {
  switch (failure.verdict) {
    case Verdict::past_deadline:
      return kNoTimelyPath;
    case Verdict::stale_epoch:
      return get_name(Verdict::unproven_epoch);
    case Verdict::incomplete_evidence:
      return get_name(RefusalReason::missing_frames);
    case Verdict::forged_evidence:
      return "key_mismatch";
    case Verdict::rule_not_satisfied:
      return failure.has_unmetered_feeder ? "unmetered_feeder" : "single_core";
    case Verdict::blocked:
      return get_name(Verdict::orders_unknown);
    default:
      return get_name(failure.verdict);
  }
}

/// Returns a row with the inhibitions that the master's own orders give `zone`.
UnprotectedZone find_inhibitions(const ZoneConfig& zone, std::size_t zone_index, const MasterStatus& status,
                                 const std::vector<OperatorOrder>& orders) {
  UnprotectedZone row{.zone = &zone,
                      .inhibition = get_zone_value(status.zone_ownerships, zone_index).inhibition,
                      .is_blocked = is_blocked(zone, orders)};
  const bool awaits_rollout = row.inhibition && row.inhibition != Alarm::shadow_mode;
  const auto is_own_shadow_order = [&](const OperatorOrder& order) {
    return order.action == OrderAction::shadow_on && order.scope == OrderScope::zone && covers_zone(order, zone);
  };
  row.is_in_shadow_mode = status.is_area_in_shadow_mode || row.inhibition == Alarm::shadow_mode ||
                          (awaits_rollout && std::ranges::any_of(status.active_orders, is_own_shadow_order));
  if (!awaits_rollout && (row.is_blocked || row.is_in_shadow_mode)) {
    row.inhibition = row.is_blocked ? Alarm::operator_block : Alarm::shadow_mode;
  }
  return row;
}

void set_failure(UnprotectedZone& row, std::string_view name, const SubstationSet& substations) {
  if (row.health == kHealthy) {
    row.health = name;
    row.substations = substations;
  }
}

/// Adds the `verdict` of `substations` to `row`. `own_row` is the result of find_inhibitions().
void add_verdict(UnprotectedZone& row, const UnprotectedZone& own_row, DryRunVerdict verdict,
                 const SubstationSet& substations, const MasterStatus& status) {
  // A lasting block that the master lacks is one that the substation cannot verify the end of, or the master the start.
  const bool is_lasting_block = verdict.verdict == Verdict::blocked && !status.has_recent_order;
  if (!verdict.is_healthy() || (is_lasting_block && !own_row.inhibition)) {
    set_failure(row, get_failure_name(verdict), substations);
  } else if (is_inhibited(verdict.verdict)) {
    const bool is_shadow = verdict.verdict == Verdict::shadow;
    if (!row.inhibition) {
      row.inhibition = is_shadow ? Alarm::shadow_mode : Alarm::operator_block;
      set_failure(row, kHealthy, substations);
    }
    row.is_in_shadow_mode |= is_shadow;
    // A substation also answers `blocked` for a zone that awaits a rollout.
    row.is_blocked |= verdict.verdict == Verdict::partly_blocked || row.inhibition == Alarm::operator_block;
  }
}

/// Returns `own_row`, the result of find_inhibitions(), with the first failure on the way of a trip.
UnprotectedZone assess_zone(const UnprotectedZone& own_row, std::size_t zone_index, const MasterStatus& status,
                            const std::set<NodeId>& small_mtu_substations) {
  UnprotectedZone row = own_row;
  if (const std::optional<ZoneImpairment>& impairment = status.zones[zone_index]) {
    set_failure(row, get_name(impairment->reason), impairment->substations);
  }
  for (const auto& [substation, verdict] : get_zone_value(status.breaker_verdicts, zone_index)) {
    add_verdict(row, own_row, verdict, {substation}, status);
  }
  for (const ZoneTerminal& member : row.zone->dead_station ? row.zone->breakers : row.zone->terminals) {
    if (small_mtu_substations.contains(member.substation)) {
      set_failure(row, get_name(Alarm::small_path_mtu), {member.substation});
    }
  }
  if (const DryRunVerdict peer_verdict = get_zone_value(status.peer_verdicts, zone_index);
      is_path_failure(row.health) && peer_verdict.is_healthy()) {
    row.health = kHealthy;
    row.substations.clear();
    add_verdict(row, own_row, peer_verdict, {}, status);
  }
  return row;
}

}  // namespace

bool is_path_failure(std::string_view health) {
  return health == get_name(RefusalReason::missing_frames) || health == kNoTimelyPath ||
         health == get_name(Alarm::small_path_mtu);
}

std::vector<UnprotectedZone> find_unprotected_zones(const MasterConfig& config, const MasterStatus& status) {
  std::set<NodeId> small_mtu_substations;
  for (const SubstationLinkStatus& link : status.substations) {
    if (link.has_small_path_mtu) {
      small_mtu_substations.insert(link.substation);
    }
  }
  const std::vector<OperatorOrder> orders = list_effective_orders(config, status);
  std::vector<UnprotectedZone> rows;
  for (std::size_t index = 0; index < status.zones.size(); ++index) {
    const UnprotectedZone row =
        assess_zone(find_inhibitions(config.zones[index], index, status, orders), index, status, small_mtu_substations);
    if (row.get_reason() != kHealthy) {
      rows.push_back(row);
    }
  }
  return rows;
}

OrderedJson describe_unprotected_zone(const AreaCatalog& catalog, const UnprotectedZone& unprotected) {
  return {{"zone_id", to_underlying(unprotected.zone->id)},
          {"zone", unprotected.zone->name},
          {"kind", get_name(unprotected.zone->kind)},
          {"reason", unprotected.get_reason()},
          {"health", unprotected.health},
          {"inhibition", unprotected.inhibition ? OrderedJson(get_name(*unprotected.inhibition)) : OrderedJson()},
          {"blocked", unprotected.is_blocked},
          {"shadow", unprotected.is_in_shadow_mode},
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
               {"fit", status.authority.is_healthy},
               {"peer_fit", status.authority.is_peer_healthy},
               {"lease_ms", to_milliseconds(status.authority.lease.grant_margin)},
               {"failure_timeout_ms", to_milliseconds(status.authority.lease.failure_timeout)},
               {"host_loss_on_time", status.authority.lease.is_host_loss_on_time},
               {"peer_log_alarms", list_alarms(status.peer_log_alarms)},
               {"duplicate_node",
                status.duplicate_node ? OrderedJson(catalog.get_node_name(*status.duplicate_node)) : OrderedJson()},
               {"unsaved_decisions", status.log.unsaved_decision_count},
               {"history_complete", is_stored_history_complete(status.log)},
               {"covered_until", format_time(status.covered_until)},
               {"corrected_time", format_time(status.time - status.clock_error)},
               {"extended_entry_end", format_time(status.extended_entry_end)},
               {"has_ownership_order", status.has_ownership_order()},
               {"key_ring_digest", status.key_ring_digest},
               {"zone_count", status.zones.size()},
               {"witnesses", OrderedJson::array()},
               {"active_orders", OrderedJson::array()},
               {"recent_orders", describe_recent_orders(catalog, status.recent_orders)},
               {"substations", OrderedJson::array()},
               {"unprotected_zones", OrderedJson::array()}});
  for (OperatorOrder order : status.active_orders) {
    order.area = catalog.get_area().id;  // Release 0.6.0 passed orders to other areas.
    json["active_orders"].push_back(describe_order(catalog, order));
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
         {"network_count", link.has_second_network ? 2 : 1},
         {"path_delay_ms", link.path_delay ? OrderedJson(to_milliseconds(*link.path_delay)) : OrderedJson()},
         {"alarms", list_alarms(link.alarms)},
         {"key_ring_digest",
          link.is_reachable && link.key_ring_digest != 0 ? OrderedJson(link.key_ring_digest) : OrderedJson()},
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
