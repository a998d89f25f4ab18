#include "operations/history/zone_ownership_history.hpp"

namespace wabp {

void ZoneOwnershipHistory::add_orders(const LogPage& page, AreaId area) {
  LogEntry entry;
  for (const PageEntry& page_entry : page.entries) {
    if (!decode_entry(page_entry.bytes, entry) || !std::holds_alternative<OrderEntry>(entry)) {
      continue;
    }
    const OperatorOrder& order = std::get<OrderEntry>(entry).signed_order.order;
    if (order.area == area && sets_ownership(order.action)) {
      adoptions_[{ZoneId{order.target}, order.ownership_id}][order.issued_at] = order.action == OrderAction::adopt;
    }
  }
}

bool ZoneOwnershipHistory::is_owned(const ZoneConfig& zone, TickInterval ticks) const {
  bool is_zone_owned = !zone.ownership_id;
  const auto orders = adoptions_.find({zone.id, zone.ownership_id.value_or(0)});
  if (orders == adoptions_.end()) {
    return is_zone_owned;
  }
  for (const auto& [time, is_adoption] : orders->second) {
    if (time <= ticks.from || (time < ticks.until && !is_adoption)) {
      is_zone_owned = is_adoption;
    }
  }
  return is_zone_owned;
}

}  // namespace wabp
