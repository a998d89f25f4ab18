#pragma once

#include <optional>

#include "common/wire/codec.hpp"
#include "platform/adapters/simulated/feed_messages.hpp"

namespace wabp {

/// The receiving end of a feed stream: delivers each update once and in order, and requests what is missing.
class FeedReceiver {
 public:
  /// Between two requests for a gap.
  static constexpr Duration kRequestInterval = 5ms;

  explicit FeedReceiver(std::uint16_t stream) : stream_(stream) {}

  /// Calls `handle_update(StationUpdate)` for each new update of `payload`. Returns false if the batch follows a gap.
  template <class Handler>
  bool on_batch(const FeedBatch& batch, ByteSpan payload, Handler handle_update) {
    if (!accept_batch(batch)) {
      return false;
    }
    Decoder decoder(payload);
    for (std::uint64_t sequence = batch.first_sequence; !decoder.is_at_end(); ++sequence) {
      decoder.read(update_);
      if (!decoder.is_valid()) {
        return true;
      }
      if (sequence == next_sequence_) {
        ++next_sequence_;
        handle_update(update_);
      }
    }
    // The updates before a restart were skipped, so the horizon of a delayed batch of that time does not hold.
    if (batch.first_sequence >= restart_sequence_) {
      horizon_ = std::max(horizon_, batch.horizon);
    }
    return true;
  }

  Tick get_horizon() const { return horizon_; }
  bool has_gap() const { return highest_first_sequence_ > next_sequence_; }

  /// Returns a request to send if there is a gap or the horizon has passed, at a limited rate.
  std::optional<FeedRequest> take_request(Timestamp now);

 private:
  bool accept_batch(const FeedBatch& batch);

  std::uint16_t stream_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t restart_sequence_ = 0;
  std::uint64_t highest_first_sequence_ = 0;
  Tick horizon_;
  Timestamp last_request_at_;
  StationUpdate update_;
};

}  // namespace wabp
