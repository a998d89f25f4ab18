#include "operations/admin/core_status.hpp"

#include <set>

namespace wabp {
namespace {

/// Maps each terminal to the name of its line or transformer, or for a feeder to that of its bus.
std::map<TerminalId, std::string_view> list_element_names(const std::vector<ZoneConfig>& zones) {
  std::map<TerminalId, std::string_view> names;
  for (const ZoneConfig& zone : zones) {
    for (const ZoneTerminal& terminal : zone.terminals) {
      if (zone.kind == ZoneKind::bus) {
        names.try_emplace(terminal.terminal, zone.name);
      } else if (zone.kind != ZoneKind::breaker_failure) {
        names[terminal.terminal] = zone.name;
      }
    }
  }
  return names;
}

}  // namespace

void add_core_status(const AreaCatalog& catalog, const MasterStatus& status, OrderedJson& json) {
  const MasterConfig& config = catalog.get_master();
  std::map<TerminalId, std::string_view> element_names = list_element_names(config.zones);
  for (const char* key : kTerminalListKeys) {
    json[key] = OrderedJson::array();
  }
  for (const SubstationLinkStatus& link : status.substations) {
    if (link.cores.bytes.empty() || !link.is_reachable || link.has_config_mismatch) {
      continue;
    }
    const std::vector<TerminalId> terminals = list_reported_terminals(config.zones, config.area.id, link.substation);
    for (std::size_t index = 0; index < terminals.size(); ++index) {
      OrderedJson row = {{"substation", catalog.get_node_name(link.substation)},
                         {"terminal", catalog.get_terminal_name(terminals[index])},
                         {"zone", element_names[terminals[index]]}};
      for (const auto& [condition, key] : {std::pair(CoreCondition::single_core, kSingleCoreKey),
                                           {CoreCondition::locked_out, kLockoutsKey},
                                           {CoreCondition::trip_input_failed, kFailedTripInputsKey}}) {
        if (link.cores.has_condition(condition, index, terminals.size())) {
          json[key].push_back(row);
        }
      }
      for (const auto& [condition, number] :
           {std::pair(CoreCondition::first_core_failed, 1), {CoreCondition::second_core_failed, 2}}) {
        if (link.cores.has_condition(condition, index, terminals.size())) {
          row["core"] = number;
          json[kFailedCoresKey].push_back(row);
        }
      }
    }
  }
}

void merge_core_status(const std::vector<OrderedJson>& statuses, OrderedJson& summary) {
  for (const char* key : kTerminalListKeys) {
    std::set<std::string> listed_rows;
    summary[key] = OrderedJson::array();
    for (const OrderedJson& status : statuses) {
      std::ranges::copy_if(status.at(key), std::back_inserter(summary[key]),
                           [&](const OrderedJson& row) { return listed_rows.insert(row.dump()).second; });
    }
  }
}

}  // namespace wabp
