#pragma once

#include <algorithm>

#include "protocol/replication/byte_queue.hpp"
#include "protocol/replication/log_record.hpp"

namespace wabp {

/// The queue of log entries from one thread to one other. All pages of a ring become resident in time, so a small ring
/// takes the entries while the consumer keeps up, a larger one a short backlog, and the largest only that of a disk
/// failure. An entry of an earlier ring is older than those of the later ones.
class EntryQueue {
 public:
  EntryQueue(std::size_t backlog_capacity, std::size_t overflow_capacity)
      : rings_{{{kFrontCapacity, kFrontCapacity},
                {backlog_capacity, kMaxEntrySize},
                {overflow_capacity, kMaxEntrySize}}} {}

  /// See ByteQueue for each function. The pages of the overflow ring are mapped only when they are used.
  void prefault_pages() {
    rings_[0].prefault_pages();
    rings_[1].prefault_pages();
  }

  bool push_encoded(const LogEntry& entry) {
    std::size_t index = rings_.size() - 1;
    while (index > 0 && rings_[index].get_used_size() == 0) {
      --index;
    }
    return std::any_of(rings_.begin() + index, rings_.end(), [&](ByteQueue& ring) { return ring.push_encoded(entry); });
  }

  /// Producer: returns the bytes that did not fit into the front ring.
  std::size_t get_backlog_size() const { return rings_[1].get_used_size() + rings_[2].get_used_size(); }

  bool is_empty() const { return std::ranges::all_of(rings_, &ByteQueue::is_empty); }

  std::optional<ByteSpan> pop_item() {
    // From the last ring to the first: once a ring has an entry, the earlier ones receive none.
    ByteQueue* oldest = nullptr;
    std::for_each(rings_.rbegin(), rings_.rend(), [&](ByteQueue& ring) { oldest = ring.is_empty() ? oldest : &ring; });
    return oldest != nullptr ? oldest->pop_item() : std::nullopt;
  }

 private:
  static constexpr std::uint16_t kFrontCapacity = 16 * 1024;

  std::array<ByteQueue, 3> rings_;
};

}  // namespace wabp
