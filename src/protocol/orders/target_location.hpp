#pragma once

#include "common/core/config.hpp"

// None of these functions allocates.

namespace wabp {

/// Returns where the zone or breaker of `order` is according to `zones`, or nullopt if they lack it.
std::optional<TargetLocation> find_target_location(const OperatorOrder& order, const std::vector<ZoneConfig>& zones);

/// Returns the value of OperatorOrder::zone_generation for an order on the target of `order` as `zones` have it.
std::uint32_t get_target_generation(const OperatorOrder& order, const std::vector<ZoneConfig>& zones);

/// Returns whether `zones` give the id of the order's target to other plant than the order was made for.
bool targets_other_plant(const OperatorOrder& order, const std::vector<ZoneConfig>& zones);

/// Returns the element of `zones` that is the other direction of the breaker failure `zone`, or nullptr. An order on
/// either inhibits both, because release 0.7.0 signed only one.
const ZoneConfig* find_opposite_zone(const ZoneConfig& zone, const std::vector<ZoneConfig>& zones);

}  // namespace wabp
