#include "protocol/replication/batch_sender.hpp"

#include <numeric>

#include "protocol/replication/log_contents.hpp"

namespace wabp {
namespace {

using SequenceInterval = boost::icl::interval<std::uint64_t>;

}  // namespace

BatchSender::BatchSender(LogSubscriber subscriber, Incarnation incarnation, bool sends_empty_batches)
    : subscriber_(std::move(subscriber)),
      incarnation_(incarnation),
      sends_empty_batches_(sends_empty_batches),
      solicitation_timer_(subscriber_.limits.max_retry_interval) {}

void BatchSender::exclude_records(Incarnation subscriber_incarnation, LogPosition start, LogPosition end) {
  if (std::exchange(excluded_incarnation_, subscriber_incarnation) != subscriber_incarnation) {
    excluded_sequences_.clear();
  }
  excluded_sequences_.add(SequenceInterval::left_open(start.entry_count, end.entry_count));
}

void BatchSender::send_due_messages(LogStore& store, LogPosition log_end, Timestamp now, MessageQueue& outbound) {
  initial_entry_count_ = initial_entry_count_.value_or(log_end.entry_count);
  if (!request_) {
    if (solicitation_timer_.poll_expiry(now)) {
      outbound.push_message(subscriber_.node, LogSolicitation{});
    }
    return;
  }
  const std::uint64_t request_hash = compute_request_hash(*request_);
  if (std::exchange(request_hash_, request_hash) != request_hash) {
    batch_.reset();
    // A position that is not a prefix refers to a log that this one replaced, so the transfer starts again.
    read_position_ = find_decision_count(store, request_->position) ? request_->position : LogPosition{};
    excluded_sequences_.erase(SequenceInterval::closed(0, read_position_.entry_count));
  }
  const bool is_first_response = !batch_;
  if (batch_ || prepare_batch(store, log_end)) {
    send_fragments(is_first_response, outbound);
    if (is_first_response && !batch_->header.is_last) {
      prefetch_batch(store, log_end);
    }
    // An answer that only names the incarnation leaves the next request unchanged, and must not be repeated for it.
    if (request_->is_long_poll && batch_->header.end == request_->position) {
      batch_.reset();
    }
    request_.reset();
    solicitation_timer_.restart_timeout(now);
  }
}

bool BatchSender::prepare_batch(LogStore& store, LogPosition log_end) {
  if (auto prefetched = std::exchange(prefetched_batch_, std::nullopt);
      prefetched && prefetched_request_hash_ == request_hash_) {
    batch_ = std::move(prefetched);
    return true;
  }
  const LogBatch batch = read_batch(store, read_position_, log_end);
  read_position_ = batch.header.end;
  const bool has_update = !batch.entries.get_bytes().empty() || !batch.header.is_last ||
                          (sends_empty_batches_ && batch.header.end != request_->position);
  if (std::exchange(has_sent_incarnation_, true) && request_->is_long_poll && !has_update) {
    return false;
  }
  batch_.emplace(batch);
  return true;
}

void BatchSender::prefetch_batch(LogStore& store, LogPosition log_end) {
  LogBatch batch = read_batch(store, batch_->header.end, log_end);
  // The log may grow before the batch is requested.
  batch.header.is_last = false;
  if (batch.header.end != batch_->header.end) {
    prefetched_batch_.emplace(batch);
    prefetched_request_hash_ = compute_request_hash(
        {.incarnation = request_->incarnation, .position = batch_->header.end, .awaited_tick = request_->awaited_tick});
  }
}

LogBatch BatchSender::read_batch(LogStore& store, LogPosition start, LogPosition log_end) const {
  const bool is_exclusion_valid = request_->incarnation == excluded_incarnation_;
  EntryList entries;
  LogEntry entry;
  std::size_t covered_size = 0;
  const LogPosition end = read_verified_records(store, start, log_end.entry_count, [&](const LogRecord& record) {
    const bool is_excluded =
        is_exclusion_valid && boost::icl::contains(excluded_sequences_, record.position.entry_count);
    const bool is_earlier = subscriber_.is_selected_if_earlier && record.position.entry_count <= initial_entry_count_;
    // An entry that only a later version can decode is sent too, because a confirmation will cover it.
    if (!is_excluded && (!decode_entry(record.entry_bytes, entry) || subscriber_.is_selected(entry) ||
                         (is_earlier && subscriber_.is_selected_if_earlier(entry)))) {
      entries.append_entry(record.entry_bytes);
    }
    covered_size += sizeof(std::uint16_t) + record.entry_bytes.size();
    return covered_size < subscriber_.limits.batch_size;
  });
  return {{incarnation_, end, end == log_end}, std::move(entries)};
}

void BatchSender::send_fragments(bool is_first_response, MessageQueue& outbound) const {
  const auto fragment_count =
      static_cast<std::uint16_t>((batch_->bytes.size() + kLogFragmentSize - 1) / kLogFragmentSize);
  std::vector<std::uint16_t> indexes;
  if (request_->batch_hash == batch_->hash) {
    indexes.assign(request_->missing_fragments.begin(), request_->missing_fragments.end());
    std::erase_if(indexes, [&](std::uint16_t index) { return index >= fragment_count; });
  } else {
    // A repeated request may have crossed the first response. One fragment makes the requester list what it lacks.
    indexes.resize(is_first_response ? fragment_count : 1);
    std::iota(indexes.begin(), indexes.end(), 0);
  }
  LogFragment fragment{.request_hash = *request_hash_, .batch_hash = batch_->hash, .fragment_count = fragment_count};
  for (const std::uint16_t index : indexes) {
    const ByteSpan rest = ByteSpan(batch_->bytes).subspan(index * kLogFragmentSize);
    fragment.fragment_index = index;
    fragment.ends_response = index == indexes.back();
    fragment.bytes.assign(rest.data(), rest.data() + std::min(rest.size(), kLogFragmentSize));
    outbound.push_message(subscriber_.node, fragment);
  }
}

}  // namespace wabp
