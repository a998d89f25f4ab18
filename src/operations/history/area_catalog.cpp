#include "operations/history/area_catalog.hpp"

#include <fmt/core.h>

namespace wabp {

AreaCatalog::AreaCatalog(const MasterDaemonConfig& config) : config_(config) {
  node_names_[config.master.id] = config.master.name;
  for (const PeerAddress& peer : config.runtime.peers) {
    node_names_[peer.id] = peer.name;
  }
  for (const ZoneConfig& zone : config.master.zones) {
    zones_[zone.id] = &zone;
    for (const auto& [terminal, name] : zone.terminal_names.value_or(std::vector<TerminalName>{})) {
      terminal_names_[terminal] = name;
    }
    for (const FarTerminal& far : zone.dead_station.value_or(DeadStationConfig{}).far_terminals) {
      terminal_substations_[far.terminal] = far.substation;
    }
    for (const auto* terminals : {&zone.terminals, &zone.breakers}) {
      for (const ZoneTerminal& terminal : *terminals) {
        terminal_substations_[terminal.terminal] = terminal.substation;
      }
    }
  }
}

const ZoneConfig* AreaCatalog::find_zone(ZoneId zone) const {
  const auto found = zones_.find(zone);
  return found == zones_.end() ? nullptr : found->second;
}

std::string AreaCatalog::get_node_name(NodeId node) const {
  const auto found = node_names_.find(node);
  return found == node_names_.end() || found->second.empty() ? fmt::format("node{}", to_underlying(node))
                                                             : found->second;
}

std::string AreaCatalog::get_terminal_name(TerminalId terminal) const {
  const auto found = terminal_substations_.find(terminal);
  const auto name = terminal_names_.find(terminal);
  return fmt::format("{}/{}", found == terminal_substations_.end() ? "unknown" : get_node_name(found->second),
                     name == terminal_names_.end() ? std::to_string(to_underlying(terminal)) : name->second);
}

}  // namespace wabp
