#pragma once

#include "control/order_link.hpp"

namespace wabp {

/// Sends one master the orders that a substation holds for its other and its former areas, one page at a time. A block
/// thus reaches the new area of its plant even if the plant's own substations have lost it.
class OrderOfferer {
 public:
  /// `link` leads to the master. All references must outlive the offerer.
  OrderOfferer(const OrderLink& link, MessageSender& sender, const SubstationConfig& config, Timestamp started_at);

  void on_receipt(const OrderOfferReceipt& receipt);
  /// `tables` is StationServices::order_tables. `own_table`, that of the master's area, is not offered. Once the
  /// master has all pages, an offer without orders names `recovered_areas`.
  void send_due_offer(std::span<const OrderTable* const> tables, const OrderTable& own_table,
                      const AreaList& recovered_areas, Timestamp now);

 private:
  bool is_awaiting_receipt() const { return !offer_.page.orders.empty() || !offer_.completed_areas.empty(); }
  void clear_offer();
  /// Returns an element of OrderOffer::until_revisions.
  std::uint32_t find_until_revision(const OperatorOrder& order) const;

  const OrderLink& link_;
  MessageSender& sender_;
  const SubstationConfig& config_;
  std::uint64_t master_process_id_ = 0;
  /// For each table, the version up to which that process has received its orders.
  std::vector<std::uint32_t> received_versions_;
  /// The size of the latest OrderOffer::completed_areas that it has received.
  std::size_t completed_area_count_ = 0;
  OrderOffer offer_;
  std::size_t offered_table_index_ = 0;
  Timestamp sent_at_;
};

}  // namespace wabp
