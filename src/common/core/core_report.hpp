#pragma once

#include <cstdint>
#include <vector>

#include "common/core/config.hpp"

namespace wabp {

enum class CoreCondition : std::uint8_t {
  single_core,
  first_core_failed,
  second_core_failed,
  locked_out,
  trip_input_failed,
  /// Only the first terminal has it. The substation has just started, so any breaker may have a lockout.
  lockouts_unknown
};

/// The conditions of the CT cores and breakers of the terminals of list_reported_terminals(). Normally empty.
struct CoreReport {
  /// For each CoreCondition in turn, one bit for each terminal. Trailing zero bytes are omitted.
  StaticVector<std::uint8_t, 255> bytes;

  /// Only counts an overflow past the capacity, which holds every condition of 407 terminals.
  void add_condition(CoreCondition condition, std::size_t terminal_index, std::size_t terminal_count);
  bool has_condition(CoreCondition condition, std::size_t terminal_index, std::size_t terminal_count) const;
};

/// Returns, in ascending order, the terminals at `substation` that those of `zones` in `area` measure. A master and a
/// substation with the same zone digest get the same list.
std::vector<TerminalId> list_reported_terminals(const std::vector<ZoneConfig>& zones, AreaId area, NodeId substation);

}  // namespace wabp
