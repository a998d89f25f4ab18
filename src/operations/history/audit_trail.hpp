#pragma once

#include "operations/history/decision_record.hpp"

namespace wabp {

/// Returns the catalog of `area` in which the order's target had its name at `time`.
const AreaCatalog& find_order_catalog(const MergedHistory& history, AreaId area, const OperatorOrder& order,
                                      Timestamp time);

OrderedJson describe_order(const AreaCatalog& catalog, const OperatorOrder& order);
OrderedJson describe_trip_test(const AreaCatalog& catalog, const TripTestEntry& test);

/// Returns the orders in the readable logs of `history`, newest first, each with its trip test results.
OrderedJson read_audit_trail(MergedHistory& history);

/// Returns the orders of each readable log of `history`.
std::vector<OperatorOrder> read_logged_orders(MergedHistory& history);

struct RejectedOrders {
  /// Newest first.
  OrderedJson descriptions = OrderedJson::array();
  /// The times whose rejections a master has deferred, and has neither logged nor counted since.
  std::vector<AreaGap> gaps;
};

/// Returns each master's rejections in the readable logs of `history`.
RejectedOrders read_rejected_orders(MergedHistory& history);

/// Returns describe_completeness() with the gaps of `rejections`.
OrderedJson describe_audit_completeness(const MergedHistory& history, const RejectedOrders& rejections);

}  // namespace wabp
