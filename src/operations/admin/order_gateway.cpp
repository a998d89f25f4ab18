#include "operations/admin/order_gateway.hpp"

#include <fmt/core.h>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/core/errors.hpp"
#include "common/wire/codec.hpp"
#include "operations/history/text_formats.hpp"
#include "protocol/orders/order_signature.hpp"

namespace wabp {
namespace {

constexpr Duration kResultTimeout = 1s;
constexpr Duration kRejectionSyncTimeout = 100ms;
constexpr Duration kResultPollInterval = 500us;

std::string_view describe_cause(OrderResult result) {
  switch (result) {
    case OrderResult::unknown_operator:
      return "the key is not among the area's operators";
    case OrderResult::expired:
      return "the order's time is too far from the master's clock, or no substation confirms that clock";
    case OrderResult::unknown_target:
      return "the master's configuration has no such area, zone or breaker";
    case OrderResult::superseded:
      return "a later order was given, or the master started after this one was issued";
    case OrderResult::not_holder:
      return "this master no longer holds authority";
    case OrderResult::standby_unavailable:
      return "the other master is not fit to take over, has yet to recover the orders, or reaches fewer substations "
             "within the deadline";
    case OrderResult::accepted:
      break;
  }
  return "";
}

}  // namespace

HttpResponse OrderGateway::handle_request(const HttpRequest& request) {
  Decoder decoder({reinterpret_cast<const std::uint8_t*>(request.body.data()), request.body.size()});
  std::vector<Submission> submissions;
  do {
    const auto signed_order = decoder.read_value<SignedOrder>();
    if (!decoder.is_valid() || submissions.size() == kMaxRequestOrderCount) {
      throw InputError(fmt::format("the body is not 1 to {} encoded, signed orders", kMaxRequestOrderCount));
    }
    submissions.push_back({signed_order, request.client_host, verify_order(signed_order, operators_)});
  } while (!decoder.is_at_end());
  submissions = submit_and_wait(submissions);
  const bool has_inhibition = std::ranges::any_of(
      submissions, [](const Submission& item) { return is_inhibiting(item.signed_order.order.action); });
  const Submission& submission = *std::find_if(submissions.begin(), submissions.end() - 1, [](const Submission& item) {
    return item.result != OrderResult::accepted;
  });
  HttpResponse response =
      make_json_response({{"result", get_name(submission.result)}, {"time", format_time(submission.time)}});
  if (submission.result != OrderResult::accepted) {
    response = make_error_response(
        submission.result == OrderResult::unknown_operator ? HttpStatus::forbidden : HttpStatus::conflict,
        fmt::format("{}: {}{}", get_name(submission.result), describe_cause(submission.result),
                    wait_until_synced(submission) ? "" : " (this rejection is not yet in the audit)"));
  } else if (has_inhibition) {
    response.delay = acceptance_delay_;
  }
  return response;
}

void OrderGateway::process_events(Timestamp now) {
  requests_.consume_one([&](Submission submission) {
    submission.time = now;
    if (submission.has_valid_signature) {
      submission.result = submit_order_(submission.signed_order);
    }
    submission.is_logged =
        submission.result == OrderResult::accepted ||
        limiter_.add_rejection({master_, now, submission.client_host, submission.signed_order, submission.result});
    if (submission.is_logged && submission.result != OrderResult::accepted) {
      awaited_count_ = submission.entry_count = log_.get_status().appended_count;
    }
    results_.push(submission);
  });
  limiter_.log_deferred_rejections(now);
  next_deadline_ = limiter_.get_next_deadline();
  if (synced_count_ < awaited_count_) {
    synced_count_ = log_.get_status().synced_count;
    next_deadline_ = std::min(next_deadline_, now + kResultPollInterval);
  }
}

bool OrderGateway::wait_until_synced(const Submission& submission) const {
  const Duration timeout = submission.is_logged && submission.has_valid_signature ? kRejectionSyncTimeout : Duration{};
  for (Duration waited{}; synced_count_ < submission.entry_count && waited < timeout; waited += kResultPollInterval) {
    std::this_thread::sleep_for(kResultPollInterval);
  }
  return submission.is_logged && synced_count_ >= submission.entry_count;
}

std::vector<OrderGateway::Submission> OrderGateway::submit_and_wait(const std::vector<Submission>& requests) {
  results_.consume_all([](const Submission&) {});
  const bool is_queued = requests_.push(requests.begin(), requests.end()) == requests.end();
  std::vector<Submission> results;
  for (Duration waited{}; is_queued && waited < kResultTimeout; waited += kResultPollInterval) {
    std::this_thread::sleep_for(kResultPollInterval);
    for (Submission result; results.size() < requests.size() && results_.pop(result);) {
      if (result.signed_order == requests[results.size()].signed_order) {
        results.push_back(result);
      }
    }
    if (results.size() == requests.size()) {
      return results;
    }
  }
  throw std::runtime_error(fmt::format(
      "the decision thread does not answer; the order may still take effect within {} s", kOrderLifetime / 1s));
}

}  // namespace wabp
