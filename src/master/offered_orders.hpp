#pragma once

#include "control/order_table.hpp"

namespace wabp {

/// The orders of other areas that substations have offered to a master, as far as they may concern its plant.
class OfferedOrders {
 public:
  /// All arguments must outlive the object. `destination` is the master's table.
  OfferedOrders(const MasterConfig& config, OrderTable& destination, LogService& log)
      : config_(config), destination_(destination), table_(config.area, config.zones, log) {}

  /// Keeps the orders of `offer` that an operator of the master's area has signed.
  void add_orders(const OrderOffer& offer);
  /// Adds to the destination what transfer_blocks() would. That table must hold the area's own orders.
  void transfer_orders();

 private:
  const MasterConfig& config_;
  OrderTable& destination_;
  OrderTable table_;
  /// The sum of both tables' versions at the latest transfer.
  std::uint32_t transferred_version_ = 0;
};

}  // namespace wabp
