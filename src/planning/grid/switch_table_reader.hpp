#pragma once

#include "planning/grid/station_tables.hpp"

namespace wabp {

inline constexpr ColumnNames kBreakersFile = "breakers|breaker|circuit breakers|switches";

/// Reads breakers.csv, if there is one, and gives the buses that switches join one voltage. Call it before reading the
/// branches. Returns the buses whose switches are all out of service, each with the origin of one such row. Throws
/// InputError.
std::map<BusIndex, std::string> read_switch_table(const TableSet& tables, const StationTables& stations,
                                                  GridDraft& draft);

}  // namespace wabp
