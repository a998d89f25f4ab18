#pragma once

#include <cstdint>
#include <filesystem>

namespace wabp {

/// Throws CorruptionError if the WAL in `data_directory` has lost a frame that had been synced. SQLite would take that
/// frame for a torn last write, and discard all later ones. No connection of this process may have the log open.
void check_write_ahead_log(const std::filesystem::path& data_directory);

/// Writes the header and the first `frame_count` frames of the WAL again, and syncs them. The caller holds the
/// database's write lock. Throws StoreError, also if fewer frames are valid afterwards.
void rewrite_write_ahead_log(const std::filesystem::path& data_directory, std::uint64_t frame_count);

}  // namespace wabp
