#pragma once

#include "protocol/orders/rollout_state.hpp"

// The orders on a target's predecessors, and the copies that precede the reversal of such an order.

namespace wabp {

/// Returns an order with the scope of `order` on each predecessor that `zone` lists for its target. That on an
/// unmatched one has kRemovedTargetOwnershipId.
std::vector<OperatorOrder> list_predecessor_orders(const ZoneConfig& zone, const OperatorOrder& order);

/// Returns a copy of `order` for its successor `target` in `zones`.
OperatorOrder make_successor_copy(const OperatorOrder& order, std::uint32_t target,
                                  const std::vector<ZoneConfig>& zones);

/// Returns a copy of `order` that binds none of its successors in `zones`, but its own target when that returns or is
/// replaced later. Returns nullopt unless that target is an unmatched predecessor.
std::optional<OperatorOrder> make_removed_target_copy(const OperatorOrder& order, const std::vector<ZoneConfig>& zones);

}  // namespace wabp
