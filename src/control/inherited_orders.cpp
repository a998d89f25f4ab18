#include "control/inherited_orders.hpp"

#include <algorithm>

namespace wabp {
namespace {

AreaId find_owner(const ZoneConfig& zone, std::uint32_t revision) {
  if (zone.former_areas) {
    for (const FormerArea& former : *zone.former_areas) {
      if (revision < former.until_revision) {
        return former.area;
      }
    }
  }
  return zone.area;
}

template <class Predicate>
const SignedOrder* find_area_order(std::span<const OrderTable* const> tables, Predicate is_match) {
  const SignedOrder* match = nullptr;
  for (const OrderTable* table : tables) {
    table->for_each_area_order([&](const SignedOrder& candidate) {
      if (is_match(candidate.order)) {
        match = &candidate;
      }
    });
  }
  return match;
}

}  // namespace

bool is_inherited_by(const OperatorOrder& order, const ZoneConfig& zone) {
  return order.scope == OrderScope::area && is_inhibiting(order.action) &&
         order.revision < find_departure_revision(zone, order.area);
}

std::uint32_t find_departure_revision(const ZoneConfig& zone, AreaId area) {
  std::uint32_t revision = 0;
  if (zone.former_areas) {
    for (const FormerArea& former : *zone.former_areas) {
      revision = former.area == area ? former.until_revision : revision;
    }
  }
  return revision;
}

const SignedOrder* find_superseding_order(std::span<const OrderTable* const> tables, const OperatorOrder& inherited,
                                          const ZoneConfig& zone) {
  return find_area_order(tables, [&](const OperatorOrder& order) {
    const bool is_from_later_owner = order.revision >= find_departure_revision(zone, inherited.area) &&
                                     order.area == find_owner(zone, order.revision);
    return order.action == get_reversal(inherited.action) && order.issued_at > inherited.issued_at &&
           (order.area == inherited.area || is_from_later_owner);
  });
}

bool is_inherited_order_active(std::span<const OrderTable* const> tables, const OperatorOrder& order,
                               const ZoneConfig& zone) {
  return is_inherited_by(order, zone) && find_superseding_order(tables, order, zone) == nullptr;
}

bool has_initial_shadow_mode(std::span<const OrderTable* const> tables, const ZoneConfig& zone) {
  bool is_active = false;
  for_each_initial_shadow_order(
      zone, [&](const OperatorOrder& order) { is_active |= is_inherited_order_active(tables, order, zone); });
  return is_active;
}

bool has_inherited_order(std::span<const OrderTable* const> tables, const ZoneConfig& zone) {
  const auto is_active = [&](const OperatorOrder& order) { return is_inherited_order_active(tables, order, zone); };
  return zone.former_areas && (find_area_order(tables, is_active) != nullptr || has_initial_shadow_mode(tables, zone));
}

}  // namespace wabp
