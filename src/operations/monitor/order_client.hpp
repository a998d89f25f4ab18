#pragma once

#include "operations/monitor/order_recipients.hpp"
#include "protocol/orders/order_signature.hpp"

namespace wabp {

struct OrderReport {
  /// True if the order's effect was observed.
  bool is_confirmed = false;
  std::string text;
  /// Of a block or shadow order: the substations with a breaker that it concerns in the running area.
  std::size_t concerned_count = 0;
  /// The areas whose commands those substations execute. Empty if they have not reported them.
  std::set<AreaId> commanding_areas;
  /// The masters that have seen a write quorum store it.
  OrderRecipients storing_masters;
  /// See OrderProgress::is_moved. Such an order binds only if a rollout has saved it too.
  bool is_moved = false;
  /// An area refused it for another reason than an unknown target, or its target is other plant there.
  bool is_rejected = false;
};

/// Learns each step of an order as soon as the client sees it.
struct OrderObserver {
  std::function<void(NodeId master)> on_accepted = [](NodeId) {};
  /// The master has synced the order to its log.
  std::function<void(NodeId master)> on_logged = [](NodeId) {};
  std::function<void()> on_confirmed = [] {};
};

/// Signs `order`, submits it to the masters of its area, and waits up to `timeout` for its effect: a write quorum has
/// stored it and every concerned substation has applied it, every path has passed the trip test, or the other master
/// holds authority. An order without `issued_at` gets the present time.
OrderReport execute_order(const MasterClients& masters, OperatorOrder order, const OperatorKey& key, Duration timeout,
                          const OrderObserver& observer = {});

/// The same, for the masters of the order's area among `recipients`.
OrderReport execute_order(const MasterClients& masters, OrderRecipients recipients, OperatorOrder order,
                          const OperatorKey& key, Duration timeout, const OrderObserver& observer = {});

}  // namespace wabp
