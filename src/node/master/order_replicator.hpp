#pragma once

#include "node/master/pull_limiter.hpp"
#include "node/master/relay_sender.hpp"
#include "node/master/substation_links.hpp"
#include "protocol/orders/order_link.hpp"
#include "protocol/orders/order_quorum.hpp"

namespace wabp {

/// Keeps the orders of a master, its peer and its substations equal. It recovers them for itself and for each
/// substation that restarts, and tracks the confirmation of new ones. docs/internals/orders.md states the rules.
///
/// A round is a sequence number: an answer belongs to it if it acknowledges that number or a later one.
class OrderReplicator final : private MessageSender {
 public:
  OrderReplicator(const MasterConfig& config, const SubstationLinks& links, Endpoint& endpoint, RelaySender& detours,
                  LogService& log, Timestamp started_at);
  OrderReplicator(const OrderReplicator&) = delete;

  /// Applies an operator's verified order and tracks its confirmation. Returns whether it is in force.
  bool submit_order(const SignedOrder& signed_order);
  void replay_order(const SignedOrder& signed_order) { replica_.replay_order(signed_order); }
  /// `sender` is the peer or a substation of the area.
  void on_message(NodeId sender, const OrderSync& message, Timestamp now);
  void on_timer(Timestamp now);

  const OrderTable& get_table() const { return replica_.table; }
  /// Returns whether the table is known to hold every confirmed order that concerns `substation`.
  bool knows_orders_of(NodeId substation) const;
  bool has_peer_recovered() const { return get_peer_link().get_state().has_recovered; }
  /// True while the master reads its log, or is receiving orders that it has yet to recover.
  bool is_catching_up(Timestamp now) const;
  /// `status.substations` and `status.authority` must already be filled.
  void add_status(MasterStatus& status) const;

 private:
  struct Link {
    OrderLink exchange;
    /// The round that began when a substation that has not recovered was first heard, or 0.
    std::uint64_t recovery_round = 0;
    /// The latest time at which the substation was silent.
    Timestamp silent_at;
    std::size_t detour_count = 0;
    /// The receive time of the latest message.
    Timestamp heard_at;
  };

  struct TrackedOrder {
    SignedOrder signed_order;
    /// The round that began when a write quorum had stored the order, or 0.
    std::uint64_t confirmation_round = 0;
    OrderProgress progress;
  };

  /// A majority's answers to a round, which count once the slower substations have had time to answer too.
  struct MajorityAnswer {
    std::uint64_t round = 0;
    Timestamp received_at;
  };

  /// Also sends a copy on the detours of a command, if the substation has recently been silent.
  Timestamp send_message(NodeId destination, const Message& message, Timestamp now) override;
  const OrderLink& get_peer_link() const { return links_.back().exchange; }
  const OrderLink& get_link(NodeId substation) const { return links_[*indices_.find_index(substation)].exchange; }
  std::span<const Link> get_own_substations() const { return std::span(links_).first(quorums_.substation_count); }
  std::uint64_t start_round() const { return replica_.sequence + 1; }
  /// Returns the latest round that `count` of the area's own substations have answered, by `get_sequence`.
  std::uint64_t find_answered_round(std::size_t count, std::uint64_t (OrderLink::*get_sequence)() const);
  void update_recovery(Timestamp now);
  bool has_copy(const OrderLink& link, const OperatorOrder& order, std::uint32_t version) const;
  void update_confirmation(TrackedOrder& tracked);
  void reset_backoffs();
  bool is_awaited_for_recovery(const Link& link, Timestamp now) const;
  bool is_settled(const Link& link) const;
  void send_due_requests(Timestamp now);
  /// Returns whether the peer may have confirmed an order that this master cannot receive.
  bool is_isolated(const MasterStatus& status) const;

  const MasterConfig& config_;
  const SubstationLinks& indices_;
  Endpoint& endpoint_;
  RelaySender& detours_;
  OrderQuorums quorums_;
  OrderReplica replica_;
  /// In the order of SubstationLinks, then the peer.
  std::vector<Link> links_;
  std::vector<std::uint64_t> sequences_;
  std::uint64_t latest_recovery_round_ = 1;
  std::uint64_t completed_recovery_round_ = 0;
  std::optional<MajorityAnswer> majority_answer_;
  /// A ring of the latest orders.
  std::vector<TrackedOrder> tracked_orders_;
  std::size_t submitted_count_ = 0;
  std::uint64_t latest_confirmation_round_ = 0;
  std::uint32_t announced_version_ = 0;
  Timestamp table_changed_at_;
  /// A message has arrived, or the table has changed, since the progress was last updated.
  bool is_dirty_ = false;
  PullLimiter pull_limiter_;
  /// When a message last added an order to the table.
  Timestamp received_order_at_;
  std::size_t next_link_index_ = 0;
  Timestamp last_scan_at_;
};

}  // namespace wabp
