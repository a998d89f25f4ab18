#pragma once

#include "protocol/replication/byte_queue.hpp"
#include "protocol/replication/log_record.hpp"

namespace wabp {

/// The queue of log entries from one thread to one other. All pages of a ring become resident in time, so a small ring
/// takes the entries while the consumer keeps up, and a large one only the backlog.
class EntryQueue {
 public:
  explicit EntryQueue(std::size_t backlog_capacity) : backlog_(backlog_capacity, kMaxEntrySize) {}

  /// See ByteQueue for each function.
  void prefault_pages() {
    front_.prefault_pages();
    backlog_.prefault_pages();
  }
  bool push_encoded(const LogEntry& entry) {
    return (backlog_.is_drained() && front_.push_encoded(entry)) || backlog_.push_encoded(entry);
  }
  bool is_half_full() const { return backlog_.is_half_full(); }
  bool is_empty() const { return front_.is_empty() && backlog_.is_empty(); }
  std::optional<ByteSpan> pop_item() {
    // In this order: once `backlog_` has an entry, `front_` receives none.
    return !backlog_.is_empty() && front_.is_empty() ? backlog_.pop_item() : front_.pop_item();
  }

 private:
  static constexpr std::uint16_t kFrontCapacity = 16 * 1024;

  ByteQueue front_{kFrontCapacity, kFrontCapacity};
  ByteQueue backlog_;
};

}  // namespace wabp
