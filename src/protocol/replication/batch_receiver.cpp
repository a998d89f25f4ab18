#include "protocol/replication/batch_receiver.hpp"

#include <utility>

namespace wabp {
namespace {

/// How long fragments may arrive after the last one of their response before they are requested again.
constexpr Duration kReorderTimeout = 1ms;
constexpr Duration kInvalidBatchRetryInterval = 1s;

}  // namespace

BatchReceiver::BatchReceiver(const LogSource& source, Incarnation incarnation, LogPosition position)
    : source_(source),
      request_{.incarnation = incarnation, .position = position},
      timer_(source.limits.max_retry_interval) {}

std::optional<LogBatch> BatchReceiver::on_fragment(const LogFragment& fragment, Timestamp now) {
  if (!is_acceptable(fragment)) {
    return std::nullopt;
  }
  store_fragment(fragment);
  if (partial_.missing_count == 0) {
    return complete_batch(now);
  }
  partial_.is_response_ended |= fragment.ends_response;
  if (partial_.is_response_ended) {
    timer_.set_deadline(now + kReorderTimeout);
  } else {
    timer_.restart_timeout(now);
  }
  return std::nullopt;
}

void BatchReceiver::on_solicitation(Timestamp now) {
  if (timer_.get_deadline() == kNever) {
    timer_.set_deadline(now);
  }
}

void BatchReceiver::await_tick(Tick tick) {
  // A changed request invalidates the answers that are in flight.
  request_.awaited_tick = std::max(tick, request_.awaited_tick + 1ms);
  request_.is_long_poll = false;
  timer_.set_deadline(Timestamp{});
}

void BatchReceiver::send_due_request(Timestamp now, MessageQueue& outbound) {
  if (!timer_.poll_expiry(now)) {
    return;
  }
  LogRequest request = request_;
  request.batch_hash = partial_.hash;
  auto& missing = request.missing_fragments;
  for (std::size_t index = 0; index < partial_.is_received.size() && missing.size() < missing.capacity(); ++index) {
    if (!partial_.is_received[index]) {
      missing.push_back(static_cast<std::uint16_t>(index));
    }
  }
  outbound.push_message(source_.node, request);
  partial_.is_response_ended = false;
  if (request.is_long_poll && missing.empty()) {
    // The source sends a LogSolicitation if this request or its whole answer is lost.
    timer_.set_deadline(kNever);
  }
}

bool BatchReceiver::is_acceptable(const LogFragment& fragment) const {
  const bool is_final = fragment.fragment_index + 1 == fragment.fragment_count;
  return fragment.request_hash == compute_request_hash(request_) && fragment.fragment_index < fragment.fragment_count &&
         fragment.fragment_count * kLogFragmentSize <= get_max_batch_size(source_.limits.batch_size) &&
         (is_final || fragment.bytes.size() == kLogFragmentSize);
}

void BatchReceiver::store_fragment(const LogFragment& fragment) {
  if (fragment.batch_hash != partial_.hash || fragment.fragment_count != partial_.is_received.size()) {
    partial_ = {.hash = fragment.batch_hash,
                .bytes = ByteVector(fragment.fragment_count * kLogFragmentSize),
                .is_received = std::vector<bool>(fragment.fragment_count),
                .missing_count = fragment.fragment_count};
  }
  if (partial_.is_received[fragment.fragment_index]) {
    return;
  }
  partial_.is_received[fragment.fragment_index] = true;
  --partial_.missing_count;
  const std::size_t offset = fragment.fragment_index * kLogFragmentSize;
  std::copy_n(fragment.bytes.data(), fragment.bytes.size(), partial_.bytes.data() + offset);
  if (fragment.fragment_index + 1 == fragment.fragment_count) {
    partial_.bytes.resize(offset + fragment.bytes.size());
  }
}

std::optional<LogBatch> BatchReceiver::complete_batch(Timestamp now) {
  const PartialBatch complete = std::exchange(partial_, {});
  auto batch = compute_log_hash(complete.bytes) == complete.hash
                   ? decode_batch(complete.bytes, get_max_batch_size(source_.limits.batch_size))
                   : std::nullopt;
  if (batch) {
    request_.position = batch->header.end;
    request_.is_long_poll = batch->header.is_last;
  }
  timer_.set_deadline(batch ? now : now + kInvalidBatchRetryInterval);
  return batch;
}

}  // namespace wabp
