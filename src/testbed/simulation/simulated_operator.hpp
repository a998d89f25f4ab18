#pragma once

#include <list>
#include <map>

#include "node/master/master_status.hpp"
#include "protocol/orders/order_signature.hpp"
#include "testbed/simulation/simulated_node.hpp"

namespace wabp {

/// Gives orders to the masters and awaits their confirmation in virtual time, as `wabp block` does through HTTP.
class SimulatedOperator {
 public:
  /// The key that the simulated nodes accept.
  static OperatorKey get_key() { return {.name = "simulation"}; }

  /// `nodes` are indexed by NodeId. Both arguments must outlive the operator.
  SimulatedOperator(const Plan& plan, const std::vector<std::unique_ptr<SimulatedNode>>& nodes)
      : plan_(plan), nodes_(nodes) {}

  void send_order(OrderRecord record, Timestamp now);
  void advance_to(Timestamp now);
  const std::vector<OrderRecord>& get_records() const { return records_; }

 private:
  /// A master's process that has applied an order.
  struct Submission {
    std::size_t answer_index = 0;
    std::uint64_t start_count = 0;
    Timestamp answer_due_at;
    std::uint64_t entry_count = 0;
  };

  struct Client {
    std::size_t record_index = 0;
    SignedOrder signed_order;
    /// The masters get the order one after the other.
    std::size_t next_answer_index = 0;
    std::vector<Submission> submissions;
  };

  /// Returns false while a master has yet to answer.
  bool submit_order(Client& client, Timestamp now);
  /// Returns true once the order is confirmed and logged.
  bool poll_masters(const Client& client, Timestamp now);
  SimulatedNode& get_master(const OrderAnswer& answer) const { return *nodes_[to_underlying(answer.master)]; }

  const Plan& plan_;
  const std::vector<std::unique_ptr<SimulatedNode>>& nodes_;
  std::vector<OrderRecord> records_;
  std::list<Client> clients_;
  /// The statuses of the present advance_to().
  std::map<NodeId, MasterStatus> statuses_;
  Timestamp next_poll_at_;
};

}  // namespace wabp
