#pragma once

#include <boost/icl/interval_set.hpp>

#include "protocol/replication/log_batch.hpp"
#include "protocol/replication/log_channel.hpp"
#include "protocol/replication/log_store.hpp"
#include "protocol/replication/retry_timer.hpp"

namespace wabp {

/// Answers one master's requests for this node's log.
class BatchSender {
 public:
  /// With `sends_empty_batches`, a long poll is answered whenever the log grows, so that the subscriber can confirm it.
  BatchSender(LogSubscriber subscriber, Incarnation incarnation, bool sends_empty_batches);

  void on_request(const LogRequest& request) { request_ = request; }

  /// Notes that the records after `start` through `end` came from the subscriber, so that they are not sent back.
  void exclude_records(Incarnation subscriber_incarnation, LogPosition start, LogPosition end);

  /// Every record through `log_end` must be durable.
  void send_due_messages(LogStore& store, LogPosition log_end, Timestamp now, MessageQueue& outbound);
  Timestamp get_next_deadline() const { return request_ ? kNever : solicitation_timer_.get_deadline(); }

 private:
  struct EncodedBatch {
    explicit EncodedBatch(const LogBatch& batch) : header(batch.header), bytes(encode_batch(batch)) {}

    BatchHeader header;
    ByteVector bytes;
    std::uint64_t hash = compute_log_hash(bytes);
  };

  /// Returns false if the request is a long poll that has no answer yet.
  bool prepare_batch(LogStore& store, LogPosition log_end);
  /// Prepares the batch after `batch_` while that one is in transit.
  void prefetch_batch(LogStore& store, LogPosition log_end);
  LogBatch read_batch(LogStore& store, LogPosition start, LogPosition log_end) const;
  void send_fragments(bool is_first_response, MessageQueue& outbound) const;

  LogSubscriber subscriber_;
  Incarnation incarnation_;
  bool sends_empty_batches_;
  bool has_sent_incarnation_ = false;
  /// The length of the log at the first send_due_messages().
  std::optional<std::uint64_t> initial_entry_count_;
  RetryTimer solicitation_timer_;
  /// The latest request, until it is answered.
  std::optional<LogRequest> request_;
  /// The request to which `read_position_` and `batch_` belong.
  std::optional<std::uint64_t> request_hash_;
  LogPosition read_position_;
  std::optional<EncodedBatch> batch_;
  std::optional<EncodedBatch> prefetched_batch_;
  std::uint64_t prefetched_request_hash_ = 0;
  Incarnation excluded_incarnation_{};
  boost::icl::interval_set<std::uint64_t> excluded_sequences_;
};

}  // namespace wabp
