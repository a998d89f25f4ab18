#include "protocol/orders/predecessor_orders.hpp"

#include "protocol/orders/order_table.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {

std::vector<OperatorOrder> list_predecessor_orders(const ZoneConfig& zone, const OperatorOrder& order) {
  std::vector<OperatorOrder> orders;
  const auto add_order = [&](std::uint32_t target, const auto& predecessor) {
    orders.push_back({.scope = order.scope,
                      .target = target,
                      .ownership_id = predecessor.is_unmatched.value_or(false) ? kRemovedTargetOwnershipId : 0,
                      .zone_generation = predecessor.generation});
  };
  for (const ZonePredecessor& predecessor : zone.get_predecessors()) {
    if (order.scope == OrderScope::zone && zone.id == ZoneId{order.target}) {
      add_order(to_underlying(predecessor.zone), predecessor);
    }
  }
  for (const BreakerPredecessor& entry : zone.get_breaker_predecessors()) {
    if (order.scope == OrderScope::breaker && entry.breaker == TerminalId{order.target}) {
      add_order(to_underlying(entry.predecessor), entry);
    }
  }
  return orders;
}

OperatorOrder make_successor_copy(const OperatorOrder& order, std::uint32_t target,
                                  const std::vector<ZoneConfig>& zones) {
  OperatorOrder copy = quote_order(order);
  copy.target = target;
  copy.location = find_target_location(copy, zones);
  copy.ownership_id = 0;
  copy.zone_generation = get_target_generation(copy, zones);
  return copy;
}

std::optional<OperatorOrder> make_removed_target_copy(const OperatorOrder& order,
                                                      const std::vector<ZoneConfig>& zones) {
  OperatorOrder copy = quote_order(order);
  copy.ownership_id = kRemovedTargetOwnershipId;
  for (const std::uint32_t target : list_bound_targets(order, zones)) {
    for (const ZoneConfig& zone : zones) {
      for (const OperatorOrder& predecessor : list_predecessor_orders(zone, {.scope = order.scope, .target = target})) {
        if (predecessor.target == order.target && predecessor.ownership_id == kRemovedTargetOwnershipId) {
          copy.zone_generation = std::max(copy.zone_generation, predecessor.zone_generation + 1);
        }
      }
    }
  }
  return have_same_setting(copy, order) ? std::nullopt : std::optional(copy);
}

}  // namespace wabp
