#pragma once

#include "operations/history/decision_record.hpp"

namespace wabp {

OrderedJson describe_order(const AreaCatalog& catalog, const OperatorOrder& order);
OrderedJson describe_trip_test(const AreaCatalog& catalog, const TripTestEntry& test);

/// Returns the orders in the readable logs of `history`, newest first, each with its trip test results.
OrderedJson read_audit_trail(MergedHistory& history);

/// Returns the orders of each readable log of `history`.
std::vector<OperatorOrder> read_logged_orders(MergedHistory& history);

/// Returns each master's rejections in the readable logs of `history`, newest first.
OrderedJson read_rejected_orders(MergedHistory& history);

}  // namespace wabp
