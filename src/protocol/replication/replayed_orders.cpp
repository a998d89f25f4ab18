#include "protocol/replication/replayed_orders.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <map>
#include <set>

#include "protocol/orders/order_signature.hpp"
#include "protocol/replication/log_contents.hpp"

namespace wabp {
namespace {

/// Returns the first of the actions that change the same setting as `action`.
OrderAction get_setting_action(OrderAction action) {
  if (sets_ownership(action)) {
    return OrderAction::release;
  }
  if (is_reversal(action)) {
    return action == OrderAction::unblock ? OrderAction::block : OrderAction::shadow_on;
  }
  return action;
}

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
  const ByteVector bytes = encode_values(order.area, get_setting_action(order.action), order.ownership_id,
                                         order.zone_generation, order.operator_name);
  return {std::uint64_t{to_underlying(order.scope)} << 32U | order.target, compute_log_hash(bytes)};
}

bool is_later_in_series(const SignedOrder& first, const SignedOrder& second) {
  return std::tie(first.order.issued_at, first.signature) > std::tie(second.order.issued_at, second.signature);
}

std::vector<std::uint64_t> list_replayed_sequences(LogStore& store, const std::vector<OperatorConfig>& operators) {
  std::optional<std::vector<std::uint64_t>> indexed_sequences = store.find_latest_order_sequences();
  const std::vector<std::uint64_t> latest = indexed_sequences ? *indexed_sequences : find_latest_sequences(store);
  std::set<OrderSeries> unverified_series;
  for (const std::uint64_t sequence : operators.empty() ? std::vector<std::uint64_t>{} : latest) {
    if (const SignedOrder order = read_order(store, sequence); has_replaced_key(order, operators)) {
      unverified_series.insert(get_order_series(order.order));
    }
  }
  std::set<std::uint64_t> sequences(latest.begin(), latest.end());
  if (!unverified_series.empty()) {
    for (const std::uint64_t sequence : list_order_sequences(store)) {
      if (unverified_series.contains(get_order_series(read_order(store, sequence).order))) {
        sequences.insert(sequence);
      }
    }
  }
  return {sequences.begin(), sequences.end()};
}

}  // namespace wabp
