#pragma once

#include <array>
#include <filesystem>
#include <memory>

#include "replication/log_store.hpp"
#include "storage/sqlite_database.hpp"

namespace wabp {

/// The database comes first.
inline constexpr std::array<const char*, 3> kLogFileNames = {"log.sqlite", "log.sqlite-wal", "log.sqlite-shm"};

enum class SortOrder : std::uint8_t { ascending, descending };

/// The log in a data directory. Its commits block until they are durable.
class SqliteLogStore : public LogStore {
 public:
  static constexpr int kDefaultCacheSizeKib = 2048;

  SqliteLogStore(std::filesystem::path data_directory, AccessMode mode, int cache_size_kib = kDefaultCacheSizeKib);
  ~SqliteLogStore() override;

  LogState open_log() override;
  void mark_corrupt() final { is_marked_corrupt_ = true; }
  void read_records(std::uint64_t first_sequence, const RecordVisitor& visitor) final;
  std::vector<IndexRow> find_rows(IndexKey key) final;
  void begin_transaction() final;
  void append_record(const LogRecord& record) final;
  void start_commit(const LogState& state, Timestamp now) final;
  bool poll_commit(Timestamp /*now*/) final { return true; }

  /// Visits the records whose keys have ticks from `first` through `last`, sorted by key.
  void read_tick_range(Tick first, Tick last, SortOrder order, const RecordVisitor& visitor);
  /// For each tick of a key from `first` through `last`, visits the records with the highest zone.
  void read_last_records_of_ticks(Tick first, Tick last, const std::function<void(const LogRecord&)>& visitor);

 private:
  struct Connection;

  LogState open_connection();
  LogState open_writable_log();
  void salvage_entries(LogState& state);

  std::filesystem::path data_directory_;
  AccessMode mode_;
  int cache_size_kib_;
  bool is_marked_corrupt_ = false;
  std::unique_ptr<Connection> connection_;
  ByteVector blob_;
};

/// Makes the changes to the entries of `directory` durable.
void sync_directory(const std::filesystem::path& directory);

}  // namespace wabp
