#pragma once

#include <vector>

#include "core/config.hpp"
#include "replication/log_service.hpp"

namespace wabp {

/// Returns whether the scope of `order` includes `breaker` as a breaker of `zone`.
bool covers_breaker(const OperatorOrder& order, ZoneId zone, TerminalId breaker);

/// The blocks and the shadow mode of one area, as one node knows them: the latest order on each setting.
///
/// Tables merge in any order to the same result. A master and a substation compare a digest of the orders that concern
/// the substation, and exchange those orders while the digests differ.
class OrderTable {
 public:
  /// `zones` are the node's zones; those of other areas are ignored. All arguments must outlive the table.
  OrderTable(const AreaConfig& area, const std::vector<ZoneConfig>& zones, LogService& log);

  /// Verifies, applies and logs an order. Returns whether the order is in force afterwards.
  bool submit_order(const SignedOrder& signed_order);
  /// Applies an order from the node's own log.
  void replay_order(const SignedOrder& signed_order);

  bool is_shadow_mode() const;
  bool is_blocked(ZoneId zone, TerminalId breaker) const;
  /// Returns whether the scope of `order` includes a breaker of `substation`, or of any substation for nullopt.
  bool concerns_substation(const OperatorOrder& order, std::optional<NodeId> substation) const;

  std::uint64_t get_digest(NodeId substation) const;
  /// Sends a few of the orders that concern `substation`. `cursor` carries the position from call to call.
  void send_orders(NodeId substation, NodeId destination, std::size_t& cursor, MessageSender& sender,
                   Timestamp now) const;

  void append_orders(std::vector<SignedOrder>& orders) const;
  void raise_alarms(AlarmSet& alarms) const;
  /// Allocates only on the first call for each `orders`.
  void fill_active_orders(std::vector<OperatorOrder>& orders) const;

 private:
  struct Setting {
    SignedOrder signed_order;
    /// Empty for the scope `area`.
    SubstationSet substations;

    bool concerns_substation(NodeId substation) const;
  };

  bool is_applicable(const SignedOrder& signed_order) const;
  void store_order(const SignedOrder& signed_order);
  /// Returns the substations with a breaker in the zone or breaker scope of `order`.
  SubstationSet find_substations(const OperatorOrder& order) const;
  /// Returns the number of settings if there is none for `order`.
  std::size_t find_setting_index(const OperatorOrder& order) const;

  const AreaConfig& area_;
  const std::vector<ZoneConfig>& zones_;
  LogService& log_;
  std::vector<Setting> settings_;
};

}  // namespace wabp
