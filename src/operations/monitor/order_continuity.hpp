#pragma once

#include <filesystem>
#include <set>

#include "operations/monitor/master_client.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns every order that the masters of `area` have logged, or nullopt if `masters` lack the area or it has never
/// run. Throws std::runtime_error if no log is known to be up to date.
std::optional<std::vector<OperatorOrder>> fetch_logged_orders(const MasterClients& masters, AreaId area);

/// Throws InputError if a block that is in force under the running files of `directory` would not cover the same plant
/// under `plan`, if plant would enter or leave shadow mode, or if the orders of an area where that may be so cannot be
/// read. `renumbered_zones` are the permanent ids of the circuits whose names may have passed to others.
void check_order_continuity(const std::filesystem::path& directory, const Plan& plan,
                            const std::set<ZoneId>& renumbered_zones);

}  // namespace wabp
