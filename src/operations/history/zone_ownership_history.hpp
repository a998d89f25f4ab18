#pragma once

#include <map>

#include "common/core/config.hpp"
#include "operations/history/log_page.hpp"

namespace wabp {

/// The times at which one area had released a zone to another area, or had not adopted it; see
/// docs/internals/orders.md.
class ZoneOwnershipHistory {
 public:
  /// Adds the orders of `area` in `page` that set a zone's ownership.
  void add_orders(const LogPage& page, AreaId area);

  /// Returns whether the area owned `zone`, with that ZoneConfig::ownership_id, throughout `ticks`.
  bool is_owned(const ZoneConfig& zone, TickInterval ticks) const;

 private:
  /// By ZoneId and ownership id: whether the order of each time is an adoption.
  std::map<std::pair<ZoneId, std::uint32_t>, std::map<Timestamp, bool>> adoptions_;
};

}  // namespace wabp
