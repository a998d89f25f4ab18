#include "protocol/orders/order_replica.hpp"

#include "protocol/orders/order_quorum.hpp"

namespace wabp {
namespace {

/// A substation keeps an unverified order only until a second node offers it.
constexpr std::size_t kSubstationUnverifiedCapacity = 128;

}  // namespace

OrderReplica::OrderReplica(const AreaConfig& area, const std::vector<ZoneConfig>& zones, OrderRole node_role,
                           LogService& log_service, Timestamp started_at)
    : role(node_role),
      table(area, zones, log_service),
      log(log_service),
      process_id(started_at.time_since_epoch().count()),
      majority_count_(OrderQuorums(area).log_read_count),
      unverified_orders_(area.id, role == OrderRole::master ? table.get_capacity() : kSubstationUnverifiedCapacity) {}

bool OrderReplica::merge_order(const SignedOrder& signed_order, std::optional<std::size_t> holder_index) {
  return table.merge_order(signed_order) ||
         (holder_index && table.is_newer(signed_order) && add_holder(signed_order, *holder_index, false));
}

void OrderReplica::replay_order(const SignedOrder& signed_order) {
  // A substation has applied each order in its log. A master's log also has those that only other nodes applied.
  if (role == OrderRole::master && table.is_newer(signed_order) && !table.is_verifiable(signed_order)) {
    add_holder(signed_order, kMastersHolderIndex, true);
  } else {
    table.restore_order(signed_order, true);
  }
}

bool OrderReplica::add_holder(const SignedOrder& signed_order, std::size_t holder_index, bool is_logged) {
  UnverifiedOrders::Entry* entry = unverified_orders_.add_holder(signed_order, holder_index, !has_recovered);
  if (entry == nullptr) {
    return false;
  }
  entry->is_logged |= is_logged;
  if (role == OrderRole::substation) {
    // Only both masters lift a listed operator's order.
    const SignedOrder* current = table.find_setting_order(signed_order.order);
    entry->lifts_verified_order =
        current != nullptr && table.ends_inhibition(signed_order.order) && table.is_verifiable(*current);
    if (entry->lifts_verified_order) {
      entry->holders.reset(kSubstationsHolderIndex);
    }
  }
  if (entry->holders.count() < get_required_holder_count(*entry)) {
    return false;
  }
  if (entry->is_logged) {
    table.restore_order(signed_order, true);
  } else {
    table.add_order(signed_order);
  }
  unverified_orders_.remove_orders_until(signed_order);
  return true;
}

std::size_t OrderReplica::get_required_holder_count(const UnverifiedOrders::Entry& entry) const {
  // Every read quorum has two holders of a confirmed order. A later order is from a key that only other nodes list.
  return role == OrderRole::master && !entry.precedes_recovery ? majority_count_ + 1 : 2;
}

bool OrderReplica::is_queried(const UnverifiedOrders::Entry& entry) const {
  return role == OrderRole::substation && !has_recovered && !entry.lifts_verified_order &&
         table.is_newer(entry.signed_order);
}

bool OrderReplica::is_queried(const SignedOrder& signed_order) const {
  return std::ranges::any_of(unverified_orders_.get_entries(), [&](const UnverifiedOrders::Entry& entry) {
    return entry.signed_order == signed_order && is_queried(entry);
  });
}

StaticVector<SignedOrder, kMaxPageOrders> OrderReplica::list_queried_orders(std::size_t holder_index) const {
  StaticVector<SignedOrder, kMaxPageOrders> orders;
  for (const UnverifiedOrders::Entry& entry : unverified_orders_.get_entries()) {
    if (orders.size() < kMaxPageOrders && entry.holders[holder_index] && is_queried(entry)) {
      orders.push_back(entry.signed_order);
    }
  }
  return orders;
}

void OrderReplica::on_timer(Timestamp now) {
  if (!has_read_log) {
    const LogStatus status = log.get_status();
    has_read_log = status.is_replay_complete;
    has_awaited_log |= has_read_log || status.is_disk_failed || status.is_disk_stalled;
  }
  table.on_timer(now);
}

}  // namespace wabp
