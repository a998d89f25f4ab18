#pragma once

#include "control/order_table.hpp"
#include "substation/local_zone.hpp"
#include "substation/station_services.hpp"

namespace wabp {

/// Keeps a substation's copy of one area's operator orders, and runs trip tests.
class OrderReceiver {
 public:
  OrderReceiver(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones);

  void on_heartbeat(NodeId master, const MasterHeartbeat& heartbeat, Timestamp now);
  /// `epoch_error` is the verdict on the test's epoch proof, if that failed.
  void on_trip_test(const Envelope& envelope, const TripTest& test, std::optional<Verdict> epoch_error, Timestamp now);

  /// Every breaker counts as blocked from the start until the substation has learnt the orders in force.
  bool is_blocked(ZoneId zone, TerminalId breaker) const;
  bool has_caught_up() const { return has_caught_up_; }
  void set_caught_up(bool value) { has_caught_up_ = value; }
  OrderTable& get_orders() { return orders_; }
  const OrderTable& get_orders() const { return orders_; }

 private:
  std::optional<Verdict> find_test_error(const TripTest& test, Duration latency, Timestamp now) const;
  void test_breakers(const OperatorOrder& order, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  const std::vector<LocalZone>& zones_;
  OrderTable orders_;
  /// In the order of AreaConfig::masters.
  std::array<std::size_t, 2> order_cursors_{};
  int heartbeat_count_ = 0;
  bool has_caught_up_ = false;
};

}  // namespace wabp
