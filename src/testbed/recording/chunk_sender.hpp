#pragma once

#include <deque>

#include "testbed/process/control_channel.hpp"
#include "testbed/recording/collector_protocol.hpp"

namespace wabp {

/// Delivers chunks to a collector through any number of lost connections. Never blocks.
class ChunkSender {
 public:
  ChunkSender(const SocketAddress& collector, std::uint64_t run_id) : collector_(collector), run_id_(run_id) {}

  void send_chunk(ByteSpan encoded_chunk);
  /// Reads receipts, continues sending, and connects again if necessary.
  void process_events();

  pollfd make_poll_entry() const { return channel_.make_poll_entry(); }
  std::size_t get_unconfirmed_count() const { return unconfirmed_.size(); }

 private:
  SocketAddress collector_;
  std::uint64_t run_id_;
  ControlChannel channel_{FileDescriptor()};
  std::deque<CollectorRequest> unconfirmed_;
  Duration next_attempt_at_{};
};

}  // namespace wabp
