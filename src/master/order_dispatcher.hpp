#pragma once

#include "control/order_table.hpp"
#include "master/substation_links.hpp"

namespace wabp {

/// Carries out operator orders in a master, and keeps the substations' blocks and shadow mode equal to its own.
class OrderDispatcher {
 public:
  OrderDispatcher(const MasterConfig& config, OrderTable& orders, const SubstationLinks& links,
                  MasterAuthority& authority, MessageSender& sender, LogService& log, Timestamp started_at);

  OrderResult submit_order(const SignedOrder& signed_order, Timestamp now);
  void on_heartbeat(NodeId substation, std::size_t link_index, const SubstationHeartbeat& heartbeat, Timestamp now);
  void on_test_result(NodeId substation, std::size_t link_index, const TripTestResult& result);
  /// `status.substations` must already be filled.
  void add_status(MasterStatus& status) const;

 private:
  struct LinkState {
    std::uint64_t order_digest = 0;
    std::size_t order_cursor = 0;
    std::optional<TripTestResult> test_result;
  };

  OrderResult run_action(const SignedOrder& signed_order, Timestamp now);

  const MasterConfig& config_;
  OrderTable& orders_;
  const SubstationLinks& links_;
  MasterAuthority& authority_;
  MessageSender& sender_;
  LogService& log_;
  std::vector<LinkState> link_states_;
  /// A handover or trip test runs only if it was issued after this, so that none runs twice.
  Timestamp last_action_issued_at_;
  std::optional<SignedOrder> trip_test_;
};

}  // namespace wabp
