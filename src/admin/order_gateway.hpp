#pragma once

#include <boost/lockfree/spsc_queue.hpp>

#include "admin/http_message.hpp"
#include "core/operator_order.hpp"
#include "runtime/pollable.hpp"

namespace wabp {

inline constexpr const char* kOrdersPath = "/api/v1/orders";

/// Passes operators' orders from one HTTP thread to the decision thread.
class OrderGateway final : public Pollable {
 public:
  using SubmitFunction = std::function<OrderResult(const SignedOrder&)>;

  OrderGateway(std::vector<OperatorConfig> operators, SubmitFunction submit_order)
      : operators_(std::move(operators)), submit_order_(std::move(submit_order)) {}

  /// HTTP thread: takes an encoded SignedOrder. Only a correctly signed one reaches the decision thread.
  HttpResponse handle_request(const HttpRequest& request);

  int get_descriptor() const override { return -1; }
  Timestamp get_next_deadline() const override { return requests_.read_available() > 0 ? Timestamp{} : kNever; }
  void process_events(Timestamp now) override;

 private:
  struct Submission {
    SignedOrder signed_order;
    OrderResult result = OrderResult::unknown_operator;
    Timestamp time;
  };

  Submission submit_and_wait(const SignedOrder& signed_order);

  std::vector<OperatorConfig> operators_;
  SubmitFunction submit_order_;
  boost::lockfree::spsc_queue<SignedOrder, boost::lockfree::capacity<1>> requests_;
  boost::lockfree::spsc_queue<Submission, boost::lockfree::capacity<4>> results_;
};

}  // namespace wabp
