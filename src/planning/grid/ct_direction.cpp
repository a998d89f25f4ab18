#include "planning/grid/ct_direction.hpp"

#include <fmt/core.h>
#include <algorithm>

namespace wabp {

std::string describe_ct_direction(const SubstationConfig& config, const TerminalConfig& terminal) {
  const auto get_bus = [&](BusId id) { return *std::ranges::find(config.buses, id, &BusConfig::id); };
  const BusConfig bus = get_bus(terminal.bus);
  if (bus.main_busbar && terminal.busbar) {
    return fmt::format("from {} to {}", bus.name, get_bus(*terminal.busbar).name);
  }
  for (const ZoneConfig& zone : config.zones) {
    if (std::ranges::count(zone.terminals, terminal.id, &ZoneTerminal::terminal) == 0) {
      continue;
    }
    if (zone.is_junction_feeder == true) {
      return "into " + bus.name;
    }
    if (zone.kind == ZoneKind::bus) {
      return "away from " + zone.name;
    }
  }
  return "away from " + bus.name;
}

}  // namespace wabp
