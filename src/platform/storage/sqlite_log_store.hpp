#pragma once

#include <filesystem>
#include <memory>

#include "platform/storage/entry_scanner.hpp"
#include "platform/storage/log_files.hpp"
#include "platform/storage/summary_table.hpp"
#include "protocol/replication/log_store.hpp"

namespace wabp {

class LogSummary;

/// The log in a data directory. Its commits block until they are durable.
class SqliteLogStore : public LogStore {
 public:
  static constexpr int kDefaultCacheSizeKib = 2048;

  SqliteLogStore(std::filesystem::path data_directory, AccessMode mode, int cache_size_kib = kDefaultCacheSizeKib);
  ~SqliteLogStore() override;

  LogState open_log() override;
  void read_without_writing(const SnapshotReader& reader) override;
  void mark_corrupt() final { is_marked_corrupt_ = true; }
  bool was_salvaged() final;
  void check_files() final;
  void start_structure_check() final;
  bool poll_structure_check() final;
  void read_records(std::uint64_t first_sequence, const RecordVisitor& visitor) final;
  std::vector<IndexRow> find_rows(IndexKey key) final;
  std::vector<IndexRow> find_entry_rows(IndexKey key, std::uint64_t entry_hash) final;
  std::optional<std::vector<std::uint64_t>> find_latest_order_sequences() final;
  bool needs_commit(Timestamp now) final;
  void begin_transaction() final;
  void append_record(const LogRecord& record) final;
  void start_commit(const LogState& state, Timestamp now) final;
  bool poll_commit(Timestamp /*now*/) final { return true; }

  /// Visits the records whose keys have ticks from `first` through `last`, sorted by key.
  void read_tick_range(Tick first, Tick last, SortOrder order, const RecordVisitor& visitor);
  /// For each tick of a key from `first` through `last`, visits the records with the highest zone.
  void read_last_records_of_ticks(Tick first, Tick last, const std::function<void(const LogRecord&)>& visitor);

  /// Visits the records with the highest zone among those up to `last_sequence` whose keys have `tick`.
  void read_last_records_of_tick(Tick tick, std::uint64_t last_sequence,
                                 const std::function<void(const LogRecord&)>& visitor);
  /// Returns nullptr while the log is empty, or the summary lacks some of its records.
  LogSummary* find_summary();

  const std::filesystem::path& get_directory() const { return data_directory_; }
  /// False if this reader has no locks and a writer has changed the files since open_log().
  bool is_snapshot_valid() const;
  /// If `error` is a CorruptionError, makes a writer in this process verify the log.
  void report_read_error(const StoreError& error);

 private:
  struct Connection;

  LogState open_connection(AccessMode mode);
  LogState open_readable_log();
  /// Opens, for reading, the log that this process has open for writing.
  SqliteDatabase open_beside_writer();
  LogState open_writable_log();
  /// Requires the exclusive lock of `access_`. The connection stays open if this throws.
  void close_writable_log();
  /// Copies the log from the open connection, whose files were deleted or replaced, back into the data directory.
  void restore_unlinked_log();
  /// Sets `data_directory_` to the directory's current path, and returns the versions of the files there.
  LogFileVersions locate_files();
  LogFileVersions check_file_identities();
  bool is_migrating() const;
  /// Adds a bounded number of records to the summary.
  void migrate_records();
  void salvage_entries(LogState& state);

  std::filesystem::path data_directory_;
  AccessMode mode_;
  int cache_size_kib_;
  bool is_marked_corrupt_ = false;
  std::shared_ptr<LogFileAccess> access_ = get_log_file_access(data_directory_);
  std::shared_lock<std::shared_mutex> reader_lock_;
  /// A writer's files after its last write, or a reader's before it opened them.
  LogFileVersions versions_;
  std::unique_ptr<Connection> connection_;
  /// Of the salvages that stay pending. A read of a bad sector can take seconds, so `probe_interval_` doubles.
  std::vector<UnreadableBlock> unreadable_blocks_;
  Duration probe_interval_ = 100ms;
  std::chrono::steady_clock::time_point next_probe_at_;
  ByteVector blob_;
};

/// Returns `reader(store, state)` for one consistent snapshot of the log in `data_directory`, and changes no file.
/// `reader` is called again if a writer has invalidated the snapshot. Throws StoreError.
template <class Reader>
auto read_log_snapshot(const std::filesystem::path& data_directory, Reader reader) {
  constexpr int kMaxAttemptCount = 10;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    SqliteLogStore store(data_directory, AccessMode::read_only);
    try {
      auto result = reader(store, store.open_log());
      if (store.is_snapshot_valid()) {
        return result;
      }
    } catch (const StoreError& error) {
      if (store.is_snapshot_valid()) {
        store.report_read_error(error);
        throw;
      }
    }
  }
  throw StoreError("the log's files changed during each attempt to read them");
}

}  // namespace wabp
