#pragma once

#include "control/order_table.hpp"

// An area's block or shadow mode keeps covering a zone that a revision moves to another area. No function allocates.

namespace wabp {

/// Returns whether `order` is a block or shadow mode of an area that `zone` has left since the order was given.
bool is_inherited_by(const OperatorOrder& order, const ZoneConfig& zone);

/// Returns the latest revision that moved `zone` out of `area`, or 0.
std::uint32_t find_departure_revision(const ZoneConfig& zone, AreaId area);

/// Returns the order of `tables` that ends the `inherited` one for `zone`, or nullptr: its reversal in its own area,
/// or in the area that owned the zone after it had left.
const SignedOrder* find_superseding_order(std::span<const OrderTable* const> tables, const OperatorOrder& inherited,
                                          const ZoneConfig& zone);

/// Returns whether `zone` has inherited `order`, and no order of `tables` has ended it.
bool is_inherited_order_active(std::span<const OrderTable* const> tables, const OperatorOrder& order,
                               const ZoneConfig& zone);

/// Visits an unsigned `shadow_on`, earlier than any order, for each area that `zone` last left in its initial shadow
/// mode.
template <class Visitor>
void for_each_initial_shadow_order(const ZoneConfig& zone, Visitor visit) {
  if (!zone.former_areas) {
    return;
  }
  for (const FormerArea& former : *zone.former_areas) {
    if (former.was_in_initial_shadow_mode.value_or(false) &&
        former.until_revision == find_departure_revision(zone, former.area)) {
      visit(OperatorOrder{.area = former.area, .action = OrderAction::shadow_on});
    }
  }
}

/// Returns whether is_inherited_order_active() holds for any of those.
bool has_initial_shadow_mode(std::span<const OrderTable* const> tables, const ZoneConfig& zone);

/// Returns whether it holds for any of those, or for any order of `tables`.
bool has_inherited_order(std::span<const OrderTable* const> tables, const ZoneConfig& zone);

}  // namespace wabp
