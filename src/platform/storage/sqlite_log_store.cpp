#include "platform/storage/sqlite_log_store.hpp"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <mutex>

#include "platform/storage/entry_scanner.hpp"
#include "platform/storage/integrity_check.hpp"
#include "platform/storage/log_summary.hpp"
#include "platform/storage/wal_check.hpp"
#include "platform/storage/wal_index_guard.hpp"
#include "protocol/replication/log_appender.hpp"
#include "protocol/replication/log_contents.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

constexpr Duration kMaxProbeInterval = 10min;
/// Damage to a commit differs from a torn write only once another follows it; see check_write_ahead_log().
constexpr Duration kEmptyCommitDelay = 1500ms;
/// Delays a commit by about 0.1 s at most.
constexpr std::uint64_t kMigratedRecordsPerCommit = 2000;

constexpr const char* kSetUpSql = R"(
  PRAGMA page_size = 4096;
  PRAGMA cell_size_check = ON;
  PRAGMA synchronous = FULL;
  PRAGMA journal_mode = WAL;
  PRAGMA journal_size_limit = 16777216;
  BEGIN IMMEDIATE;
  CREATE TABLE IF NOT EXISTS state (id INTEGER PRIMARY KEY, value BLOB, commit_count INTEGER);
  CREATE TABLE IF NOT EXISTS records (sequence INTEGER PRIMARY KEY, digest INTEGER, decision_count INTEGER,
      tick INTEGER, zone INTEGER, entry_hash INTEGER, decision_hash INTEGER, entry BLOB);
  CREATE INDEX IF NOT EXISTS records_by_key ON records (tick, zone, entry_hash, decision_hash);
  CREATE TABLE IF NOT EXISTS summaries (kind INTEGER, major INTEGER, minor INTEGER, checksum INTEGER, value BLOB,
      PRIMARY KEY (kind, major, minor)) WITHOUT ROWID;
  COMMIT)";

constexpr std::string_view kSelectRecordsSql =
    "SELECT sequence, digest, decision_count, tick, zone, decision_hash, entry FROM records";

template <class... Parameters>
void visit_records(SqliteStatement& statement, const LogStore::RecordVisitor& visitor,
                   const Parameters&... parameters) {
  statement.for_each_row(
      [&] {
        LogRecord record{.position = {statement.get_integer(0), statement.get_integer(1)},
                         .decision_count = statement.get_integer(2),
                         .key = {Tick{std::chrono::milliseconds{statement.get_integer(3)}},
                                 static_cast<ZoneId>(statement.get_integer(4))},
                         .decision_hash = statement.get_integer(5)};
        if (!decode_entry_blob(statement.get_blob(6), record)) {
          throw CorruptionError(fmt::format("record {} has an invalid header", record.position.entry_count));
        }
        return visitor(record);
      },
      parameters...);
}

template <class... Parameters>
std::vector<IndexRow> select_index_rows(SqliteStatement& statement, const Parameters&... parameters) {
  std::vector<IndexRow> rows;
  statement.for_each_row(
      [&] {
        rows.push_back({statement.get_integer(0), statement.get_integer(1), statement.get_integer(2)});
        return true;
      },
      parameters...);
  return rows;
}

LogState read_state(const SqliteDatabase& database, SummaryState& summary) {
  // One statement, so that both values come from one snapshot.
  SqliteStatement select(database, "SELECT (SELECT value FROM state), (SELECT max(sequence) FROM records)");
  LogState state;
  select.for_each_row([&] {
    state = select.get_blob(0).empty() ? LogState{} : decode_state_blob(select.get_blob(0), summary);
    if (state.end.entry_count != select.get_integer(1)) {
      throw CorruptionError(fmt::format("the log's state counts {} records, but the last record is {}",
                                        state.end.entry_count, select.get_integer(1)));
    }
    return false;
  });
  return state;
}

void verify_summary(const SqliteDatabase& snapshot) {
  SummaryState summary;
  read_state(snapshot, summary);
  if (summary.end.entry_count > 0) {
    SummaryTable(snapshot, summary.digest).verify_digest();
  }
}

std::uint64_t to_column_value(Tick tick) { return static_cast<std::uint64_t>(tick.time_since_epoch().count()); }

/// After a failed sync, the WAL's last frames may exist only in the kernel's cache, which will not write them again.
/// Makes later commits independent of that, without waiting for a reader in another process, such as a backup.
void persist_write_ahead_log(SqliteDatabase& database, const fs::path& data_directory) {
  if (const std::optional<std::uint64_t> frame_count = database.try_restart_write_ahead_log()) {
    // The write lock keeps the frames unchanged.
    database.execute_sql("BEGIN IMMEDIATE");
    rewrite_write_ahead_log(data_directory, *frame_count);
    database.execute_sql("ROLLBACK");
  }
}

}  // namespace

struct SqliteLogStore::Connection {
  explicit Connection(SqliteDatabase open_database) : database(std::move(open_database)) {}

  SqliteDatabase database;
  SqliteStatement select_records{database, fmt::format("{} WHERE sequence >= ? ORDER BY sequence", kSelectRecordsSql)};
  SqliteStatement select_rows{database,
                              "SELECT sequence, entry_hash, decision_hash FROM records WHERE tick = ? AND zone = ?"};
  SqliteStatement select_entry_rows{
      database,
      "SELECT sequence, entry_hash, decision_hash FROM records WHERE tick = ? AND zone = ? AND entry_hash = ?"};
  SqliteStatement insert_record{database, "INSERT INTO records VALUES (?, ?, ?, ?, ?, ?, ?, ?)"};
  // SQLite neither writes nor syncs a row that is replaced by an equal one; commit_count makes every commit sync.
  SqliteStatement replace_state{
      database, "REPLACE INTO state VALUES (1, ?, (SELECT ifnull(max(commit_count), 0) + 1 FROM state))"};
  std::optional<SqliteStatement> select_last_records;
  /// Including the uncommitted records.
  std::uint64_t record_count = 0;
  bool has_uncommitted_record = false;
  Timestamp empty_commit_at = kNever;
  std::optional<LogSummary> summary;
  std::optional<IntegrityCheck> integrity_check;
};

SqliteLogStore::SqliteLogStore(fs::path data_directory, AccessMode mode, int cache_size_kib)
    : data_directory_(std::move(data_directory)), mode_(mode), cache_size_kib_(cache_size_kib) {}

SqliteLogStore::~SqliteLogStore() {
  if (mode_ != AccessMode::read_write || !connection_) {
    return;
  }
  const std::scoped_lock lock(access_->mutex);
  try {
    close_writable_log();
  } catch (const std::runtime_error& error) {
    spdlog::error("log in {}: {}", data_directory_.string(), error.what());
    connection_.reset();
    access_->writer_versions.reset();
  }
}

LogState SqliteLogStore::open_log() {
  try {
    return mode_ == AccessMode::read_write ? open_writable_log() : open_readable_log();
  } catch (const fs::filesystem_error& error) {
    throw StoreError(error.what());
  }
}

void SqliteLogStore::read_without_writing(const SnapshotReader& reader) {
  try {
    if (is_marked_corrupt_ || !fs::exists(data_directory_ / kLogFileNames[0]) ||
        !list_pending_salvages(data_directory_).empty()) {
      throw StoreError("the log is missing or awaits its salvage");
    }
    if (!connection_) {
      const std::scoped_lock lock(access_->mutex);
      check_write_ahead_log(data_directory_);
    }
  } catch (const fs::filesystem_error& error) {
    throw StoreError(error.what());
  }
  read_log_snapshot(data_directory_, [&](LogStore& store, const LogState& state) {
    reader(store, state);
    return true;
  });
}

LogState SqliteLogStore::open_readable_log() {
  connection_.reset();
  if (!reader_lock_) {
    reader_lock_ = std::shared_lock(access_->mutex);
  }
  if (!access_->writer_versions) {
    return open_connection(mode_);
  }
  versions_ = *access_->writer_versions;
  check_file_identities();
  return open_connection(AccessMode::read_with_locks);
}

bool SqliteLogStore::is_snapshot_valid() const {
  return access_->writer_versions || (connection_ && connection_->database.has_locks()) ||
         read_log_file_versions(data_directory_) == versions_;
}

LogState SqliteLogStore::open_writable_log() {
  std::unique_lock lock(access_->mutex);
  close_writable_log();
  data_directory_ = access_->directory.find_path();
  if (is_marked_corrupt_) {
    quarantine_log(data_directory_);
    is_marked_corrupt_ = false;
  }
  check_write_ahead_log(data_directory_);
  LogState state;
  try {
    state = open_connection(mode_);
    persist_write_ahead_log(connection_->database, data_directory_);
    access_->writer_versions = versions_ = locate_files();
  } catch (...) {
    connection_.reset();
    throw;
  }
  lock.unlock();
  salvage_entries(state);
  return state;
}

void SqliteLogStore::close_writable_log() {
  if (!connection_) {
    return;
  }
  connection_->integrity_check.reset();
  const LogFileVersions versions = locate_files();
  if (versions.identities != versions_.identities && !has_lost_wal_index()) {
    restore_unlinked_log();
  }
  // The files differ from `versions_` after a failed commit, and after a write by another process.
  connection_->database.set_checkpoint_on_close(versions == versions_ && !is_marked_corrupt_ && !has_lost_wal_index());
  connection_.reset();
  access_->writer_versions.reset();
}

void SqliteLogStore::restore_unlinked_log() {
  const fs::path copy = data_directory_ / "log.sqlite.restored";
  fs::create_directories(data_directory_);
  fs::remove(copy);
  try {
    connection_->database.copy_database(copy);
  } catch (const CorruptionError&) {
    fs::remove(copy);
    is_marked_corrupt_ = true;
    return;
  }
  // The remaining files may be those of another log, so they are salvaged only if a crash prevents the renaming.
  const fs::path remaining_files = quarantine_log(data_directory_);
  fs::rename(copy, data_directory_ / kLogFileNames[0]);
  mark_salvaged(remaining_files);
  sync_directory(data_directory_);
}

LogFileVersions SqliteLogStore::locate_files() {
  LogFileVersions versions;
  do {
    data_directory_ = access_->directory.find_path();
    versions = read_log_file_versions(data_directory_);
  } while (data_directory_ != access_->directory.find_path());
  return versions;
}

LogFileVersions SqliteLogStore::check_file_identities() {
  const LogFileVersions versions = locate_files();
  if (versions.identities != versions_.identities) {
    throw StoreError("a file of the open log was deleted or replaced");
  }
  return versions;
}

SqliteDatabase SqliteLogStore::open_beside_writer() {
  // By the time SQLite opens each file, the directory's path may name another node's directory.
  const FileDescriptor directory = access_->directory.open_directory();
  return {resolve_log_file(fmt::format("/proc/self/fd/{}", directory.get()), 0), AccessMode::read_with_locks};
}

void SqliteLogStore::report_read_error(const StoreError& error) {
  if (access_->writer_versions && dynamic_cast<const CorruptionError*>(&error) != nullptr) {
    access_->has_reader_found_damage = true;
  }
}

void SqliteLogStore::check_files() {
  if (access_->has_reader_found_damage.exchange(false)) {
    throw StoreError("a query found damage, so the log is verified again");
  }
  if (check_file_identities() != versions_) {
    throw StoreError("another process wrote to a file of the open log");
  }
  if (!unreadable_blocks_.empty() && std::chrono::steady_clock::now() >= next_probe_at_) {
    probe_interval_ = std::min<Duration>(2 * probe_interval_, kMaxProbeInterval);
    next_probe_at_ = std::chrono::steady_clock::now() + probe_interval_;
    if (std::ranges::any_of(unreadable_blocks_, &UnreadableBlock::has_recovered)) {
      throw StoreError("a damaged file has become readable, so it is salvaged again");
    }
  }
}

void SqliteLogStore::start_structure_check() {
  // The check of the records that follows must read the files too.
  connection_->database.execute_sql("PRAGMA shrink_memory");
  try {
    connection_->integrity_check.emplace(open_beside_writer(), cache_size_kib_, verify_summary);
  } catch (const CorruptionError&) {
    check_file_identities();
    throw;
  } catch (const std::system_error& error) {
    throw StoreError(fmt::format("cannot start the integrity check: {}", error.what()));
  }
}

bool SqliteLogStore::poll_structure_check() {
  try {
    return connection_->integrity_check->poll_result();
  } catch (const CorruptionError&) {
    // A deleted file looks like damage to the check's connection, but the writer's still has the whole log.
    check_file_identities();
    throw;
  }
}

bool SqliteLogStore::was_salvaged() {
  return SqliteStatement(connection_->database, "SELECT 1 FROM pragma_user_version WHERE user_version = 1").has_row();
}

LogState SqliteLogStore::open_connection(AccessMode mode) {
  versions_ = locate_files();
  if (versions_.has_wal_without_database()) {
    throw CorruptionError(fmt::format("{} is missing or empty, but {} is not", kLogFileNames[0], kLogFileNames[1]));
  }
  const fs::path file = resolve_log_file(data_directory_, 0);
  const bool is_writable = mode == AccessMode::read_write;
  SqliteDatabase database = mode == AccessMode::read_with_locks
                                ? open_beside_writer()
                                : SqliteDatabase(is_writable || fs::exists(file) ? file : ":memory:", mode);
  database.set_checkpoint_on_close(false);
  database.set_cache_size(cache_size_kib_);
  if (is_writable) {
    database.execute_sql(kSetUpSql);
  } else if (!SqliteStatement(database, "SELECT 1 FROM sqlite_schema").has_row()) {
    // The node stopped before it had created its log, which therefore reads as empty.
    database = SqliteDatabase(":memory:", AccessMode::read_write);
    database.execute_sql(kSetUpSql);
  }
  connection_ = std::make_unique<Connection>(std::move(database));
  SummaryState summary;
  LogState state = read_state(connection_->database, summary);
  connection_->record_count = state.end.entry_count;
  connection_->summary.emplace(connection_->database, summary);
  return state;
}

void SqliteLogStore::salvage_entries(LogState& state) {
  unreadable_blocks_.clear();
  for (const fs::path& directory : list_pending_salvages(data_directory_)) {
    begin_transaction();
    LogAppender appender(*this, state);
    const std::vector<UnreadableBlock> blocks =
        scan_entry_blobs(directory, [&](ByteSpan entry_bytes) { appender.append_salvaged_entry(entry_bytes); });
    connection_->database.execute_sql("PRAGMA user_version = 1");
    start_commit(state, Timestamp{});
    if (blocks.empty()) {
      mark_salvaged(directory);
    }
    unreadable_blocks_.insert(unreadable_blocks_.end(), blocks.begin(), blocks.end());
  }
}

void SqliteLogStore::read_records(std::uint64_t first_sequence, const RecordVisitor& visitor) {
  visit_records(connection_->select_records, visitor, first_sequence);
}

void SqliteLogStore::read_tick_range(Tick first, Tick last, SortOrder order, const RecordVisitor& visitor) {
  SqliteStatement statement(connection_->database,
                            fmt::format("{0} WHERE tick BETWEEN ? AND ? ORDER BY tick {1}, zone {1}", kSelectRecordsSql,
                                        order == SortOrder::ascending ? "ASC" : "DESC"));
  visit_records(statement, visitor, to_column_value(first), to_column_value(last));
}

void SqliteLogStore::read_last_records_of_ticks(Tick first, Tick last,
                                                const std::function<void(const LogRecord&)>& visitor) {
  SqliteStatement statement(
      connection_->database,
      fmt::format("{} WHERE tick BETWEEN ? AND ? ORDER BY tick DESC, zone DESC", kSelectRecordsSql));
  for (std::optional<IndexKey> key = IndexKey{last + 1ms}; key;) {
    const Tick next_tick = std::exchange(key, std::nullopt)->tick - 1ms;
    const auto visit_record = [&](const LogRecord& record) {
      if (record.key != key.value_or(record.key)) {
        return false;
      }
      key = record.key;
      visitor(record);
      return true;
    };
    visit_records(statement, visit_record, to_column_value(first), to_column_value(next_tick));
  }
}

void SqliteLogStore::read_last_records_of_tick(Tick tick, std::uint64_t last_sequence,
                                               const std::function<void(const LogRecord&)>& visitor) {
  std::optional<SqliteStatement>& statement = connection_->select_last_records;
  if (!statement) {
    statement.emplace(
        connection_->database,
        fmt::format("{0} WHERE {1} AND zone = (SELECT zone FROM records WHERE {1} ORDER BY zone DESC LIMIT 1)",
                    kSelectRecordsSql, "tick = ?1 AND +sequence <= ?2"));
  }
  const auto visit_record = [&](const LogRecord& record) {
    visitor(record);
    return true;
  };
  visit_records(*statement, visit_record, to_column_value(tick), last_sequence);
}

std::vector<IndexRow> SqliteLogStore::find_rows(IndexKey key) {
  return select_index_rows(connection_->select_rows, to_column_value(key.tick), to_underlying(key.zone));
}

std::vector<IndexRow> SqliteLogStore::find_entry_rows(IndexKey key, std::uint64_t entry_hash) {
  return select_index_rows(connection_->select_entry_rows, to_column_value(key.tick), to_underlying(key.zone),
                           entry_hash);
}

bool SqliteLogStore::needs_commit(Timestamp now) { return is_migrating() || now >= connection_->empty_commit_at; }

bool SqliteLogStore::is_migrating() const {
  return connection_->summary->get_end().entry_count != connection_->record_count;
}

LogSummary* SqliteLogStore::find_summary() {
  return is_migrating() || connection_->record_count == 0 ? nullptr : &*connection_->summary;
}

std::optional<std::vector<std::uint64_t>> SqliteLogStore::find_latest_order_sequences() {
  LogSummary* summary = find_summary();
  return summary != nullptr ? std::optional(summary->list_latest_orders()) : std::nullopt;
}

void SqliteLogStore::begin_transaction() {
  connection_->database.execute_sql("BEGIN IMMEDIATE");
  // An earlier release may have appended records since the rows were written.
  if (connection_->summary->get_end().entry_count == 0) {
    connection_->database.execute_sql("DELETE FROM summaries");
  }
}

void SqliteLogStore::append_record(const LogRecord& record) {
  encode_entry_blob(record, blob_);
  connection_->insert_record.execute_update(record.position.entry_count, record.position.digest, record.decision_count,
                                            to_column_value(record.key.tick), to_underlying(record.key.zone),
                                            record.entry_hash, record.decision_hash, blob_);
  if (!is_migrating()) {
    connection_->summary->add_record(record, *this);
  }
  connection_->record_count = record.position.entry_count;
  connection_->has_uncommitted_record = true;
}

void SqliteLogStore::migrate_records() {
  LogSummary& summary = *connection_->summary;
  const LogPosition start = summary.get_end();
  // The summary reads other records, which would reset the statement that visits these.
  std::vector<std::pair<LogRecord, ByteVector>> records;
  read_verified_records(
      *this, start, std::min(connection_->record_count, start.entry_count + kMigratedRecordsPerCommit),
      [&](const LogRecord& record) {
        records.emplace_back(record, ByteVector(record.entry_bytes.begin(), record.entry_bytes.end()));
        return true;
      });
  for (auto& [record, entry_bytes] : records) {
    record.entry_bytes = entry_bytes;
    summary.add_record(record, *this);
  }
}

void SqliteLogStore::start_commit(const LogState& state, Timestamp now) {
  connection_->empty_commit_at =
      std::exchange(connection_->has_uncommitted_record, false) ? now + kEmptyCommitDelay : kNever;
  migrate_records();
  connection_->replace_state.execute_update(encode_state_blob(state, connection_->summary->flush_rows()));
  connection_->database.execute_sql("COMMIT");
  versions_ = check_file_identities();
}

}  // namespace wabp
