#pragma once

#include "control/order_link.hpp"
#include "substation/local_zone.hpp"
#include "substation/order_offerer.hpp"
#include "substation/station_services.hpp"

namespace wabp {

/// Keeps a substation's copy of one area's operator orders, and runs trip tests.
class OrderReceiver {
 public:
  OrderReceiver(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                Timestamp started_at);
  OrderReceiver(const OrderReceiver&) = delete;

  void on_message(NodeId master, const OrderSync& message, Timestamp now);
  void on_offer_receipt(NodeId master, const OrderOfferReceipt& receipt) {
    offerers_[get_master_index(area_, master)].on_receipt(receipt);
  }
  /// Returns false unless `query` is about this area and `sender` is one of its substations.
  bool on_query(NodeId sender, const OrderQuery& query, Timestamp now);
  void replay_order(const SignedOrder& signed_order);
  /// Takes over the blocks that other areas hold for plant which this area can trip.
  void adopt_blocks();
  void on_timer(Timestamp now);
  /// `epoch_error` is the verdict on the test's epoch proof, if that failed.
  void on_trip_test(const Envelope& envelope, const TripTest& test, std::optional<Verdict> epoch_error, Timestamp now);

  /// False from the start until a master has read a quorum's orders on this process's behalf. No breaker trips before.
  bool has_recovered() const { return replica_.has_recovered; }
  /// For a process that replaces one that had recovered.
  void set_recovered(bool value) { replica_.has_recovered = value; }
  /// Also true if the latest order on `zone` or `breaker` is a block that was given to another of the substation's
  /// areas, or if the zone has inherited an order of one.
  bool is_blocked(ZoneId zone, TerminalId breaker) const;
  OrderTable& get_orders() { return replica_.table; }
  const OrderTable& get_orders() const { return replica_.table; }

 private:
  void update_recovery();
  /// Asks other substations whether they hold the orders that a master has sent and this node cannot verify.
  void send_queries(Timestamp now);
  bool is_latest_order_block(OrderScope scope, std::uint32_t target) const;
  std::optional<Verdict> find_test_error(const TripTest& test, Duration latency, Timestamp now) const;
  void test_breakers(const OperatorOrder& order, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  const std::vector<LocalZone>& zones_;
  OrderReplica replica_;
  /// In the order of AreaConfig::masters.
  std::array<OrderLink, 2> links_;
  std::array<OrderOfferer, 2> offerers_;
  Timestamp queried_at_;
  std::size_t query_count_ = 0;
};

}  // namespace wabp
