#pragma once

#include "operations/monitor/order_client.hpp"

// The orders that bind a zone or breaker as the successor of their target; see ZoneConfig::predecessors.

namespace wabp {

/// Returns a description of a predecessor that one of `recipients` runs instead of the target of `order`, or nullopt.
/// The order does not bind it. `masters` have the files for which the order was made.
std::optional<std::string> find_running_predecessor(const MasterClients& masters, const OrderRecipients& recipients,
                                                    const OperatorOrder& order);

/// Reverses the inherited orders that bind the target of `reversal` in the areas of `recipients`.
/// Their other successors get a copy first, and so stay inhibited. An order is not reversed if such a copy would not
/// bind the files of `former_masters`, to which the abort of a pending rollout returns.
OrderReport lift_inherited_orders(const MasterClients& masters, const MasterClients& former_masters,
                                  const OrderRecipients& recipients, const OperatorOrder& reversal,
                                  const OperatorKey& key, Duration timeout);

}  // namespace wabp
