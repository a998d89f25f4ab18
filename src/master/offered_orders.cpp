#include "master/offered_orders.hpp"

#include "control/block_transfer.hpp"
#include "control/inherited_orders.hpp"
#include "control/target_location.hpp"

namespace wabp {
namespace {

/// Returns whether `order` covers one of `zones` that left the order's area by `revision`.
bool has_moved_target(const OperatorOrder& order, const std::vector<ZoneConfig>& zones, std::uint32_t revision) {
  return std::ranges::any_of(zones, [&](const ZoneConfig& zone) {
    const std::uint32_t departure = find_departure_revision(zone, order.area);
    return departure != 0 && departure <= revision &&
           std::ranges::any_of(zone.breakers, [&](const ZoneTerminal& breaker) {
             return covers_breaker(order, zone.id, breaker.terminal);
           });
  });
}

}  // namespace

void OfferedOrders::add_orders(const OrderOffer& offer) {
  for (std::size_t index = 0; index < offer.page.orders.size(); ++index) {
    const SignedOrder& offered = offer.page.orders[index].signed_order;
    const OperatorOrder& order = offered.order;
    if (order.area == config_.area.id || !table_.is_newer(offered)) {
      continue;
    }
    const bool is_relevant = offer.until_revisions[index] == OrderOffer::kCurrentRevision
                                 ? order.scope == OrderScope::area || find_target_location(order, config_.zones)
                                 : has_moved_target(order, config_.zones, offer.until_revisions[index]);
    if (is_relevant && table_.is_verifiable(offered)) {
      table_.restore_order(offered, true);
    }
  }
  add_areas(as_span(offer.completed_areas), completed_areas_);
}

void OfferedOrders::transfer_orders() {
  transferred_area_count_ = completed_areas_.size();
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
