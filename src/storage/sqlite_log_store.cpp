#include "storage/sqlite_log_store.hpp"

#include <dirent.h>
#include <fmt/core.h>
#include <unistd.h>

#include "replication/log_appender.hpp"
#include "storage/stored_format.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSetUpSql = R"(
  PRAGMA synchronous = FULL;
  PRAGMA journal_mode = WAL;
  PRAGMA journal_size_limit = 16777216;
  BEGIN IMMEDIATE;
  CREATE TABLE IF NOT EXISTS state (id INTEGER PRIMARY KEY, value BLOB, commit_count INTEGER);
  CREATE TABLE IF NOT EXISTS records (sequence INTEGER PRIMARY KEY, digest INTEGER, decision_count INTEGER,
      tick INTEGER, zone INTEGER, entry_hash INTEGER, decision_hash INTEGER, entry BLOB);
  CREATE INDEX IF NOT EXISTS records_by_key ON records (tick, zone, entry_hash, decision_hash);
  COMMIT)";

constexpr std::string_view kSelectRecordsSql =
    "SELECT sequence, digest, decision_count, tick, zone, decision_hash, entry FROM records";

/// Extension of a directory of damaged files whose entries are not all in the log yet.
constexpr const char* kPendingExtension = ".pending";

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

std::uint64_t to_column_value(Tick tick) { return static_cast<std::uint64_t>(tick.time_since_epoch().count()); }

bool has_content(const fs::path& file) { return fs::exists(file) && fs::file_size(file) > 0; }

void move_log_aside(const fs::path& data_directory) {
  fs::path target;
  for (int number = 1; target.empty() || fs::exists(target) || fs::exists(data_directory / target.stem()); ++number) {
    target = data_directory / fmt::format("corrupt-{}{}", number, kPendingExtension);
  }
  fs::create_directory(target);
  for (const char* name : kLogFileNames) {
    if (fs::exists(data_directory / name)) {
      fs::rename(data_directory / name, target / name);
    }
  }
  sync_directory(target);
  sync_directory(data_directory);
}

}  // namespace

struct SqliteLogStore::Connection {
  explicit Connection(SqliteDatabase open_database) : database(std::move(open_database)) {}

  SqliteDatabase database;
  SqliteStatement select_records{database, fmt::format("{} WHERE sequence >= ? ORDER BY sequence", kSelectRecordsSql)};
  SqliteStatement select_rows{database,
                              "SELECT sequence, entry_hash, decision_hash FROM records WHERE tick = ? AND zone = ?"};
  SqliteStatement insert_record{database, "INSERT INTO records VALUES (?, ?, ?, ?, ?, ?, ?, ?)"};
  // SQLite neither writes nor syncs a row that is replaced by an equal one; commit_count makes every commit sync.
  SqliteStatement replace_state{
      database, "REPLACE INTO state VALUES (1, ?, (SELECT ifnull(max(commit_count), 0) + 1 FROM state))"};
};

SqliteLogStore::SqliteLogStore(fs::path data_directory, AccessMode mode, int cache_size_kib)
    : data_directory_(std::move(data_directory)), mode_(mode), cache_size_kib_(cache_size_kib) {}

SqliteLogStore::~SqliteLogStore() = default;

LogState SqliteLogStore::open_log() {
  connection_.reset();
  try {
    return mode_ == AccessMode::read_write ? open_writable_log() : open_connection();
  } catch (const fs::filesystem_error& error) {
    throw StoreError(error.what());
  }
}

LogState SqliteLogStore::open_writable_log() {
  // SQLite would delete a write-ahead log that has no database.
  if (is_marked_corrupt_ ||
      (!has_content(data_directory_ / kLogFileNames[0]) && has_content(data_directory_ / kLogFileNames[1]))) {
    move_log_aside(data_directory_);
    is_marked_corrupt_ = false;
  }
  LogState state = open_connection();
  salvage_entries(state);
  return state;
}

LogState SqliteLogStore::open_connection() {
  const fs::path file = data_directory_ / kLogFileNames[0];
  const bool is_writable = mode_ == AccessMode::read_write;
  SqliteDatabase database(is_writable || fs::exists(file) ? file : ":memory:", mode_);
  database.execute_sql(fmt::format("PRAGMA cache_size = -{}", cache_size_kib_));
  if (is_writable) {
    database.execute_sql(kSetUpSql);
  } else if (!SqliteStatement(database, "SELECT 1 FROM sqlite_schema").has_row()) {
    // The node stopped before it had created its log, which therefore reads as empty.
    database = SqliteDatabase(":memory:", AccessMode::read_write);
    database.execute_sql(kSetUpSql);
  }
  connection_ = std::make_unique<Connection>(std::move(database));

  // One statement, so that both values come from one snapshot.
  SqliteStatement select(connection_->database,
                         "SELECT (SELECT value FROM state), (SELECT max(sequence) FROM records)");
  LogState state;
  select.for_each_row([&] {
    state = select.get_blob(0).empty() ? LogState{} : decode_state_blob(select.get_blob(0));
    if (state.end.entry_count != select.get_integer(1)) {
      throw CorruptionError(fmt::format("the log's state counts {} records, but the last record is {}",
                                        state.end.entry_count, select.get_integer(1)));
    }
    return false;
  });
  return state;
}

void SqliteLogStore::salvage_entries(LogState& state) {
  for (const fs::path& directory : std::vector<fs::path>(fs::directory_iterator(data_directory_), {})) {
    if (directory.extension() != kPendingExtension) {
      continue;
    }
    begin_transaction();
    LogAppender appender(*this, state);
    for (const char* name : kLogFileNames) {
      scan_entry_blobs(directory / name, [&](ByteSpan entry_bytes) { appender.append_salvaged_entry(entry_bytes); });
    }
    start_commit(state, Timestamp{});
    fs::rename(directory, data_directory_ / directory.stem());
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

std::vector<IndexRow> SqliteLogStore::find_rows(IndexKey key) {
  std::vector<IndexRow> rows;
  SqliteStatement& statement = connection_->select_rows;
  statement.for_each_row(
      [&] {
        rows.push_back({statement.get_integer(0), statement.get_integer(1), statement.get_integer(2)});
        return true;
      },
      to_column_value(key.tick), to_underlying(key.zone));
  return rows;
}

void SqliteLogStore::begin_transaction() { connection_->database.execute_sql("BEGIN IMMEDIATE"); }

void SqliteLogStore::append_record(const LogRecord& record) {
  encode_entry_blob(record, blob_);
  connection_->insert_record.execute_update(record.position.entry_count, record.position.digest, record.decision_count,
                                            to_column_value(record.key.tick), to_underlying(record.key.zone),
                                            record.entry_hash, record.decision_hash, blob_);
}

void SqliteLogStore::start_commit(const LogState& state, Timestamp /*now*/) {
  connection_->replace_state.execute_update(encode_state_blob(state));
  connection_->database.execute_sql("COMMIT");
}

void sync_directory(const fs::path& directory) {
  const std::unique_ptr<DIR, int (*)(DIR*)> handle(::opendir(directory.c_str()), ::closedir);
  if (!handle || ::fsync(::dirfd(handle.get())) != 0) {
    throw StoreError(fmt::format("cannot sync {}: {}", directory.string(), std::strerror(errno)));
  }
}

}  // namespace wabp
