#pragma once

#include <sqlite3.h>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "common/core/node.hpp"

// Owning wrappers of SQLite handles. Failures throw StoreError, or CorruptionError if the file is damaged.

namespace wabp {

/// `read_only` reads without locks if no writer has the database open; `read_with_locks` fails then.
enum class AccessMode : std::uint8_t { read_write, read_only, read_with_locks };

class SqliteDatabase {
 public:
  /// With AccessMode::read_only no file is created or changed, whether or not a writer has the database open.
  SqliteDatabase(const std::filesystem::path& file, AccessMode mode);

  void execute_sql(const std::string& sql);
  sqlite3* get_handle() const { return handle_.get(); }
  void set_cache_size(int size_kib);
  /// False if a writer that starts later may change the pages of this connection's snapshot.
  bool has_locks() const { return has_locks_; }
  /// Unless `is_enabled`, the destructor leaves the files as they are, instead of checkpointing and deleting the WAL.
  void set_checkpoint_on_close(bool is_enabled);
  /// Copies the WAL into the database and syncs that, so that the next commit starts a new WAL. If a reader prevents
  /// that, returns at once with the number of frames that the WAL keeps.
  std::optional<std::uint64_t> try_restart_write_ahead_log();
  /// Replaces the content of the database `file` with this one's committed content, and syncs it.
  void copy_database(const std::filesystem::path& file);

 private:
  void open_handle(const std::filesystem::path& file, std::string_view query);

  std::unique_ptr<sqlite3, decltype(&sqlite3_close_v2)> handle_{nullptr, sqlite3_close_v2};
  bool has_locks_ = true;
};

class SqliteStatement {
 public:
  SqliteStatement(const SqliteDatabase& database, const std::string& sql);

  /// Runs the statement with integer and blob `parameters`, and calls `visitor()` at each row while it returns true.
  template <class Visitor, class... Parameters>
  void for_each_row(Visitor visitor, const Parameters&... parameters) {
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> reset_guard(handle_.get(), sqlite3_reset);
    [[maybe_unused]] int index = 0;
    (bind_parameter(++index, parameters), ...);
    while (step_row() && visitor()) {
    }
  }

  template <class... Parameters>
  void execute_update(const Parameters&... parameters) {
    for_each_row([] { return true; }, parameters...);
  }

  bool has_row() && { return step_row(); }

  /// Unsigned values are stored as the signed integers with the same bits.
  std::uint64_t get_integer(int column) const;
  ByteSpan get_blob(int column) const;

 private:
  void bind_parameter(int index, std::uint64_t value);
  void bind_parameter(int index, ByteSpan value);
  bool step_row();

  std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> handle_{nullptr, sqlite3_finalize};
};

}  // namespace wabp
