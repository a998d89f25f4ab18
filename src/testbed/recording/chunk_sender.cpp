#include "testbed/recording/chunk_sender.hpp"

#include "platform/runtime/clock.hpp"

namespace wabp {

void ChunkSender::send_chunk(ByteSpan encoded_chunk) {
  channel_.send_message(
      unconfirmed_.emplace_back(ChunkDelivery{run_id_, {encoded_chunk.begin(), encoded_chunk.end()}}));
}

void ChunkSender::process_events() {
  constexpr Duration kRetryInterval = 200ms;
  channel_.receive_messages<CollectorReply>([this](const ChunkReceipt& receipt) {
    const auto count = static_cast<std::ptrdiff_t>(std::min<std::uint64_t>(receipt.chunk_count, unconfirmed_.size()));
    unconfirmed_.erase(unconfirmed_.begin(), unconfirmed_.begin() + count);
  });
  if (channel_.is_closed() && read_monotonic_time() >= next_attempt_at_) {
    next_attempt_at_ = read_monotonic_time() + kRetryInterval;
    channel_ = ControlChannel::start_connecting(collector_);
    for (const CollectorRequest& request : unconfirmed_) {
      if (!channel_.is_closed()) {
        channel_.send_message(request);
      }
    }
  }
}

}  // namespace wabp
