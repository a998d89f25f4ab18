#include "control/block_transfer.hpp"

#include "control/inherited_orders.hpp"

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

void transfer_target_block(std::span<const OrderTable* const> tables, OrderScope scope, std::uint32_t target,
                           AreaId area, OrderTable& destination) {
  const SignedOrder* latest = find_latest_order(tables, scope, target);
  if (latest == nullptr || !destination.is_newer(*latest)) {
    return;
  }
  if (is_inhibiting(latest->order.action) && !destination.has_block(scope, target)) {
    // This node has applied the block, so it keeps it even if the area does not list the operator.
    destination.add_order(*latest);
  } else if (destination.ends_inhibition(latest->order) &&
             destination.find_setting_order(latest->order)->order.area != area) {
    destination.merge_order(*latest);
  }
}

void transfer_inherited_orders(std::span<const OrderTable* const> tables, const ZoneConfig& zone,
                               OrderTable& destination) {
  for_each_initial_shadow_order(zone, [&](const OperatorOrder& initial) {
    const SignedOrder* superseding = find_superseding_order(tables, initial, zone);
    if (superseding != nullptr &&
        is_inherited_order_active(std::array<const OrderTable*, 1>{&destination}, initial, zone)) {
      destination.merge_order(*superseding);
    }
  });
  for (const OrderTable* table : tables) {
    table->for_each_area_order([&](const SignedOrder& inherited) {
      if (!is_inherited_by(inherited.order, zone) ||
          find_superseding_order(std::array<const OrderTable*, 1>{&destination}, inherited.order, zone) != nullptr) {
        return;
      }
      if (const SignedOrder* superseding = find_superseding_order(tables, inherited.order, zone)) {
        destination.merge_order(*superseding);
      } else if (destination.is_newer(inherited)) {
        destination.add_order(inherited);
      }
    });
  }
}

void transfer_blocks(std::span<const OrderTable* const> tables, const ZoneConfig& zone, OrderTable& destination) {
  transfer_inherited_orders(tables, zone, destination);
  if (std::ranges::none_of(tables, &OrderTable::has_inhibition)) {
    return;
  }
  transfer_target_block(tables, OrderScope::zone, to_underlying(zone.id), zone.area, destination);
  for (const ZoneTerminal& breaker : zone.breakers) {
    transfer_target_block(tables, OrderScope::breaker, to_underlying(breaker.terminal), zone.area, destination);
  }
}

}  // namespace wabp
