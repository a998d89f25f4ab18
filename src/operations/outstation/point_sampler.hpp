#pragma once

#include "node/master/master_status.hpp"
#include "operations/events/fault_tracker.hpp"
#include "operations/outstation/point_table.hpp"

namespace wabp {

/// Returns the points that are on, in ascending order. `summary` is the result of summarize_area() for `status`.
std::vector<PointAddress> list_on_addresses(const AreaCatalog& catalog, const MasterStatus& status,
                                            const OrderedJson& summary);

/// Returns the points that may be on although `status` does not show it, in ascending order: the lockouts of the
/// substations that do not report theirs, and the last alarms of the unreachable ones.
std::vector<PointAddress> list_unknown_addresses(const AreaCatalog& catalog, const MasterStatus& status);

/// Returns nullopt if the previous outcome of the row has pulsed the same point.
std::optional<PointAddress> find_pulse_address(const FaultEvent& event);

}  // namespace wabp
