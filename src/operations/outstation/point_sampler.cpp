#include "operations/outstation/point_sampler.hpp"

#include "operations/events/master_event_log.hpp"

namespace wabp {
namespace {

class AddressList : public std::vector<PointAddress> {
 public:
  void add_if(PointAddress address, bool condition) {
    if (condition) {
      push_back(address);
    }
  }
};

void add_area_points(const AreaCatalog& catalog, const OrderedJson& summary, AddressList& addresses) {
  const auto is_holder = [&](NodeId master) { return summary["holder"] == catalog.get_node_name(master); };
  addresses.add_if(get_address(AreaSignal::area_protected), summary["state"] == "protected");
  addresses.add_if(get_address(AreaSignal::area_degraded), summary["state"] == "degraded");
  addresses.add_if(get_address(AreaSignal::area_unprotected), summary["state"] == "unprotected");
  addresses.add_if(get_address(AreaSignal::primary_is_holder), is_holder(catalog.get_area().masters[0]));
  addresses.add_if(get_address(AreaSignal::standby_is_holder), is_holder(catalog.get_area().masters[1]));
  addresses.add_if(get_address(AreaSignal::this_master_is_holder), is_holder(catalog.get_master().id));
  for (const OrderedJson& row : summary["alarms"]) {
    addresses.push_back(get_address(parse_enum<Alarm>(row["alarm"].get<std::string>()).value()));
  }
}

void add_zone_points(const AreaCatalog& catalog, const OrderedJson& summary, AddressList& addresses) {
  std::set<ZoneId> unprotected_zones;
  for (const OrderedJson& row : summary["unprotected_zones"]) {
    const ZoneConfig& zone = *catalog.find_zone(*unprotected_zones.insert(row["zone_id"].get<ZoneId>()).first);
    addresses.add_if(get_address(zone, ZoneSignal::zone_healthy), row["health"] == "healthy");
    addresses.add_if(get_address(zone, ZoneSignal::zone_blocked), row["blocked"].get<bool>());
    addresses.add_if(get_address(zone, ZoneSignal::zone_in_shadow_mode), row["shadow"].get<bool>());
  }
  std::set<std::string> locked_out_breakers;
  for (const OrderedJson& row : summary["locked_out_breakers"]) {
    locked_out_breakers.insert(row["terminal"].get<std::string>());
  }
  const auto is_locked_out = [&](const ZoneTerminal& breaker) {
    return locked_out_breakers.contains(catalog.get_terminal_name(breaker.terminal));
  };
  for (const ZoneConfig& zone : catalog.get_master().zones) {
    addresses.add_if(get_address(zone, ZoneSignal::zone_locked_out),
                     !locked_out_breakers.empty() && std::ranges::any_of(zone.breakers, is_locked_out));
    for (const ZoneSignal signal : {ZoneSignal::zone_protected, ZoneSignal::zone_healthy}) {
      addresses.add_if(get_address(zone, signal), !unprotected_zones.contains(zone.id));
    }
  }
}

ZoneSignal get_pulse_signal(std::string_view outcome) {
  const std::map<std::string_view, ZoneSignal> signals{
      {get_name(Outcome::on_time), ZoneSignal::tripped},
      {get_name(Outcome::inhibited), ZoneSignal::trip_inhibited},
      {"refused", ZoneSignal::fault_refused},
      {get_name(RefusalReason::cleared_by_main), ZoneSignal::cleared_by_main}};
  const auto signal = signals.find(outcome);
  return signal != signals.end() ? signal->second : ZoneSignal::trip_missed;
}

}  // namespace

std::vector<PointAddress> list_on_addresses(const AreaCatalog& catalog, const MasterStatus& status,
                                            const OrderedJson& summary) {
  AddressList addresses;
  add_area_points(catalog, summary, addresses);
  for (const SubstationLinkStatus& link : status.substations) {
    addresses.add_if(get_address(link.substation, SubstationSignal::substation_reachable), link.is_reachable);
    addresses.add_if(get_address(link.substation, SubstationSignal::substation_alarm),
                     get_substation_alarms(link, {}) != AlarmSet{});
  }
  add_zone_points(catalog, summary, addresses);
  std::ranges::sort(addresses);
  return addresses;
}

std::vector<PointAddress> list_unknown_addresses(const AreaCatalog& catalog, const MasterStatus& status,
                                                 const OrderedJson& summary) {
  std::set<NodeId> unknown_substations;
  AlarmSet last_alarms;
  for (const SubstationLinkStatus& link : status.substations) {
    if (!link.is_reachable || link.has_config_mismatch || link.has_unknown_lockouts) {
      unknown_substations.insert(link.substation);
    }
    if (!link.is_reachable) {
      last_alarms.bits |= get_substation_alarms({.is_reachable = true, .alarms = link.alarms}, {}).bits;
    }
  }
  AddressList addresses;
  for_each_enumerator<Alarm>([&](Alarm alarm) { addresses.add_if(get_address(alarm), last_alarms.contains(alarm)); });
  const bool is_state_unknown = summary["state"] == "unknown";
  const bool is_primary = catalog.get_master().id == catalog.get_area().masters[0];
  for (const AreaSignal signal : {AreaSignal::area_protected, AreaSignal::area_degraded, AreaSignal::area_unprotected,
                                  is_primary ? AreaSignal::standby_is_holder : AreaSignal::primary_is_holder}) {
    addresses.add_if(get_address(signal), is_state_unknown);
  }
  const auto is_unknown = [&](const ZoneTerminal& breaker) { return unknown_substations.contains(breaker.substation); };
  for (const ZoneConfig& zone : catalog.get_master().zones) {
    addresses.add_if(get_address(zone, ZoneSignal::zone_locked_out), std::ranges::any_of(zone.breakers, is_unknown));
    for (const ZoneSignal signal : {ZoneSignal::zone_protected, ZoneSignal::zone_healthy}) {
      addresses.add_if(get_address(zone, signal), is_state_unknown);
    }
    for (const ZoneSignal signal : {ZoneSignal::zone_blocked, ZoneSignal::zone_in_shadow_mode}) {
      addresses.add_if(get_address(zone, signal), status.alarms.contains(Alarm::orders_unknown));
    }
  }
  std::ranges::sort(addresses);
  return addresses;
}

std::vector<PointAddress> list_pulse_addresses(const ZoneConfig& zone, const FaultEvent& event) {
  const ZoneSignal signal = get_pulse_signal(event.summary["outcome"].get<std::string>());
  AddressList addresses;
  // The breakers that no order covers have tripped.
  addresses.add_if(get_address(zone, ZoneSignal::tripped),
                   signal == ZoneSignal::trip_inhibited && !event.summary["executed_substations"].empty());
  addresses.add_if(get_address(zone, signal),
                   event.previous_outcome.empty() || get_pulse_signal(event.previous_outcome) != signal);
  return addresses;
}

}  // namespace wabp
