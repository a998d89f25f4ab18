#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <optional>
#include <stdexcept>

#include "protocol/replication/log_record.hpp"

namespace wabp {

/// The disk is full or unusable. The store must be opened again.
class StoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Stored data is damaged. The store must be salvaged.
class CorruptionError : public StoreError {
 public:
  using StoreError::StoreError;
};

/// A log's metadata, committed atomically with its records.
struct LogState {
  LogPosition end;
  std::uint64_t decision_count = 0;
  std::uint64_t conflict_count = 0;
  /// The peer master has confirmed this many of the oldest entries, which hold `saved_decision_count` decisions.
  std::uint64_t saved_entry_count = 0;
  std::uint64_t saved_decision_count = 0;
  /// True if the peer master's log has been merged since this log was last opened.
  bool is_history_complete = false;
  /// How much of each other node's log has been merged into this one.
  boost::container::flat_map<NodeId, LogPosition> merged_positions;
  /// By master, the end of the last coverage entry that it appended to this log; merged entries do not count. Releases
  /// up to 0.3.0 stored other ticks here, for other nodes than the log's own.
  boost::container::flat_map<NodeId, Tick> coverage_ends;
  /// Only releases up to 0.3.0 use this field of the stored format.
  Tick latest_decision_tick;
  /// See LogService::store_epoch().
  boost::container::flat_map<AreaId, Epoch> highest_epochs;
};

/// An append-only sequence of records with one index. Every function may throw StoreError.
class LogStore {
 public:
  /// Returns false to end the iteration. The record's bytes are valid during the call only.
  using RecordVisitor = std::function<bool(const LogRecord&)>;
  using SnapshotReader = std::function<void(LogStore&, const LogState&)>;

  virtual ~LogStore() = default;
  /// Opens or creates the log, discards uncommitted records, and returns the last committed state.
  virtual LogState open_log() = 0;
  /// Passes the committed log to `reader`, possibly several times. Needs neither open_log() nor a writable disk.
  virtual void read_without_writing(const SnapshotReader& reader) = 0;
  /// Makes the next open_log() replace the log with a new one that holds its intact entries.
  virtual void mark_corrupt() = 0;
  /// True if the open log began as such a replacement.
  virtual bool was_salvaged() = 0;
  /// Throws StoreError if the files of the open log have been deleted, replaced or overwritten.
  virtual void check_files() {}
  /// Starts to verify, in the background, the structures that hold the records and the index.
  virtual void start_structure_check() {}
  /// True once that check has passed. Throws CorruptionError if it has found damage.
  virtual bool poll_structure_check() { return true; }

  /// Visits the records from `first_sequence` on, in order.
  virtual void read_records(std::uint64_t first_sequence, const RecordVisitor& visitor) = 0;
  /// Returns the index rows of `key`, including uncommitted ones.
  virtual std::vector<IndexRow> find_rows(IndexKey key) = 0;
  /// Returns those of them that have `entry_hash`.
  virtual std::vector<IndexRow> find_entry_rows(IndexKey key, std::uint64_t entry_hash) {
    std::vector<IndexRow> rows = find_rows(key);
    std::erase_if(rows, [&](const IndexRow& row) { return row.entry_hash != entry_hash; });
    return rows;
  }
  /// Returns the sequence of the latest order of each OrderSeries, or nullopt if the store has no index of them.
  virtual std::optional<std::vector<std::uint64_t>> find_latest_order_sequences() { return std::nullopt; }
  /// True if the store has work for a commit, even one without records.
  virtual bool needs_commit(Timestamp /*now*/) { return false; }

  virtual void begin_transaction() = 0;
  virtual void append_record(const LogRecord& record) = 0;
  /// Writes the appended records and `state` atomically and starts their sync. May block until it is complete.
  virtual void start_commit(const LogState& state, Timestamp now) = 0;
  /// True once the last commit is durable.
  virtual bool poll_commit(Timestamp now) = 0;
};

}  // namespace wabp
