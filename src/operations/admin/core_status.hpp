#pragma once

#include "node/master/master_status.hpp"
#include "operations/history/decision_record.hpp"

namespace wabp {

/// The keys of the lists of terminals in the status of a master and in the summary of an area.
inline constexpr const char* kSingleCoreKey = "single_core_terminals";
inline constexpr const char* kFailedCoresKey = "failed_cores";

/// Adds both lists to `json`. They omit each substation that is unreachable or has other zones than the master.
void add_core_status(const AreaCatalog& catalog, const MasterStatus& status, OrderedJson& json);

/// Sets both lists of `summary` to the union of those of `statuses`.
void merge_core_status(const std::vector<OrderedJson>& statuses, OrderedJson& summary);

}  // namespace wabp
