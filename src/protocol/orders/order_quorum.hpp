#pragma once

#include <algorithm>

#include "common/core/config.hpp"

namespace wabp {

/// Quorums among an area's own substations. journal/order-quorums.md derives them.
struct OrderQuorums {
  explicit OrderQuorums(const AreaConfig& area)
      : substation_count(area.substations.size()),
        write_count(2 * substation_count / 3 + 1),
        log_read_count(substation_count / 2 + 1),
        recovered_read_count(std::min(substation_count - write_count + 2, log_read_count)) {}

  std::size_t substation_count;
  /// Must hold an order on disk before it is confirmed.
  std::size_t write_count;
  /// A recovery needs the orders of this many that have read their logs, which may be old or empty. At least two of
  /// them, and more than a sixth of the area, have stored each confirmed order.
  std::size_t log_read_count;
  /// Or it needs the orders of this many that have recovered.
  std::size_t recovered_read_count;
};

/// Returns how long after it has applied an order a master answers that it has accepted it. By then its earlier
/// commands and staged decisions have expired.
constexpr Duration get_acceptance_delay(const TimingSettings& timing) { return timing.command_deadline + 1ms; }

}  // namespace wabp
