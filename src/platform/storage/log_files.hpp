#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "platform/storage/directory_tracker.hpp"

namespace wabp {

/// The database, its write-ahead log (WAL), and the WAL's index.
inline constexpr std::array<const char*, 3> kLogFileNames = {"log.sqlite", "log.sqlite-wal", "log.sqlite-shm"};

/// Returns the path of the file `kLogFileNames[index]`. SQLite keeps all of them beside the target of a linked
/// database.
std::filesystem::path resolve_log_file(const std::filesystem::path& directory, std::size_t index);

/// The metadata of a log's files at one time. It is read without opening them. An absent file has zeros.
struct LogFileVersions {
  /// The device and inode numbers of each file.
  std::array<std::pair<std::uint64_t, std::uint64_t>, kLogFileNames.size()> identities{};
  /// The size in bytes and the modification time in nanoseconds of the database and the WAL. Readers change the index.
  std::array<std::pair<std::int64_t, std::int64_t>, 2> contents{};

  /// SQLite deletes such a WAL, even through a read-only connection.
  bool has_wal_without_database() const { return contents[0].first == 0 && contents[1].first > 0; }
  bool operator==(const LogFileVersions&) const = default;
};

/// Throws StoreError unless each file is accessible or absent.
LogFileVersions read_log_file_versions(const std::filesystem::path& data_directory);

/// Coordinates the threads of this process that use one log. Closing any descriptor of a file releases all POSIX locks
/// that the process has on it, so the files may be read outside SQLite's locking only while no writer has them open.
struct LogFileAccess {
  explicit LogFileAccess(std::filesystem::path data_directory) : directory(std::move(data_directory)) {}

  /// The data directory, which may be moved while the node runs.
  DirectoryTracker directory;
  /// A reader holds it shared while its connection is open. The writer holds it exclusively to open, close or move.
  std::shared_mutex mutex;
  /// The files that the writer has open, if any.
  std::optional<LogFileVersions> writer_versions;
  /// Set by a reader, to make the writer verify the log.
  std::atomic<bool> has_reader_found_damage = false;
};

/// Returns the one object of `data_directory` in this process. After a move, the key is still the original path.
std::shared_ptr<LogFileAccess> get_log_file_access(const std::filesystem::path& data_directory);

/// Moves the log's files into a directory `corrupt-N.pending`, and returns that directory.
std::filesystem::path quarantine_log(const std::filesystem::path& data_directory);

/// Returns the results of quarantine_log() that have not been passed to mark_salvaged().
std::vector<std::filesystem::path> list_pending_salvages(const std::filesystem::path& data_directory);

/// Renames `pending_directory` to `corrupt-N`.
void mark_salvaged(const std::filesystem::path& pending_directory);

/// Makes the changes to the entries of `directory` durable.
void sync_directory(const std::filesystem::path& directory);

}  // namespace wabp
