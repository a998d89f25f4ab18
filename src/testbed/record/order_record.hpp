#pragma once

#include <optional>
#include <vector>

#include "common/core/operator_order.hpp"

namespace wabp {

/// What one master answered to an order. The times are when the operator's client saw the answer.
struct OrderAnswer {
  NodeId master{};
  /// Absent if the master rejected the order or did not answer.
  std::optional<Timestamp> accepted_at;
  /// When it reported that it had synced the order to its log.
  std::optional<Timestamp> logged_at;
};

/// One block, unblock or shadow order of a scenario, as the operator's client saw it.
struct OrderRecord {
  std::size_t event_index = 0;
  /// `issued_at` is a true time, and differs from that of every other order.
  OperatorOrder order;
  /// One for each master that the order was sent to, in that order.
  std::vector<OrderAnswer> answers;
  /// When the client learnt what makes `wabp block` end with exit status 0.
  std::optional<Timestamp> confirmed_at;
};

}  // namespace wabp
