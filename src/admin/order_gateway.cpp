#include "admin/order_gateway.hpp"

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>
#include <thread>

#include "control/order_signature.hpp"
#include "core/errors.hpp"
#include "history/text_formats.hpp"
#include "wire/codec.hpp"

namespace wabp {
namespace {

constexpr Duration kResultTimeout = 1s;
constexpr Duration kResultPollInterval = 500us;

}  // namespace

HttpResponse OrderGateway::handle_request(const HttpRequest& request) {
  Decoder decoder({reinterpret_cast<const std::uint8_t*>(request.body.data()), request.body.size()});
  const auto signed_order = decoder.read_value<SignedOrder>();
  if (!decoder.is_valid() || !decoder.is_at_end()) {
    throw InputError("the body is not one encoded, signed order");
  }
  const Submission submission = verify_order(signed_order, operators_) ? submit_and_wait(signed_order) : Submission{};
  const OperatorOrder& order = signed_order.order;
  spdlog::info("order {} (scope {}, target {}) from operator {:?}: {}", get_name(order.action), get_name(order.scope),
               order.target, std::string_view(order.operator_name.data(), order.operator_name.size()),
               get_name(submission.result));
  HttpResponse response =
      make_json_response({{"result", get_name(submission.result)}, {"time", format_time(submission.time)}});
  if (submission.result != OrderResult::accepted) {
    response = make_error_response(
        submission.result == OrderResult::unknown_operator ? HttpStatus::forbidden : HttpStatus::conflict,
        std::string(get_name(submission.result)));
  }
  return response;
}

void OrderGateway::process_events(Timestamp now) {
  requests_.consume_one([&](const SignedOrder& signed_order) {
    results_.push({signed_order, submit_order_(signed_order), now});
  });
}

OrderGateway::Submission OrderGateway::submit_and_wait(const SignedOrder& signed_order) {
  results_.consume_all([](const Submission&) {});
  const bool is_queued = requests_.push(signed_order);
  for (Duration waited{}; is_queued && waited < kResultTimeout; waited += kResultPollInterval) {
    std::this_thread::sleep_for(kResultPollInterval);
    if (Submission submission; results_.pop(submission) && submission.signed_order == signed_order) {
      return submission;
    }
  }
  throw std::runtime_error(fmt::format(
      "the decision thread does not answer; the order may still take effect within {} s", kOrderLifetime / 1s));
}

}  // namespace wabp
