#pragma once

#include <functional>
#include <stdexcept>

#include "protocol/orders/order_signature.hpp"
#include "protocol/orders/order_state.hpp"

namespace wabp {

/// A step that was not confirmed. The command can be repeated.
class UnconfirmedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// How a client reaches the masters and the clock. Each call may block.
class OrderPort {
 public:
  virtual ~OrderPort() = default;
  /// Both throw std::runtime_error unless the master answers, and accepts every order.
  virtual OrderState fetch_state(NodeId master) = 0;
  virtual void post_orders(NodeId master, std::span<const SignedOrder> orders) = 0;
  virtual std::string get_node_name(NodeId node) const = 0;
  virtual Timestamp read_time() = 0;
  virtual void wait_for(Duration duration) = 0;
};

/// Settings for one area.
struct OrderBatch {
  AreaId area{};
  /// Those to which the orders are given, each with a state from before that.
  std::vector<std::pair<NodeId, OrderState>> masters;
  std::vector<OperatorOrder> orders;
  /// If false, a write quorum suffices.
  bool needs_concerned_substations = true;
};

/// Signs the orders of `batches`, gives them to their masters, and returns once one master has confirmed each. Calls
/// `on_confirmed` with the states that show this. Throws UnconfirmedError after `timeout` without progress.
void confirm_batches(OrderPort& port, const OperatorKey& key, Duration timeout, std::vector<OrderBatch> batches,
                     const std::function<void(AreaId, const OrderState&)>& on_confirmed);

}  // namespace wabp
