#pragma once

#include <map>

#include "testbed/scenario/target_resolver.hpp"

namespace wabp {

/// Turns the order actions of a scenario into operators' orders.
class OrderController {
 public:
  OrderController(const Plan& plan, Testbed& testbed, TargetResolver& resolver, Random& random)
      : plan_(plan), testbed_(testbed), resolver_(resolver), random_(random) {}

  /// Sends one occurrence's orders and returns them. `at` is its scenario time. Throws PlacementError.
  std::vector<OperatorOrder> start_action(std::size_t event_index, const OrderEvent& event, AreaId area, Duration at,
                                          Timestamp now);
  /// Sends the reversal of each of `orders` to both masters.
  void reverse_orders(std::size_t event_index, std::vector<OperatorOrder> orders, Timestamp now);

 private:
  std::vector<OperatorOrder> resolve_target(const OrderEvent& event, AreaId area, Duration at);
  TerminalId resolve_terminal(const OrderEvent& event, AreaId area, Duration at);
  void send_order(std::size_t event_index, OperatorOrder order, const NodeSelector& masters, Timestamp now);

  const Plan& plan_;
  Testbed& testbed_;
  TargetResolver& resolver_;
  Random& random_;
  /// For each area, one order on each setting that its events have blocked since the last `unblock` of `all`.
  std::map<AreaId, std::vector<OperatorOrder>> blocks_;
  Timestamp last_issued_at_;
};

}  // namespace wabp
