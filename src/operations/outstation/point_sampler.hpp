#pragma once

#include "node/master/master_status.hpp"
#include "operations/events/fault_tracker.hpp"
#include "operations/outstation/point_table.hpp"

namespace wabp {

/// Returns the points that are on, in ascending order. `summary` is the result of summarize_area() for `status`.
std::vector<PointAddress> list_on_addresses(const AreaCatalog& catalog, const MasterStatus& status,
                                            const OrderedJson& summary);

/// Returns the points that may be on although `status` does not show it, in ascending order: the lockouts of the
/// substations that do not report theirs, the last alarms of the unreachable ones, and all that depends on a holder or
/// on orders that the master does not know.
std::vector<PointAddress> list_unknown_addresses(const AreaCatalog& catalog, const MasterStatus& status,
                                                 const OrderedJson& summary);

/// Omits a point that the previous outcome of the row has pulsed.
std::vector<PointAddress> list_pulse_addresses(const ZoneConfig& zone, const FaultEvent& event);

}  // namespace wabp
