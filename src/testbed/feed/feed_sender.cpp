#include "testbed/feed/feed_sender.hpp"

#include <algorithm>

#include "common/wire/codec.hpp"

namespace wabp {
namespace {

/// How far behind the horizon updates are kept. Covers the lookahead and a source's backlog.
constexpr Duration kRetention = 500ms;

}  // namespace

void FeedSender::append_update(const StationUpdate& update) {
  std::array<std::uint8_t, kMaxFeedDatagramSize> buffer;
  Encoder encoder(buffer);
  encoder.write(update);
  const ByteSpan bytes = encoder.get_bytes();
  log_.push_back({update.effective_tick + kRetention, {bytes.begin(), bytes.end()}});
}

void FeedSender::on_request(const FeedRequest& request, const SocketAddress& source) {
  stream_ = request.stream;
  if (request.next_sequence < first_sequence_) {
    restart_stream();
  }
  if (const auto known = std::find_if(receivers_.begin(), receivers_.end(),
                                      [&](const Receiver& receiver) { return receiver.address == source; });
      known != receivers_.end()) {
    receivers_.erase(known);
  } else if (receivers_.size() == receivers_.capacity()) {
    receivers_.erase(receivers_.begin());
  }
  receivers_.push_back({source, std::clamp(request.next_sequence, first_sequence_, get_end_sequence())});
  is_requested_ = true;
}

bool FeedSender::has_unsent_updates() const {
  return !receivers_.empty() && receivers_.back().next_sequence < get_end_sequence();
}

void FeedSender::restart_stream() {
  if (!snapshot_) {
    return;
  }
  // Unused sequence numbers keep a receiver from taking the snapshot for updates that it already has.
  first_sequence_ = restart_sequence_ = get_end_sequence() + 1;
  log_.push_front({sent_horizon_ + kRetention, std::move(snapshot_->bytes)});
  snapshot_.reset();
}

void FeedSender::send_if_due(const UdpSocket& socket, Tick horizon, Duration min_advance) {
  if (std::exchange(is_requested_, false) || horizon - sent_horizon_ >= min_advance) {
    sent_horizon_ = horizon;
    for (Receiver& receiver : receivers_) {
      send_batches(socket, horizon, receiver);
    }
    trim_log(horizon);
  }
}

void FeedSender::trim_log(Tick horizon) {
  while (!log_.empty() && log_.front().expires_at < horizon) {
    snapshot_ = std::move(log_.front());
    log_.pop_front();
    ++first_sequence_;
  }
}

void FeedSender::send_batches(const UdpSocket& socket, Tick horizon, Receiver& receiver) const {
  // The other receiver's request may have restarted the stream.
  receiver.next_sequence = std::max(receiver.next_sequence, first_sequence_);
  std::array<std::uint8_t, kMaxFeedDatagramSize> buffer;
  do {
    FeedBatch batch{stream_, receiver.next_sequence, receiver.next_sequence == restart_sequence_};
    Encoder payload(buffer);
    for (; receiver.next_sequence < get_end_sequence(); ++receiver.next_sequence) {
      const std::vector<std::uint8_t>& bytes = log_[receiver.next_sequence - first_sequence_].bytes;
      if (payload.get_size() > 0 && payload.get_size() + bytes.size() > kMaxFeedPayloadSize) {
        break;
      }
      payload.write_bytes(bytes.data(), bytes.size());
    }
    if (receiver.next_sequence == get_end_sequence()) {
      batch.horizon = horizon;
    }
    send_feed_datagram(socket, receiver.address, {batch, payload.get_bytes()});
  } while (receiver.next_sequence < get_end_sequence());
}

}  // namespace wabp
