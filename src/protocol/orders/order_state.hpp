#pragma once

#include <vector>

#include "common/core/alarm.hpp"
#include "common/core/operator_order.hpp"

namespace wabp {

/// The confirmation of a setting that an operator gave to a master.
struct OrderProgress {
  /// See get_order_id(). 0 in an unused element.
  std::uint64_t order_id = 0;
  /// A later order on its setting replaced it before it was confirmed.
  bool is_superseded = false;
  /// Once there were enough copies, it concerned a zone that is between two areas. A rollout may not have read it.
  bool is_moved = false;
  /// The area's substations that have the order on disk, counted until there are enough.
  std::size_t copy_count = 0;
  std::size_t required_copy_count = 0;
  /// The concerned substations that have not been seen to store it since there were enough copies.
  std::vector<NodeId> unconfirmed_substations;
};

struct ZoneOwnership {
  ZoneId zone{};
  /// ZoneConfig::ownership_id, or 0.
  std::uint32_t ownership_id = 0;
  /// See OrderTable::find_zone_inhibition().
  std::optional<Alarm> inhibition;
};

/// What a rollout reads from a master. All of it is from one instant.
struct OrderState {
  /// In the order of MasterConfig::zones.
  std::vector<ZoneOwnership> zones;
  /// The latest order on each block, shadow mode and ownership.
  std::vector<OperatorOrder> settings;
  /// The latest orders on any setting for which is_postdated() holds.
  std::vector<OperatorOrder> postdated_orders;
  std::vector<OrderProgress> recent_orders;
  /// Until then, a zone may seem to lack its `adopt`.
  bool has_recovered = false;
};

}  // namespace wabp
