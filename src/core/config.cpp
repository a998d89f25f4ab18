#include "core/config.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "core/errors.hpp"

namespace wabp {

SubstationSet get_substations(const std::vector<ZoneTerminal>& terminals) {
  SubstationSet substations;
  for (const ZoneTerminal& terminal : terminals) {
    const auto position = std::lower_bound(substations.begin(), substations.end(), terminal.substation);
    if (position != substations.end() && *position == terminal.substation) {
      continue;
    }
    if (substations.size() == kMaxZoneSubstations) {
      throw InputError(fmt::format("the zone of terminal {} spans more than {} substations",
                                   to_underlying(terminal.terminal), kMaxZoneSubstations));
    }
    substations.insert(position, terminal.substation);
  }
  return substations;
}

double get_base_kv(const SubstationConfig& config, const TerminalConfig& terminal) {
  return std::ranges::find(config.buses, terminal.bus, &BusConfig::id)->base_kv;
}

bool is_master(const AreaConfig& area, NodeId node) { return area.masters[0] == node || area.masters[1] == node; }

std::size_t get_master_index(const AreaConfig& area, NodeId master) { return area.masters[0] == master ? 0 : 1; }

NodeId get_peer_master(const AreaConfig& area, NodeId master) {
  return area.masters[1 - get_master_index(area, master)];
}

NodeId get_epoch_master(const AreaConfig& area, Epoch epoch) { return area.masters[to_underlying(epoch) % 2]; }

}  // namespace wabp
