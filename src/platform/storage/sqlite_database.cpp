#include "platform/storage/sqlite_database.hpp"

#include <fmt/format.h>
#include <unistd.h>
#include <algorithm>
#include <mutex>

#include "platform/storage/wal_index_guard.hpp"
#include "protocol/replication/log_store.hpp"

namespace wabp {
namespace {

/// A lock that another process holds is treated as a stalled disk for this long, and then as a failed one.
constexpr int kBusyTimeoutMs = 60'000;
/// A reader gives up sooner, so that the other master's log can answer the query.
constexpr int kReaderBusyTimeoutMs = 3000;

/// The statements are fixed, so every other error comes from the file's content: SQLITE_ERROR from a damaged schema, or
/// SQLITE_NOMEM from a damaged size, for example.
bool is_environment_error(int extended_code) {
  constexpr std::array kPrimaryCodes = {SQLITE_PERM,  SQLITE_BUSY, SQLITE_LOCKED,   SQLITE_READONLY, SQLITE_INTERRUPT,
                                        SQLITE_IOERR, SQLITE_FULL, SQLITE_CANTOPEN, SQLITE_PROTOCOL};
  constexpr int kPrimaryCodeCount = 256;
  return std::ranges::count(kPrimaryCodes, extended_code % kPrimaryCodeCount) > 0 &&
         extended_code != SQLITE_IOERR_SHORT_READ && extended_code != SQLITE_IOERR_CORRUPTFS;
}

void check_result(sqlite3* database, int result) {
  if (has_lost_wal_index()) {
    throw StoreError("log.sqlite-shm was truncated while it was in use");
  }
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) {
    return;
  }
  const char* file = sqlite3_db_filename(database, "main");
  const std::string message = fmt::format("SQLite error {}: {}", result, sqlite3_errmsg(database));
  // SQLite opens a writable file as read-only if its header is damaged.
  const bool is_header_damaged = sqlite3_extended_errcode(database) == SQLITE_READONLY && file != nullptr &&
                                 sqlite3_db_readonly(database, "main") == 1 && ::access(file, W_OK) == 0;
  if (!is_environment_error(sqlite3_extended_errcode(database)) || is_header_damaged) {
    throw CorruptionError(message);
  }
  throw StoreError(message);
}

bool has_side_file(const std::filesystem::path& file, const char* suffix) {
  return ::access((file.string() + suffix).c_str(), F_OK) == 0;
}

std::string make_uri(const std::filesystem::path& file, std::string_view query) {
  std::string uri = "file:";
  for (const char character : file.string()) {
    uri += fmt::format("%{:02x}", static_cast<unsigned char>(character));
  }
  return fmt::format("{}?{}", uri, query);
}

/// Returns the name of a VFS that, unlike the default one, does not resolve the links in a path such as
/// /proc/self/fd/3.
const char* get_literal_path_vfs() {
  static sqlite3_vfs vfs;
  static std::once_flag registration;
  std::call_once(registration, [] {
    vfs = *sqlite3_vfs_find("unix");
    vfs.zName = "literal-path";
    vfs.xFullPathname = [](sqlite3_vfs* /*vfs*/, const char* path, int size, char* output) {
      sqlite3_snprintf(size, output, "%s", path);
      return SQLITE_OK;
    };
    sqlite3_vfs_register(&vfs, 0);
  });
  return vfs.zName;
}

}  // namespace

SqliteDatabase::SqliteDatabase(const std::filesystem::path& file, AccessMode mode) {
  constexpr const char* kBeginSnapshotSql = "BEGIN; PRAGMA schema_version";
  if (mode == AccessMode::read_write) {
    open_handle(file, "mode=rwc");
    return;
  }
  const bool needs_locks = mode == AccessMode::read_with_locks;
  if (!needs_locks && !has_side_file(file, "-wal")) {
    has_locks_ = false;
    open_handle(file, "mode=ro&immutable=1");
    return;
  }
  if (needs_locks || has_side_file(file, "-shm")) {
    open_handle(file, fmt::format("mode=ro&readonly_shm=1&vfs={}", needs_locks ? get_literal_path_vfs() : "unix"));
    const int result = sqlite3_exec(handle_.get(), kBeginSnapshotSql, nullptr, nullptr, nullptr);
    // SQLITE_READONLY means that the shared index needs a recovery, which only a writer can do.
    if (needs_locks || (result != SQLITE_READONLY && result != SQLITE_CANTOPEN)) {
      check_result(handle_.get(), result);
      return;
    }
  }
  // Builds the index of the write-ahead log in private memory.
  open_handle(file, "mode=ro&vfs=unix-none");
  has_locks_ = false;
  set_checkpoint_on_close(false);
  execute_sql("PRAGMA locking_mode = EXCLUSIVE");
}

void SqliteDatabase::open_handle(const std::filesystem::path& file, std::string_view query) {
  guard_wal_indexes();
  sqlite3* handle = nullptr;
  const int result =
      sqlite3_open_v2(make_uri(file, query).c_str(), &handle,
                      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX, nullptr);
  handle_.reset(handle);
  check_result(handle, result);
  sqlite3_busy_timeout(handle, sqlite3_db_readonly(handle, "main") == 1 ? kReaderBusyTimeoutMs : kBusyTimeoutMs);
}

void SqliteDatabase::execute_sql(const std::string& sql) {
  check_result(handle_.get(), sqlite3_exec(handle_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

void SqliteDatabase::set_cache_size(int size_kib) { execute_sql(fmt::format("PRAGMA cache_size = -{}", size_kib)); }

void SqliteDatabase::set_checkpoint_on_close(bool is_enabled) {
  sqlite3_db_config(handle_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, is_enabled ? 0 : 1, nullptr);
}

std::optional<std::uint64_t> SqliteDatabase::try_restart_write_ahead_log() {
  int frame_count = -1;
  sqlite3_busy_timeout(handle_.get(), 0);
  const int result = sqlite3_wal_checkpoint_v2(handle_.get(), "main", SQLITE_CHECKPOINT_RESTART, &frame_count, nullptr);
  sqlite3_busy_timeout(handle_.get(), kBusyTimeoutMs);
  if (result == SQLITE_BUSY && frame_count >= 0) {
    return frame_count;
  }
  check_result(handle_.get(), result);
  return std::nullopt;
}

void SqliteDatabase::copy_database(const std::filesystem::path& file) {
  if (sqlite3_get_autocommit(handle_.get()) == 0) {
    execute_sql("ROLLBACK");
  }
  const SqliteDatabase target(file, AccessMode::read_write);
  sqlite3_backup* backup = sqlite3_backup_init(target.get_handle(), "main", handle_.get(), "main");
  const int result = backup != nullptr ? sqlite3_backup_step(backup, -1) : sqlite3_errcode(target.get_handle());
  sqlite3_backup_finish(backup);
  check_result(target.get_handle(), result);
}

SqliteStatement::SqliteStatement(const SqliteDatabase& database, const std::string& sql) {
  sqlite3_stmt* handle = nullptr;
  const int result = sqlite3_prepare_v2(database.get_handle(), sql.c_str(), -1, &handle, nullptr);
  // check_result() can throw after a success, and a statement that is not finalized keeps its connection open.
  handle_.reset(handle);
  check_result(database.get_handle(), result);
}

std::uint64_t SqliteStatement::get_integer(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(handle_.get(), column));
}

ByteSpan SqliteStatement::get_blob(int column) const {
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(handle_.get(), column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(handle_.get(), column))};
}

void SqliteStatement::bind_parameter(int index, std::uint64_t value) {
  sqlite3_bind_int64(handle_.get(), index, static_cast<sqlite3_int64>(value));
}

void SqliteStatement::bind_parameter(int index, ByteSpan value) {
  sqlite3_bind_blob64(handle_.get(), index, value.data(), value.size(), SQLITE_STATIC);
}

bool SqliteStatement::step_row() {
  const int result = sqlite3_step(handle_.get());
  check_result(sqlite3_db_handle(handle_.get()), result);
  return result == SQLITE_ROW;
}

}  // namespace wabp
