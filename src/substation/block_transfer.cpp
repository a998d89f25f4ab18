#include "substation/block_transfer.hpp"

namespace wabp {

const SignedOrder* find_latest_order(std::span<const OrderTable* const> tables, OrderScope scope,
                                     std::uint32_t target) {
  const auto get_rank = [](const OperatorOrder& order) {
    return std::pair(order.issued_at, is_inhibiting(order.action));
  };
  const SignedOrder* latest = nullptr;
  for (const OrderTable* table : tables) {
    const SignedOrder* candidate = table->find_setting_order({.scope = scope, .target = target});
    if (candidate != nullptr && is_inhibiting(candidate->order.action) == table->has_block(scope, target) &&
        (latest == nullptr || get_rank(candidate->order) > get_rank(latest->order))) {
      latest = candidate;
    }
  }
  return latest;
}

void transfer_blocks(std::span<const OrderTable* const> tables, const ZoneConfig& zone, OrderTable& destination) {
  const auto transfer_order = [&](OrderScope scope, std::uint32_t target) {
    const SignedOrder* latest = find_latest_order(tables, scope, target);
    if (latest == nullptr || !destination.is_newer(*latest)) {
      return;
    }
    if (is_inhibiting(latest->order.action) && !destination.has_block(scope, target)) {
      // This node has applied the block, so it keeps it even if the area does not list the operator.
      destination.add_order(*latest);
    } else if (destination.ends_inhibition(latest->order) &&
               destination.find_setting_order(latest->order)->order.area != zone.area) {
      destination.merge_order(*latest);
    }
  };
  transfer_order(OrderScope::zone, to_underlying(zone.id));
  for (const ZoneTerminal& breaker : zone.breakers) {
    transfer_order(OrderScope::breaker, to_underlying(breaker.terminal));
  }
}

}  // namespace wabp
