#include "operations/monitor/order_migration.hpp"

#include "protocol/orders/order_table.hpp"
#include "protocol/orders/rollout_state.hpp"

namespace wabp {
namespace {

/// Returns the latest revision that moved `zone` out of `area`, or 0.
std::uint32_t find_departure_revision(const ZoneConfig& zone, AreaId area) {
  std::uint32_t revision = 0;
  for (const FormerArea& former : zone.former_areas.value()) {
    revision = former.area == area ? former.until_revision : revision;
  }
  return revision;
}

AreaId find_owner(const ZoneConfig& zone, std::uint32_t revision) {
  const auto owner = std::ranges::find_if(zone.former_areas.value(),
                                          [&](const FormerArea& former) { return revision < former.until_revision; });
  return owner == zone.former_areas->end() ? zone.area : owner->area;
}

bool ends_inherited_order(const OperatorOrder& reversal, const OperatorOrder& inherited, const ZoneConfig& zone) {
  const bool is_from_later_owner = reversal.revision >= find_departure_revision(zone, inherited.area) &&
                                   reversal.area == find_owner(zone, reversal.revision);
  return reversal.action == get_reversal(inherited.action) && have_same_setting(reversal, inherited) &&
         reversal.issued_at > inherited.issued_at &&
         (inherited.scope != OrderScope::area || reversal.area == inherited.area || is_from_later_owner);
}

}  // namespace

std::vector<OperatorOrder> list_inherited_orders(const ZoneConfig& zone, std::vector<OperatorOrder> orders) {
  for (const FormerArea& former : zone.former_areas.value()) {
    if (former.was_in_initial_shadow_mode.value_or(false) &&
        former.until_revision == find_departure_revision(zone, former.area)) {
      orders.push_back({.area = former.area, .action = OrderAction::shadow_on});
    }
  }
  std::vector<OperatorOrder> inherited_orders;
  for (const OperatorOrder& order : orders) {
    const bool is_area_order = order.scope == OrderScope::area;
    const auto ends_order = [&](const OperatorOrder& other) { return ends_inherited_order(other, order, zone); };
    if (is_inhibiting(order.action) && covers_zone(order, zone) &&
        (!is_area_order || order.revision < find_departure_revision(zone, order.area)) &&
        std::ranges::none_of(orders, ends_order)) {
      OperatorOrder& inherited =
          inherited_orders.emplace_back(is_area_order ? narrow_area_order(order, zone.id) : order);
      inherited.area = zone.area;
      // No order on the zone ends one on an area.
      inherited.issued_at = is_area_order ? kNever : order.issued_at;
    }
  }
  return inherited_orders;
}

}  // namespace wabp
