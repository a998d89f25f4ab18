#pragma once

#include <map>

#include "common/core/config.hpp"
#include "protocol/replication/log_store.hpp"

namespace wabp {

/// Identifies the orders of one operator with one action on one setting. It distinguishes at least what OrderTable
/// does, so an order supersedes the earlier ones of its series.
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

/// Returns the ascending sequences of the orders that a starting node replays: the latest of each series.
std::vector<std::uint64_t> list_replayed_sequences(LogStore& store);

/// A master applies only the orders that it can verify. If the latest of a series names one of its operators, but was
/// signed with another key, this finds the latest that does verify.
class VerifiableOrderSearch {
 public:
  /// `operators` must outlive the search. `replayed_sequences` is the result of list_replayed_sequences().
  VerifiableOrderSearch(const std::vector<OperatorConfig>& operators, std::vector<std::uint64_t> replayed_sequences);

  bool is_finished() const { return sequences_.empty(); }
  /// Examines a bounded number of orders, and returns the sequences of those to replay.
  std::vector<std::uint64_t> run_step(LogStore& store);

 private:
  const std::vector<OperatorConfig>& operators_;
  /// The orders that remain to be examined, from the back: first the latest ones, and then all.
  std::vector<std::uint64_t> sequences_;
  bool has_checked_latest_orders_ = false;
  /// For each series whose latest order does not verify.
  std::map<OrderSeries, std::optional<SignedOrder>> found_orders_;
};

}  // namespace wabp
