#pragma once

#include <bitset>
#include <vector>

#include "common/core/operator_order.hpp"

namespace wabp {

/// Counts the holders of orders whose signature a node cannot verify, such as those of a removed operator.
class UnverifiedOrders {
 public:
  /// Holders with a higher index are not counted.
  static constexpr std::size_t kMaxHolderCount = 512;

  struct Entry {
    SignedOrder signed_order;
    /// It was first offered before the node had recovered its orders.
    bool precedes_recovery = false;
    /// The node's own log has it.
    bool is_logged = false;
    /// In a substation: it would end an order whose signature verifies.
    bool lifts_verified_order = false;
    std::bitset<kMaxHolderCount> holders;
  };

  UnverifiedOrders(AreaId area, std::size_t capacity) : area_(area) { entries_.reserve(capacity); }

  /// Each holder counts for its latest order on a setting. Returns nullptr if it has offered a later one, or if there
  /// is no room. Does not allocate.
  Entry* add_holder(const SignedOrder& signed_order, std::size_t holder_index, bool precedes_recovery);
  /// Removes `signed_order` and the earlier orders on its setting.
  void remove_orders_until(const SignedOrder& signed_order);
  const std::vector<Entry>& get_entries() const { return entries_; }

 private:
  AreaId area_;
  std::vector<Entry> entries_;
};

}  // namespace wabp
