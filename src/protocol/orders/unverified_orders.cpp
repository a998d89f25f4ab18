#include "protocol/orders/unverified_orders.hpp"

#include <algorithm>

#include "common/core/capacity.hpp"
#include "protocol/orders/order_table.hpp"

namespace wabp {

namespace {

bool has_same_key(const UnverifiedOrders::Entry& entry, const SignedOrder& signed_order) {
  return have_same_setting(entry.signed_order.order, signed_order.order);
}

}  // namespace

UnverifiedOrders::Entry* UnverifiedOrders::add_holder(const SignedOrder& signed_order, std::size_t holder_index,
                                                      bool precedes_recovery) {
  if (holder_index >= kMaxHolderCount) {
    count_overflow(Capacity::unverified_orders);
    return nullptr;
  }
  const auto previous = std::ranges::find_if(
      entries_, [&](const Entry& entry) { return entry.holders[holder_index] && has_same_key(entry, signed_order); });
  if (previous != entries_.end()) {
    if (!is_later_order(signed_order, previous->signed_order, area_)) {
      return previous->signed_order == signed_order ? &*previous : nullptr;
    }
    if (previous->holders.reset(holder_index).none()) {
      entries_.erase(previous);
    }
  }
  auto entry = std::ranges::find(entries_, signed_order, &Entry::signed_order);
  if (entry == entries_.end()) {
    if (!check_capacity(entries_, Capacity::unverified_orders)) {
      return nullptr;
    }
    entry = entries_.insert(entry, {signed_order, precedes_recovery});
  }
  entry->holders.set(holder_index);
  return &*entry;
}

void UnverifiedOrders::remove_orders_until(const SignedOrder& signed_order) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return has_same_key(entry, signed_order) && !is_later_order(entry.signed_order, signed_order, area_);
  });
}

}  // namespace wabp
