#include "protocol/orders/order_confirmation.hpp"

#include <fmt/format.h>
#include <set>

#include "protocol/orders/order_table.hpp"

namespace wabp {
namespace {

constexpr Duration kStatePollInterval = 20ms;
/// Leaves room in a master's tracked orders for those of other operators.
constexpr std::size_t kMaxOpenOrderCount = kTrackedOrderCount * 3 / 4;

class BatchConfirmation {
 public:
  BatchConfirmation(OrderPort& port, OrderBatch batch) : port_(&port), batch_(std::move(batch)) {}

  bool is_finished() const { return batch_.orders.empty() && open_orders_.empty(); }

  /// Gives the next orders to the masters, unless earlier ones are open.
  void post_orders(const OperatorKey& key) {
    if (!open_orders_.empty()) {
      return;
    }
    for (; !batch_.orders.empty() && open_orders_.size() < kMaxOpenOrderCount; batch_.orders.pop_back()) {
      open_orders_.push_back(sign_order(add_issue_time(batch_.orders.back()), key));
    }
    visit_masters([&](NodeId master) { port_->post_orders(master, open_orders_); });
  }

  /// Returns whether a master has confirmed the open orders.
  bool poll_masters(const std::function<void(AreaId, const OrderState&)>& on_confirmed) {
    visit_masters([&](NodeId master) {
      if (open_orders_.empty()) {
        return;
      }
      const OrderState state = port_->fetch_state(master);
      problem_ = find_problem(state);
      if (problem_.empty()) {
        open_orders_.clear();
        on_confirmed(batch_.area, state);
      }
    });
    return open_orders_.empty();
  }

  [[noreturn]] void throw_problem() const {
    throw UnconfirmedError(fmt::format("area {}: {}", to_underlying(batch_.area), problem_));
  }

 private:
  OperatorOrder add_issue_time(OperatorOrder order) const {
    order.area = batch_.area;
    order.issued_at = port_->read_time();
    for (const auto& [master, state] : batch_.masters) {
      for (const OperatorOrder& postdated : state.postdated_orders) {
        if (have_same_setting(postdated, order) && is_postdated(postdated, port_->read_time())) {
          order.issued_at = std::max(order.issued_at, postdated.issued_at + 1ms);
        }
      }
    }
    return order;
  }

  /// Drops each master for which `visit` throws.
  void visit_masters(const std::function<void(NodeId)>& visit) {
    std::erase_if(batch_.masters, [&](const auto& master) {
      try {
        visit(master.first);
        return false;
      } catch (const std::runtime_error& error) {
        problem_ = fmt::format("{}: {}", port_->get_node_name(master.first), error.what());
        return true;
      }
    });
    if (batch_.masters.empty()) {
      throw_problem();
    }
  }

  /// Returns "" if `state` confirms the open orders.
  std::string find_problem(const OrderState& state) const {
    std::set<std::string> substations;
    for (const SignedOrder& order : open_orders_) {
      const auto progress = std::ranges::find(state.recent_orders, get_order_id(order), &OrderProgress::order_id);
      const std::string_view action = get_name(order.order.action);
      if (progress == state.recent_orders.end()) {
        return fmt::format("a master has restarted since it accepted `{}`", action);
      }
      if (progress->is_superseded) {
        return fmt::format("a later order has replaced `{}`", action);
      }
      if (progress->copy_count < progress->required_copy_count) {
        return fmt::format("{} of the required {} substations have stored `{}`", progress->copy_count,
                           progress->required_copy_count, action);
      }
      for (const NodeId substation : progress->unconfirmed_substations) {
        substations.insert(port_->get_node_name(substation));
      }
    }
    return substations.empty() || !batch_.needs_concerned_substations
               ? ""
               : fmt::format("no confirmation from {}", fmt::join(substations, ", "));
  }

  OrderPort* port_;
  OrderBatch batch_;
  std::vector<SignedOrder> open_orders_;
  std::string problem_;
};

}  // namespace

void confirm_batches(OrderPort& port, const OperatorKey& key, Duration timeout, std::vector<OrderBatch> batches,
                     const std::function<void(AreaId, const OrderState&)>& on_confirmed) {
  std::vector<BatchConfirmation> confirmations;
  confirmations.reserve(batches.size());
  for (OrderBatch& batch : batches) {
    confirmations.emplace_back(port, std::move(batch));
  }
  for (Timestamp progress_at = port.read_time();;) {
    std::erase_if(confirmations, std::mem_fn(&BatchConfirmation::is_finished));
    if (confirmations.empty()) {
      return;
    }
    if (std::chrono::abs(port.read_time() - progress_at) > timeout) {
      confirmations.front().throw_problem();
    }
    for (BatchConfirmation& confirmation : confirmations) {
      confirmation.post_orders(key);
    }
    port.wait_for(kStatePollInterval);
    for (BatchConfirmation& confirmation : confirmations) {
      progress_at = confirmation.poll_masters(on_confirmed) ? port.read_time() : progress_at;
    }
  }
}

}  // namespace wabp
