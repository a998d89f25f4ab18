#pragma once

#include "protocol/replication/log_batch.hpp"
#include "protocol/replication/log_channel.hpp"
#include "protocol/replication/retry_timer.hpp"

namespace wabp {

/// Requests the batches of one other node's log in order, and reassembles them.
class BatchReceiver {
 public:
  BatchReceiver(const LogSource& source, Incarnation incarnation, LogPosition position);

  /// Returns the batch that `fragment` completes. The next request follows that batch.
  std::optional<LogBatch> on_fragment(const LogFragment& fragment, Timestamp now);
  void on_solicitation(Timestamp now);

  /// Asks for the whole log as it is now, after the window that starts at `tick` has closed.
  void await_tick(Tick tick);

  void defer_request(Timestamp send_at) { timer_.set_deadline(send_at); }
  void send_due_request(Timestamp now, MessageQueue& outbound);
  Timestamp get_next_deadline() const { return timer_.get_deadline(); }

 private:
  struct PartialBatch {
    std::uint64_t hash = 0;
    ByteVector bytes;
    std::vector<bool> is_received;
    std::size_t missing_count = 0;
    bool is_response_ended = false;
  };

  bool is_acceptable(const LogFragment& fragment) const;
  void store_fragment(const LogFragment& fragment);
  std::optional<LogBatch> complete_batch(Timestamp now);

  LogSource source_;
  LogRequest request_;
  PartialBatch partial_;
  RetryTimer timer_;
};

}  // namespace wabp
