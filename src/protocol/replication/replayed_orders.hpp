#pragma once

#include "protocol/replication/log_store.hpp"

namespace wabp {

/// Identifies the orders of one operator on one setting of one area. It distinguishes at least what OrderTable does, so
/// an order supersedes the earlier ones of its series.
struct OrderSeries {
  /// The scope and the target.
  std::uint64_t target = 0;
  std::uint64_t hash = 0;

  auto operator<=>(const OrderSeries&) const = default;  // NOLINT(modernize-use-nullptr): false positive on <=>
};

SignedOrder read_order(LogStore& store, std::uint64_t sequence);

OrderSeries get_order_series(const OperatorOrder& order);

/// `first` and `second` are of one series.
bool is_later_in_series(const SignedOrder& first, const SignedOrder& second);

/// Returns the ascending sequences of the orders that a starting node replays: the latest of each series. A master,
/// which passes its `operators`, applies only what it can verify. It therefore gets the whole series if the latest
/// order names one of them, but was signed with another key.
std::vector<std::uint64_t> list_replayed_sequences(LogStore& store, const std::vector<OperatorConfig>& operators);

}  // namespace wabp
