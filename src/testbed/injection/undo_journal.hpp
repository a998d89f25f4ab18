#pragma once

#include <sys/types.h>
#include <filesystem>

namespace wabp {

/// Keeps the previous contents of each file range that was changed and not yet synced, one journal file for each inode.
class UndoJournal {
 public:
  explicit UndoJournal(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Called before the `size` bytes at `offset` of the open file are overwritten, appended or truncated.
  void record_range(int descriptor, off_t offset, off_t size) const;

  /// Called once the file is synced or deleted.
  void discard_records(ino_t inode) const;

  /// Restores every file in `data_directory` to its contents at its last sync.
  void undo_unsynced_writes(const std::filesystem::path& data_directory) const;

 private:
  std::filesystem::path get_journal_path(ino_t inode) const { return directory_ / std::to_string(inode); }

  std::filesystem::path directory_;
};

}  // namespace wabp
