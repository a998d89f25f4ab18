#pragma once

#include "node/substation/local_zone.hpp"
#include "node/substation/station_services.hpp"
#include "protocol/orders/order_link.hpp"

namespace wabp {

/// Keeps a substation's copy of one area's operator orders, and runs trip tests.
class OrderReceiver {
 public:
  OrderReceiver(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                Timestamp started_at);
  OrderReceiver(const OrderReceiver&) = delete;

  void on_message(NodeId master, const OrderSync& message, Timestamp now);
  /// Returns false unless `query` is about this area and `sender` is one of its substations.
  bool on_query(NodeId sender, const OrderQuery& query, Timestamp now);
  void replay_order(const SignedOrder& signed_order);
  void on_timer(Timestamp now);
  /// `epoch_error` is the verdict on the test's epoch proof, if that failed.
  void on_trip_test(const Envelope& envelope, const TripTest& test, std::optional<Verdict> epoch_error, Timestamp now);

  /// False from the start until a master has read a quorum's orders on this process's behalf. No breaker trips before.
  bool has_recovered() const { return replica_.has_recovered; }
  /// For a process that replaces one that had recovered.
  void set_recovered(bool value) { replica_.has_recovered = value && !awaits_own_area(); }
  /// Returns whether the orders that bind `zone` are known: this area's and, for an inner breaker, the own area's.
  bool knows_orders(const ZoneConfig& zone) const;
  /// Also true if is_blocked_by_other_area() or is_withheld_by_own_area() holds.
  bool is_blocked(ZoneId zone, TerminalId breaker) const;
  /// Returns whether only other areas store a block of `breaker`, and no area has a later unblock.
  bool is_blocked_by_other_area(TerminalId breaker) const;
  /// Returns whether `breaker` is an inner one, and the substation's own area is blocked or in shadow mode.
  bool is_withheld_by_own_area(TerminalId breaker) const;
  bool is_own_area_in_shadow_mode() const { return get_own_replica().table.is_shadow_mode(); }
  OrderTable& get_orders() { return replica_.table; }
  const OrderTable& get_orders() const { return replica_.table; }

 private:
  const OrderReplica& get_own_replica() const { return *station_.order_replicas.front(); }
  void update_recovery();
  /// Asks other substations whether they hold the orders that a master has sent and this node cannot verify.
  void send_queries(Timestamp now);
  /// Returns whether only the substation's own area may hold a block that concerns this one, and has not recovered it.
  bool awaits_own_area() const;
  std::optional<Verdict> find_test_error(const TripTest& test, Duration latency, Timestamp now) const;
  void test_breakers(const OperatorOrder& order, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  const std::vector<LocalZone>& zones_;
  /// If this is not the substation's own area: its breakers that bound no tie line, which this area trips only when a
  /// tie line's breaker fails.
  std::vector<TerminalId> inner_breakers_;
  OrderReplica replica_;
  /// In the order of AreaConfig::masters.
  std::array<OrderLink, 2> links_;
  Timestamp queried_at_;
  std::size_t query_count_ = 0;
};

}  // namespace wabp
