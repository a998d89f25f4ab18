#pragma once

#include <dirent.h>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace wabp {

/// Changes several files below one directory, all or none. New files are first written beside their targets. commit()
/// then writes a journal of the renames, from which the next transaction completes them if the process is killed.
///
/// Every function throws InputError or std::system_error.
class DirectoryTransaction {
 public:
  struct Description {
    /// The command line that makes the change.
    std::string command;
    /// What the user must be told about it.
    std::string output;
  };
  /// Maps source paths to target paths. No path is both.
  using RenameStep = std::map<std::filesystem::path, std::filesystem::path>;

  /// Locks `directory` against other transactions. Creates it if it is missing.
  explicit DirectoryTransaction(std::filesystem::path directory);
  DirectoryTransaction(const DirectoryTransaction&) = delete;
  DirectoryTransaction& operator=(const DirectoryTransaction&) = delete;
  /// Removes what was staged and not committed.
  ~DirectoryTransaction();

  /// Throws InputError if `directory` has the journal of an unfinished transaction.
  static void check_finished(const std::filesystem::path& directory);

  /// Completes the renames of an unfinished transaction, if there is one. Call finish() once its output is delivered.
  std::optional<Description> resume();

  /// Returns the path at which to create the file or directory that commit() renames to `target`. Thread-safe.
  std::filesystem::path stage_path(const std::filesystem::path& target);
  /// Makes commit() remove the file `path` in the current step.
  void remove_file(const std::filesystem::path& path) { steps_.back()[path].clear(); }
  /// Adds renames that follow those of the earlier steps. stage_path() then adds to this step.
  void add_step(RenameStep step);
  /// Makes the change. Call finish() once `description.output` is delivered.
  void commit(const Description& description);
  /// Removes the journal.
  void finish() const;

 private:
  std::filesystem::path directory_;
  bool has_created_directory_;
  std::unique_ptr<DIR, int (*)(DIR*)> lock_;
  std::mutex mutex_;
  std::vector<RenameStep> steps_{1};
  std::vector<std::filesystem::path> staged_paths_;
  /// Of each file that a staged one replaces.
  std::map<std::filesystem::path, std::uint32_t> checksums_;
};

}  // namespace wabp
