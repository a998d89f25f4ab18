#pragma once

#include "protocol/orders/order_replica.hpp"

namespace wabp {

/// The exchange of orders with one other node. Each side pulls what the other's table has gained since the version that
/// it last merged. It is silent while the tables are equal, and no clock reading affects what it concludes.
class OrderLink {
 public:
  static constexpr Duration kRetryInterval = 25ms;

  /// `replica` and `sender` must outlive the link. `holder_index` is as for OrderReplica::merge_order().
  OrderLink(OrderReplica& replica, NodeId node, std::size_t holder_index, MessageSender& sender)
      : replica_(&replica), sender_(&sender), node_(node), holder_index_(holder_index) {}

  /// Merges the orders of `message`. Returns true if it is from another process than the previous one.
  bool on_message(const OrderSync& message);
  /// Sends what `message` asks for. With `may_pull`, the answer requests the orders that this node lacks.
  void answer_message(const OrderSync& message, bool may_pull, Timestamp now);
  /// Call after the table has changed or has become durable.
  void update_progress();

  /// Returns whether the next request may leave. The interval doubles up to 50 ms if `is_urgent`, and else to 200 ms.
  bool is_request_due(bool is_urgent, Timestamp now) const;
  /// Sends a message that expects an answer, with the newest orders that the other node lacks.
  void send_request(bool may_pull, Timestamp now);
  /// Lets the next request leave at once.
  void reset_backoff() { request_count_ = 0; }
  /// Tells the other process that the table holds a read quorum's orders from after that process had started.
  void confirm_read_quorum() { has_read_quorum_ = true; }

  NodeId get_node() const { return node_; }
  /// The other node's latest state. Its `receiver` is zero unless it refers to this process.
  const OrderSyncState& get_state() const { return remote_; }
  /// Returns whether the other node has failed to acknowledge a request within kRetryInterval.
  bool is_silent(Timestamp now) const {
    return unanswered_request_ && std::chrono::abs(now - unanswered_request_->sent_at) >= kRetryInterval;
  }
  /// Returns the version of the other table up to which every order has been merged.
  std::uint32_t get_merged_version() const { return progress_.merged_version; }
  /// This table holds everything that the other table held when it sent its latest state.
  bool has_merged_state() const { return progress_.merged_version >= remote_.version; }
  /// Both tables hold everything of the other.
  bool is_synchronized() const;
  /// Each returns the highest own sequence number after whose receipt the other node, having read its log or having
  /// recovered, held nothing that this table lacks.
  std::uint64_t get_log_read_sequence() const { return log_read_sequence_; }
  std::uint64_t get_recovered_sequence() const { return recovered_sequence_; }

 private:
  static constexpr std::size_t kMaxBurstPages = 8;

  struct SentRequest {
    std::uint64_t sequence = 0;
    Timestamp sent_at;
  };

  bool is_link_to_substation() const {
    return replica_->role == OrderRole::master && holder_index_ != OrderReplica::kMastersHolderIndex;
  }
  void merge_page(const OrderSync& message);
  OrderSync make_message(bool may_pull) const;
  void send_message(OrderSync& message, Timestamp now);

  OrderReplica* replica_;
  MessageSender* sender_;
  NodeId node_;
  std::size_t holder_index_;
  OrderSyncState remote_;
  /// This node's progress in the other table.
  OrderMergeProgress progress_;
  /// The first and last version of each page that overtook an earlier one.
  StaticVector<std::pair<std::uint32_t, std::uint32_t>, kMaxBurstPages> early_pages_;
  std::uint64_t log_read_sequence_ = 0;
  std::uint64_t recovered_sequence_ = 0;
  bool has_read_quorum_ = false;
  int request_count_ = 0;
  /// The oldest one.
  std::optional<SentRequest> unanswered_request_;
  Timestamp last_request_at_;
};

}  // namespace wabp
