#include "common/core/config.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <boost/crc.hpp>

#include "common/core/errors.hpp"

namespace wabp {

SubstationSet get_substations(const std::vector<ZoneTerminal>& terminals) {
  SubstationSet substations;
  for (const ZoneTerminal& terminal : terminals) {
    const auto position = std::lower_bound(substations.begin(), substations.end(), terminal.substation);
    if (position != substations.end() && *position == terminal.substation) {
      continue;
    }
    if (substations.size() == kMaxTargetSubstations) {
      throw InputError(fmt::format("the zone of terminal {} spans more than {} substations",
                                   to_underlying(terminal.terminal), kMaxTargetSubstations));
    }
    substations.insert(position, terminal.substation);
  }
  return substations;
}

SubstationSet get_far_substations(const DeadStationConfig& station) {
  std::vector<ZoneTerminal> terminals;
  std::ranges::transform(station.far_terminals, std::back_inserter(terminals), [](const FarTerminal& far) {
    return ZoneTerminal{far.terminal, far.substation};
  });
  return get_substations(terminals);
}

BreakerDigest compute_breaker_digest(const ZoneConfig& zone) {
  constexpr std::uint32_t kPolynomial = 0x864CFB;
  constexpr std::uint32_t kInitialRemainder = 0xB704CE;
  boost::crc_optimal<24, kPolynomial, kInitialRemainder> crc;
  for (const ZoneTerminal& breaker : zone.breakers) {
    crc.process_bytes(&breaker.terminal, sizeof breaker.terminal);
  }
  const std::uint32_t checksum = crc.checksum();
  return {static_cast<std::uint8_t>(checksum), static_cast<std::uint8_t>(checksum >> 8U),
          static_cast<std::uint8_t>(checksum >> 16U)};
}

double get_base_kv(const SubstationConfig& config, const TerminalConfig& terminal) {
  return std::ranges::find(config.buses, terminal.bus, &BusConfig::id)->base_kv;
}

std::size_t find_terminal_index(const SubstationConfig& config, TerminalId terminal) {
  return std::ranges::find(config.terminals, terminal, &TerminalConfig::id) - config.terminals.begin();
}

std::vector<std::size_t> find_end_terminals(const SubstationConfig& config, TerminalId terminal) {
  std::vector<TerminalId> terminals{terminal};
  for (const ZoneConfig& zone : config.zones) {
    for (const ZoneEnd& end : zone.get_ends()) {
      if (std::ranges::count(end.terminals, terminal) > 0) {
        terminals = end.terminals;
      }
    }
  }
  std::vector<std::size_t> indexes(terminals.size());
  std::ranges::transform(terminals, indexes.begin(), [&](TerminalId id) { return find_terminal_index(config, id); });
  return indexes;
}

bool is_master(const AreaConfig& area, NodeId node) { return area.masters[0] == node || area.masters[1] == node; }

bool is_served(const AreaConfig& area, NodeId node) {
  return std::ranges::count(area.substations, node) > 0 || std::ranges::count(area.tie_substations, node) > 0;
}

std::size_t get_master_index(const AreaConfig& area, NodeId master) { return area.masters[0] == master ? 0 : 1; }

NodeId get_peer_master(const AreaConfig& area, NodeId master) {
  return area.masters[1 - get_master_index(area, master)];
}

NodeId get_epoch_master(const AreaConfig& area, Epoch epoch) { return area.masters[to_underlying(epoch) % 2]; }

}  // namespace wabp
