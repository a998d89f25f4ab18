#pragma once

#include "control/order_signature.hpp"
#include "monitor/master_client.hpp"

namespace wabp {

struct OrderReport {
  /// True if the order's effect was observed.
  bool is_confirmed = false;
  std::string text;
};

/// Dates and signs `order`, submits it to the masters of its area, and waits up to `timeout` for its effect: every
/// concerned substation has applied it or passed the trip test, or the other master holds authority.
OrderReport execute_order(const MasterClients& masters, OperatorOrder order, const OperatorKey& key, Duration timeout);

}  // namespace wabp
