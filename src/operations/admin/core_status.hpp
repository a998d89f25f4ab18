#pragma once

#include "node/master/master_status.hpp"
#include "operations/history/decision_record.hpp"

namespace wabp {

/// The keys of the lists of terminals in the status of a master and in the summary of an area.
inline constexpr const char* kSingleCoreKey = "single_core_terminals";
inline constexpr const char* kFailedCoresKey = "failed_cores";
inline constexpr const char* kLockoutsKey = "locked_out_breakers";
inline constexpr const char* kFailedTripInputsKey = "failed_trip_inputs";
inline constexpr std::array kTerminalListKeys{kSingleCoreKey, kFailedCoresKey, kLockoutsKey, kFailedTripInputsKey};

/// Adds the lists to `json`. They omit each substation that is unreachable or has other zones than the master.
void add_core_status(const AreaCatalog& catalog, const MasterStatus& status, OrderedJson& json);

/// Sets the lists of `summary` to the union of those of `statuses`.
void merge_core_status(const std::vector<OrderedJson>& statuses, OrderedJson& summary);

}  // namespace wabp
