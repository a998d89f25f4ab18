#pragma once

#include "common/core/log_entry.hpp"
#include "common/wire/message.hpp"

namespace wabp {

struct LogStatus {
  /// Entries passed to append_entry() since the node started, and how many of the oldest of them are durable.
  std::uint64_t appended_count = 0;
  std::uint64_t synced_count = 0;
  /// Entries that were lost because the queue to the disk was full. They are not in `appended_count`.
  std::uint64_t dropped_count = 0;
  /// Distinct decisions in the log.
  std::uint64_t decision_count = 0;
  /// Decisions that the peer master has not confirmed.
  std::uint64_t unsaved_decision_count = 0;
  /// Windows with differing breaker sets.
  std::uint64_t conflict_count = 0;
  bool is_disk_stalled = false;
  /// The disk is full or returns errors.
  bool is_disk_failed = false;
  /// False from a master's start until it has merged its peer's log.
  bool is_history_complete = false;
  /// True once read_replayed_entry() has returned the entries of list_replayed_sequences().
  bool is_replay_complete = false;
  /// How often the log was found damaged, or without entries that it had synced. Only on_timer() changes it.
  std::uint64_t corruption_count = 0;
  /// The end of the last coverage entry that an earlier process of this master appended to this log. Tick::max() for a
  /// new or salvaged log, for a copy of the peer's, and until the log has the audit entries that
  /// the earlier process stored only at substations.
  Tick previous_coverage_end = Tick::max();
  /// What the node may still write to the file system of its data directory; negative while that is unknown.
  std::int64_t free_disk_bytes = -1;
  bool is_disk_low = false;

  /// Changes whenever the log may have lost an entry that was passed to append_entry().
  std::uint64_t get_loss_count() const { return dropped_count + corruption_count; }
};

/// A node's log and its replication, as the decision thread sees them. No function blocks.
class LogService {
 public:
  virtual ~LogService() = default;
  virtual void append_entry(const LogEntry& entry) = 0;
  /// The first call appends a CatalogUseEntry, if the node has a catalog. `now` must be from a trusted clock.
  virtual void record_catalog_use(NodeId /*master*/, Timestamp /*now*/) {}
  /// While `is_good` is false, the times passed to on_timer() do not prove when a substation's log was opened.
  virtual void set_clock_state(bool /*is_good*/) {}
  virtual void on_message(NodeId sender, const ReplicationMessage& message) = 0;
  /// Sends a bounded number of pending replication messages. Called from every Node::on_timer(): at least once a
  /// millisecond in a master, and every 17 ms in a substation. Throws InputError if the log belongs to another plan.
  virtual void on_timer(Timestamp now, MessageSender& sender) = 0;
  virtual LogStatus get_status() const = 0;
  /// Returns the next durable entry whose type declares `kIsReplayed`, or nullptr: first those that the log held at
  /// start-up and that are not superseded, then each one that is appended or merged. Entries may repeat. Valid until
  /// the next call.
  virtual const LogEntry* read_replayed_entry() { return nullptr; }
  /// Makes `epoch` durable in the background, unless the log has a higher one for `area`. Returns the higher of the
  /// two, which includes the epochs from before this process once LogStatus::is_replay_complete.
  virtual Epoch store_epoch(AreaId /*area*/, Epoch epoch) { return epoch; }
};

}  // namespace wabp
