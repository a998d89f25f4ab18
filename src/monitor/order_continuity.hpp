#pragma once

#include <filesystem>
#include <set>

#include "planner/plan.hpp"

namespace wabp {

/// Throws InputError if a block or shadow order that is in force under the node files in `directory` would not cover
/// the same plant under `plan`, if plant would enter or leave shadow mode, or if the orders of an area where that may
/// be so cannot be read. `renumbered_zones` are the permanent ids of the circuits whose names may have passed to
/// others. Returns the areas that lose a zone while they are in shadow mode without an order.
std::set<AreaId> check_order_continuity(const std::filesystem::path& directory, const Plan& plan,
                                        const std::set<ZoneId>& renumbered_zones);

}  // namespace wabp
