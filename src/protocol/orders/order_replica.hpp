#pragma once

#include "protocol/orders/order_table.hpp"
#include "protocol/orders/unverified_orders.hpp"

namespace wabp {

enum class OrderRole : std::uint8_t { master, substation };

/// One node's copy of an area's orders, and how far it can be trusted.
///
/// An order enters the table if its signature verifies, or if enough other nodes hold it. The latter keeps the orders
/// of a removed operator in force at a node that has lost them.
class OrderReplica {
 public:
  /// In a master: the holder index that its peer and its own log share, because the two logs merge.
  static constexpr std::size_t kMastersHolderIndex = 0;
  /// In a substation: the holder index that all other substations share. Those of the masters precede it.
  static constexpr std::size_t kSubstationsHolderIndex = 2;

  OrderReplica(const AreaConfig& area, const std::vector<ZoneConfig>& zones, OrderRole node_role,
               LogService& log_service, Timestamp started_at);

  /// `holder_index` identifies the sender, if it counts as a holder. Returns false if the order is rejected.
  bool merge_order(const SignedOrder& signed_order, std::optional<std::size_t> holder_index);
  /// Applies an order from the node's log.
  void replay_order(const SignedOrder& signed_order);
  void on_timer(Timestamp now);
  /// Raises none before the recovery, which may still bring an `adopt`.
  void raise_rollout_alarms(AlarmSet& alarms) const {
    if (has_recovered) {
      table.raise_rollout_alarms(alarms);
    }
  }
  /// Returns whether a recovering substation has `signed_order` from one master, cannot verify it, and will apply it
  /// once another substation answers an OrderQuery with it.
  bool is_queried(const SignedOrder& signed_order) const;
  /// Returns the first such orders from the master with `holder_index`.
  StaticVector<SignedOrder, kMaxPageOrders> list_queried_orders(std::size_t holder_index) const;

  OrderRole role;
  OrderTable table;
  LogService& log;
  std::uint64_t process_id;
  /// Of the latest OrderSync to any node.
  std::uint64_t sequence = 0;
  bool has_read_log = false;
  /// The log has been read, or the disk has failed or stalled.
  bool has_awaited_log = false;
  /// The table holds every confirmed order that this node held before its start, or that concerns its breakers.
  bool has_recovered = false;
  /// See OrderSyncState::areas.
  AreaList areas;

 private:
  /// Returns whether the order now has enough holders, and has been applied.
  bool add_holder(const SignedOrder& signed_order, std::size_t holder_index, bool is_logged);
  bool is_queried(const UnverifiedOrders::Entry& entry) const;
  std::size_t get_required_holder_count(const UnverifiedOrders::Entry& entry) const;

  std::size_t majority_count_;
  UnverifiedOrders unverified_orders_;
};

}  // namespace wabp
