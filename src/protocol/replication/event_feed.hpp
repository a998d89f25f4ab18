#pragma once

#include <atomic>
#include <functional>

#include "protocol/replication/byte_queue.hpp"
#include "protocol/replication/log_record.hpp"

namespace wabp {

/// Passes a copy of the log entries that an operator must see to one reader thread. The node's own entries arrive
/// whether or not its disk works. No producer locks or allocates.
class EventFeed {
 public:
  /// Each of the two queues holds `capacity` bytes. Merged entries from before `started_at` are history, not events.
  /// Those of the last seconds before it are passed as context, because they may decide a fault that still lasts.
  EventFeed(std::size_t capacity, Timestamp started_at);

  /// See ByteQueue.
  void prefault_pages() { own_entries_.prefault_pages(); }

  /// Decision thread.
  void add_own_entry(const LogEntry& entry);
  /// Log thread.
  void add_merged_entry(const LogEntry& entry);
  /// Log thread: the node has run before, so the feed lacks the events since its reader's last one.
  void mark_earlier_history() { has_earlier_history_ = true; }

  /// Reader: returns whether the log has shown a process or a fault from before `started_at`.
  bool has_earlier_history() const { return has_earlier_history_; }
  /// Reader: returns whether the log has merged an entry of such a fault since the previous call.
  bool take_earlier_event_flag() { return has_earlier_event_.exchange(false); }

  /// Reader: lowers `started_at` to `time`, the start of the process by the present clock.
  void correct_start_time(Timestamp time) { started_at_ = std::min(started_at_.load(), time); }

  /// Reader: visits the queued entries, with their encodings and whether they are only context. Returns how many a full
  /// queue has dropped since the previous call.
  std::uint64_t read_entries(const std::function<void(const LogEntry&, ByteSpan, bool)>& visitor);

 private:
  std::atomic<Timestamp> started_at_;
  ByteQueue own_entries_;
  ByteQueue merged_entries_;
  std::atomic<std::uint64_t> dropped_count_ = 0;
  std::atomic<bool> has_earlier_history_ = false;
  std::atomic<bool> has_earlier_event_ = false;
};

}  // namespace wabp
