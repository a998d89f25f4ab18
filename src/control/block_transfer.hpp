#pragma once

#include "control/order_table.hpp"

namespace wabp {

/// Returns the latest order on a zone or breaker among `tables`, or nullptr. Of two with one time, a block is the
/// later. A block that is not in force, because it was made for other plant, does not count.
const SignedOrder* find_latest_order(std::span<const OrderTable* const> tables, OrderScope scope, std::uint32_t target);

// Each transfer adds to `destination` the blocks that only others of `tables` hold, and the orders that end those. A
// block thus follows its plant into an area that a rollout lets trip it. None allocates.

/// For the block of one zone or breaker. `area` is that of `destination`.
void transfer_target_block(std::span<const OrderTable* const> tables, OrderScope scope, std::uint32_t target,
                           AreaId area, OrderTable& destination);
/// For the blocks and shadow modes of the areas that `zone` has left.
void transfer_inherited_orders(std::span<const OrderTable* const> tables, const ZoneConfig& zone,
                               OrderTable& destination);
/// Both of these, for `zone` and each of its breakers.
void transfer_blocks(std::span<const OrderTable* const> tables, const ZoneConfig& zone, OrderTable& destination);

}  // namespace wabp
