#include "common/core/core_report.hpp"

#include <climits>
#include <set>

#include "common/core/capacity.hpp"

namespace wabp {

void CoreReport::add_condition(CoreCondition condition, std::size_t terminal_index, std::size_t terminal_count) {
  const std::size_t bit = to_underlying(condition) * terminal_count + terminal_index;
  if (bit / CHAR_BIT < decltype(bytes)::static_capacity) {
    bytes.resize(std::max(bytes.size(), bit / CHAR_BIT + 1));
    bytes[bit / CHAR_BIT] |= 1U << bit % CHAR_BIT;
  } else {
    count_overflow(Capacity::core_report);
  }
}

bool CoreReport::has_condition(CoreCondition condition, std::size_t terminal_index, std::size_t terminal_count) const {
  const std::size_t bit = to_underlying(condition) * terminal_count + terminal_index;
  return bit / CHAR_BIT < bytes.size() && (bytes[bit / CHAR_BIT] >> bit % CHAR_BIT & 1U) != 0;
}

std::vector<TerminalId> list_reported_terminals(const std::vector<ZoneConfig>& zones, AreaId area, NodeId substation) {
  std::set<TerminalId> terminals;
  for (const ZoneConfig& zone : zones) {
    for (const ZoneTerminal& terminal : zone.terminals) {
      if (zone.area == area && terminal.substation == substation) {
        terminals.insert(terminal.terminal);
      }
    }
  }
  return {terminals.begin(), terminals.end()};
}

}  // namespace wabp
