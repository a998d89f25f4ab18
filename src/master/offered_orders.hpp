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
  /// Returns whether a substation that had recovered the orders of `area` has offered all of them, and
  /// transfer_orders() has run since.
  bool has_transferred_area(AreaId area) const {
    return std::ranges::count(as_span(completed_areas_).first(transferred_area_count_), area) > 0;
  }

 private:
  const MasterConfig& config_;
  OrderTable& destination_;
  OrderTable table_;
  /// The sum of both tables' versions at the latest transfer.
  std::uint32_t transferred_version_ = 0;
  /// The union of all OrderOffer::completed_areas, and its size at the latest transfer.
  AreaList completed_areas_;
  std::size_t transferred_area_count_ = 0;
};

}  // namespace wabp
