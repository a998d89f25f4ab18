#include "protocol/replication/replayed_orders.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "protocol/orders/order_signature.hpp"
#include "protocol/replication/log_contents.hpp"

namespace wabp {
namespace {

/// Their verification takes about a millisecond.
constexpr int kSearchStepOrderCount = 16;

std::vector<std::uint64_t> list_order_sequences(LogStore& store) {
  std::vector<std::uint64_t> sequences;
  std::ranges::transform(store.find_rows(kReplayKey), std::back_inserter(sequences), &IndexRow::sequence);
  std::ranges::sort(sequences);
  return sequences;
}

bool has_replaced_key(const SignedOrder& signed_order, const std::vector<OperatorConfig>& operators) {
  const auto has_name = [&](const OperatorConfig& candidate) {
    return std::ranges::equal(candidate.name, as_span(signed_order.order.operator_name));
  };
  return is_setting(signed_order.order.action) && std::ranges::any_of(operators, has_name) &&
         !verify_order(signed_order, operators);
}

std::vector<std::uint64_t> find_latest_sequences(LogStore& store) {
  std::map<OrderSeries, std::uint64_t> latest_sequences;
  for (const std::uint64_t sequence : list_order_sequences(store)) {
    const SignedOrder order = read_order(store, sequence);
    const auto [latest, is_new] = latest_sequences.try_emplace(get_order_series(order.order), sequence);
    if (!is_new && is_later_in_series(order, read_order(store, latest->second))) {
      latest->second = sequence;
    }
  }
  std::vector<std::uint64_t> sequences;
  sequences.reserve(latest_sequences.size());
  for (const auto& [series, sequence] : latest_sequences) {
    sequences.push_back(sequence);
  }
  return sequences;
}

}  // namespace

SignedOrder read_order(LogStore& store, std::uint64_t sequence) {
  const LogEntry entry = read_entry(store, sequence);
  if (!std::holds_alternative<OrderEntry>(entry)) {
    throw CorruptionError(fmt::format("record {} is indexed as an order, but has another type", sequence));
  }
  return std::get<OrderEntry>(entry).signed_order;
}

OrderSeries get_order_series(const OperatorOrder& order) {
  const ByteVector bytes =
      encode_values(order.area, order.action, order.ownership_id, order.zone_generation, order.operator_name);
  return {std::uint64_t{to_underlying(order.scope)} << 32U | order.target, compute_log_hash(bytes)};
}

bool is_later_in_series(const SignedOrder& first, const SignedOrder& second) {
  return std::tie(first.order.issued_at, first.signature) > std::tie(second.order.issued_at, second.signature);
}

std::vector<std::uint64_t> list_replayed_sequences(LogStore& store) {
  std::optional<std::vector<std::uint64_t>> indexed_sequences = store.find_latest_order_sequences();
  std::vector<std::uint64_t> sequences =
      indexed_sequences ? std::move(*indexed_sequences) : find_latest_sequences(store);
  std::ranges::sort(sequences);
  return sequences;
}

VerifiableOrderSearch::VerifiableOrderSearch(const std::vector<OperatorConfig>& operators,
                                             std::vector<std::uint64_t> replayed_sequences)
    : operators_(operators),
      sequences_(operators.empty() ? std::vector<std::uint64_t>{} : std::move(replayed_sequences)) {}

std::vector<std::uint64_t> VerifiableOrderSearch::run_step(LogStore& store) {
  std::vector<std::uint64_t> found_sequences;
  for (int count = 0; count < kSearchStepOrderCount && !sequences_.empty(); ++count) {
    const SignedOrder order = read_order(store, sequences_.back());
    const OrderSeries series = get_order_series(order.order);
    if (!has_checked_latest_orders_) {
      if (has_replaced_key(order, operators_)) {
        found_orders_[series];
      }
    } else if (const auto found = found_orders_.find(series);
               found != found_orders_.end() && (!found->second || is_later_in_series(order, *found->second)) &&
               verify_order(order, operators_)) {
      found->second = order;
      found_sequences.push_back(sequences_.back());
    }
    sequences_.pop_back();
  }
  if (sequences_.empty() && !std::exchange(has_checked_latest_orders_, true) && !found_orders_.empty()) {
    sequences_ = list_order_sequences(store);
  }
  return found_sequences;
}

}  // namespace wabp
