#pragma once

#include <algorithm>

#include "common/core/config.hpp"

// An Epoch or a Generation is the instant at which a master selected it, so no restart reuses one. For an Epoch, that
// instant and the times in these functions include the EpochLead.

namespace wabp {

/// Returns twice the microseconds of `time`, plus `master_index`. Until the year 2112, a double holds it exactly.
template <class Serial>
Serial make_serial(Timestamp time, std::size_t master_index) {
  return Serial{2 * static_cast<std::uint64_t>(std::max(time, Timestamp{}).time_since_epoch() / 1us) + master_index};
}

/// Returns whether no clock within its error bound can have selected `serial` by `now`.
template <class Serial>
bool is_from_future(Serial serial, const AreaConfig& area, Timestamp now) {
  return serial > make_serial<Serial>(now + 2 * area.authority.clock_error_bound, 1);
}

/// Returns the instant at which a master selected `epoch`.
inline Timestamp get_selection_time(Epoch epoch) {
  return Timestamp{static_cast<std::int64_t>(to_underlying(epoch) / 2) * 1us};
}

}  // namespace wabp
