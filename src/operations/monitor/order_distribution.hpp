#pragma once

#include "operations/monitor/order_client.hpp"
#include "operations/monitor/order_targets.hpp"

namespace wabp {

/// Gives the action and reason of `order` to every area that can trip `target` by the client's files or by the running
/// nodes, and an unblock also to every area that holds the block. It is confirmed only once each of them has confirmed
/// it; see also OrderReport::is_moved. Throws InputError if no area has the target or its block.
/// `former_masters` is as for lift_inherited_orders().
OrderReport distribute_order(const MasterClients& masters, const MasterClients& former_masters, OperatorOrder order,
                             const OrderTarget& target, const OperatorKey& key, Duration timeout);

}  // namespace wabp
