#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>

#include "operations/admin/http_message.hpp"
#include "platform/runtime/pollable.hpp"
#include "protocol/orders/order_quorum.hpp"
#include "protocol/orders/rejection_limiter.hpp"

namespace wabp {

inline constexpr const char* kOrdersPath = "/api/v1/orders";
/// Returns an encoded OrderState.
inline constexpr const char* kOrderStatePath = "/api/v1/order_state";
/// This many orders of the largest size fit into one request.
inline constexpr std::size_t kMaxRequestOrderCount = 24;

/// Passes operators' orders from one HTTP thread to the decision thread, which logs those that are rejected.
class OrderGateway final : public Pollable {
 public:
  using SubmitFunction = std::function<OrderResult(const SignedOrder&)>;

  /// `log` must outlive the gateway.
  OrderGateway(const MasterConfig& config, LogService& log, SubmitFunction submit_order,
               RejectionLimiter::CopyFunction copy_rejection)
      : master_(config.id),
        operators_(config.area.operators),
        acceptance_delay_(get_acceptance_delay(config.area.timing)),
        submit_order_(std::move(submit_order)),
        log_(log),
        limiter_(log, std::move(copy_rejection)) {}
  ~OrderGateway() override { limiter_.log_deferred_rejections(kNever); }

  /// HTTP thread: takes encoded SignedOrders, and answers for the first that is rejected or else for the last. Only a
  /// correctly signed one reaches `submit_order`.
  HttpResponse handle_request(const HttpRequest& request);

  int get_descriptor() const override { return -1; }
  Timestamp get_next_deadline() const override { return requests_.read_available() > 0 ? Timestamp{} : next_deadline_; }
  void process_events(Timestamp now) override;

 private:
  struct Submission {
    SignedOrder signed_order;
    std::uint32_t client_host = 0;
    bool has_valid_signature = false;
    // The decision thread sets the remaining fields.
    OrderResult result = OrderResult::unknown_operator;
    Timestamp time;
    bool is_logged = false;
    /// LogStatus::appended_count after its entry.
    std::uint64_t entry_count = 0;
  };

  /// Returns whether the rejection of `submission` is on disk. It waits for that only if the signature is valid, so
  /// that no unauthenticated client can delay an operator's order.
  bool wait_until_synced(const Submission& submission) const;
  std::vector<Submission> submit_and_wait(const std::vector<Submission>& requests);

  NodeId master_;
  std::vector<OperatorConfig> operators_;
  Duration acceptance_delay_;
  SubmitFunction submit_order_;
  const LogService& log_;
  RejectionLimiter limiter_;
  /// LogStatus::synced_count, which the decision thread polls until it reaches `awaited_count_`.
  std::atomic<std::uint64_t> synced_count_ = 0;
  std::uint64_t awaited_count_ = 0;
  Timestamp next_deadline_ = kNever;
  boost::lockfree::spsc_queue<Submission, boost::lockfree::capacity<kMaxRequestOrderCount>> requests_;
  boost::lockfree::spsc_queue<Submission, boost::lockfree::capacity<4 * kMaxRequestOrderCount>> results_;
};

}  // namespace wabp
