#include "platform/adapters/simulated/feed_receiver.hpp"

namespace wabp {
namespace {

/// Between two requests while the stream is silent. It is long because all receivers see a stall of the sender at once.
constexpr Duration kSubscribeInterval = 40ms;

}  // namespace

bool FeedReceiver::accept_batch(const FeedBatch& batch) {
  // A restarted substation may have the port that another one had before.
  if (batch.stream != stream_) {
    return false;
  }
  highest_first_sequence_ = std::max(highest_first_sequence_, batch.first_sequence);
  if (batch.is_restart && batch.first_sequence > next_sequence_) {
    restart_sequence_ = next_sequence_ = batch.first_sequence;
  }
  return batch.first_sequence <= next_sequence_;
}

std::optional<FeedRequest> FeedReceiver::take_request(Timestamp now) {
  if (!has_gap() && now <= horizon_) {
    return std::nullopt;
  }
  // The absolute value allows for a clock that has stepped back.
  if (std::chrono::abs(now - last_request_at_) < (has_gap() ? kRequestInterval : kSubscribeInterval)) {
    return std::nullopt;
  }
  last_request_at_ = now;
  return FeedRequest{stream_, next_sequence_};
}

}  // namespace wabp
