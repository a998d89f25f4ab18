#pragma once

#include "common/core/config.hpp"

namespace wabp {

/// Returns the blocks and shadow modes that release 0.6.0 let `zone` keep from its former areas, as orders on the zone
/// and its breakers. `orders` are all that those areas and the zone's own have logged.
std::vector<OperatorOrder> list_inherited_orders(const ZoneConfig& zone, std::vector<OperatorOrder> orders);

}  // namespace wabp
