#pragma once

#include "node/master/audit_copy_sender.hpp"
#include "node/master/order_replicator.hpp"
#include "protocol/orders/audit_copy_receiver.hpp"

namespace wabp {

/// Validates the orders that operators give to a master, and carries out handovers and trip tests.
class OrderDispatcher {
 public:
  OrderDispatcher(const MasterConfig& config, OrderReplicator& orders, const SubstationLinks& links,
                  MasterAuthority& authority, MessageSender& sender, LogService& log,
                  const ClockMonitor& clock_monitor);

  OrderResult submit_order(const SignedOrder& signed_order, Timestamp now);
  /// Has other nodes log `entry` too.
  void copy_rejection(const RejectedOrderEntry& entry, Timestamp now) { audit_copy_sender_.add_entry(entry, now); }
  void on_audit_copy(NodeId peer, const AuditCopy& copy, Timestamp now) {
    audit_copy_receiver_.on_copy(peer, copy, now);
  }
  void on_audit_receipt(NodeId sender, const AuditReceipt& receipt) { audit_copy_sender_.on_receipt(sender, receipt); }
  void on_timer(Timestamp now) { audit_copy_sender_.on_timer(now); }
  void on_heartbeat(NodeId substation, std::size_t link_index, Timestamp now);
  void on_test_result(NodeId substation, std::size_t link_index, const TripTestResult& result, Timestamp now);
  /// `status.substations` must already be filled.
  void add_status(MasterStatus& status) const;

 private:
  /// A handover or a trip test.
  struct Action {
    SignedOrder signed_order;
    /// The epoch that this master held when it accepted the order.
    std::optional<Epoch> epoch;
    /// A test is sent only after this copy of its order is stored, so that the audit has every test that ran.
    std::uint64_t audit_copy_id = 0;
    /// Both are in the order of SubstationLinks.
    std::vector<bool> awaits_result;
    std::vector<std::optional<TripTestResult>> test_results;

    bool is_running_test(Timestamp now) const;
  };

  /// Returns whether the clock is close enough to the area's to judge an order's time.
  bool is_clock_plausible(Timestamp now) const;
  bool has_valid_time(const OperatorOrder& order, Timestamp now) const;
  OrderResult run_action(const SignedOrder& signed_order, Timestamp now);

  const MasterConfig& config_;
  OrderReplicator& orders_;
  const SubstationLinks& links_;
  MasterAuthority& authority_;
  MessageSender& sender_;
  LogService& log_;
  const ClockMonitor& clock_monitor_;
  AuditCopySender audit_copy_sender_{config_, links_, sender_};
  AuditCopyReceiver audit_copy_receiver_{config_.area.id, log_, sender_};
  /// The time minus the monotonic time at the latest heartbeat. A step of the clock changes that difference.
  Timestamp heartbeat_clock_origin_;
  const Action* latest_test_ = nullptr;
  /// A ring of the latest actions, so that none runs twice.
  std::vector<Action> actions_;
  std::size_t action_count_ = 0;
  /// The latest time of issue, on the monotonic clock, of an action that `actions_` may lack.
  Duration forgotten_until_monotonic_;
};

}  // namespace wabp
