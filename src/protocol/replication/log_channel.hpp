#pragma once

#include <atomic>

#include "protocol/replication/entry_queue.hpp"
#include "protocol/replication/log_record.hpp"
#include "protocol/replication/log_role.hpp"
#include "protocol/replication/shared_epochs.hpp"

namespace wabp {

struct AddressedMessage {
  /// The sender of an inbound message, or the destination of an outbound one.
  NodeId node{};
  ReplicationMessage message;
};

/// A queue of replication messages. When it is full, a message is lost as it would be in the network.
class MessageQueue : public ByteQueue {
 public:
  explicit MessageQueue(std::size_t capacity) : ByteQueue(capacity, kMaxDatagramSize) {}

  void push_message(NodeId node, const ReplicationMessage& message) { push_encoded(node, message); }

  std::optional<AddressedMessage> pop_message() {
    const auto item = pop_item();
    return item ? std::optional(Decoder(*item).read_value<AddressedMessage>()) : std::nullopt;
  }
};

/// Everything that the decision thread and the log thread share.
struct LogChannel {
  explicit LogChannel(const LogRole& role)
      : highest_epochs(role.areas),
        appended_entries(role.entry_queue.backlog_capacity, role.entry_queue.overflow_capacity),
        inbound_messages(role.message_queue_capacity),
        outbound_messages(role.message_queue_capacity) {}

  SharedEpochs highest_epochs;

  // Written by the decision thread.
  EntryQueue appended_entries;
  MessageQueue inbound_messages;
  /// A trusted reading of the node's clock that follows every one of `inbound_messages`, or kNever.
  std::atomic<Timestamp> inbound_time_bound = kNever;
  /// The log thread resets it.
  std::atomic<bool> has_dropped_entry = false;
  /// The `corruption_count` that the node has seen, and how many entries it had appended by then. The latter is
  /// written first.
  std::atomic<std::uint64_t> observed_corruption_count = 0;
  std::atomic<std::uint64_t> appended_count_at_corruption = 0;

  // Written by the log thread.
  MessageQueue outbound_messages;
  /// An empty item follows the entries that were in the log when it was opened.
  ByteQueue replayed_entries{2 * kMaxEntrySize, kMaxEntrySize};
  /// How many of `appended_entries` are durable, and how many of those are decisions.
  std::atomic<std::uint64_t> synced_count = 0;
  std::atomic<std::uint64_t> synced_decision_count = 0;
  std::atomic<std::uint64_t> decision_count = 0;
  std::atomic<std::uint64_t> unsaved_decision_count = 0;
  std::atomic<std::uint64_t> conflict_count = 0;
  std::atomic<std::uint64_t> corruption_count = 0;
  /// Numbers the disk operation in progress; 0 if there is none.
  std::atomic<std::uint64_t> operation_number = 0;
  /// See LogStatus.
  std::atomic<Tick> previous_coverage_end = Tick::max();
  std::atomic<std::int64_t> free_disk_bytes = -1;
  std::atomic<bool> is_disk_low = false;
  std::atomic<bool> is_disk_failed = false;
  std::atomic<bool> is_history_complete = false;
  /// The text of a ForeignLogError, which is written once, before `is_log_foreign` is set.
  std::string foreign_log_message;
  std::atomic<bool> is_log_foreign = false;
};

}  // namespace wabp
