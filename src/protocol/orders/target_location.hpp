#pragma once

#include "common/core/config.hpp"

// Neither function allocates.

namespace wabp {

/// Returns where the zone or breaker of `order` is according to `zones`, or nullopt if they lack it.
std::optional<TargetLocation> find_target_location(const OperatorOrder& order, const std::vector<ZoneConfig>& zones);

/// Returns whether `zones` give the id of the order's target to other plant than the order was made for.
bool targets_other_plant(const OperatorOrder& order, const std::vector<ZoneConfig>& zones);

}  // namespace wabp
