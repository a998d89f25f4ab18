#pragma once

#include <filesystem>

namespace wabp {

/// Throws CorruptionError if the WAL in `data_directory` has lost a frame that had been synced. SQLite would take that
/// frame for a torn last write, and discard all later ones. No connection of this process may have the log open.
void check_write_ahead_log(const std::filesystem::path& data_directory);

}  // namespace wabp
