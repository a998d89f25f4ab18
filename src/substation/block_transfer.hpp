#pragma once

#include "control/order_table.hpp"

namespace wabp {

/// Returns the latest order on a zone or breaker among `tables`, or nullptr. Of two with one time, a block is the
/// later. A block that is not in force, because it was made for other plant, does not count.
const SignedOrder* find_latest_order(std::span<const OrderTable* const> tables, OrderScope scope, std::uint32_t target);

/// Adds to `destination` the blocks of `zone` and of its breakers that only others of `tables` hold, and the unblocks
/// that end those. A block thus follows its plant into an area that a rollout lets trip it. Does not allocate.
void transfer_blocks(std::span<const OrderTable* const> tables, const ZoneConfig& zone, OrderTable& destination);

}  // namespace wabp
