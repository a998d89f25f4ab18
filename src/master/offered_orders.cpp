#include "master/offered_orders.hpp"

#include "control/block_transfer.hpp"
#include "control/target_location.hpp"

namespace wabp {

void OfferedOrders::add_orders(const OrderPage& page) {
  for (const VersionedOrder& offered : page.orders) {
    const OperatorOrder& order = offered.signed_order.order;
    if (order.area != config_.area.id && table_.is_newer(offered.signed_order) &&
        (order.scope == OrderScope::area || find_target_location(order, config_.zones)) &&
        table_.is_verifiable(offered.signed_order)) {
      table_.restore_order(offered.signed_order, true);
    }
  }
}

void OfferedOrders::transfer_orders() {
  const std::uint32_t version = table_.get_version() + destination_.get_version();
  if (table_.get_version() == 0 || std::exchange(transferred_version_, version) == version) {
    return;
  }
  const std::array<const OrderTable*, 2> tables{&table_, &destination_};
  table_.for_each_order([&](const SignedOrder& offered) {
    if (offered.order.scope != OrderScope::area) {
      transfer_target_block(tables, offered.order.scope, offered.order.target, config_.area.id, destination_);
    }
  });
  for (const ZoneConfig& zone : config_.zones) {
    transfer_inherited_orders(tables, zone, destination_);
  }
}

}  // namespace wabp
