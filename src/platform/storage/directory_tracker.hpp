#pragma once

#include <filesystem>
#include <mutex>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {

/// Returns whether `path` names the file or directory that `descriptor` has open.
bool is_same_file(int descriptor, const std::filesystem::path& path);

/// Finds the path of a directory after it or one of its ancestors was renamed. Thread-safe.
class DirectoryTracker {
 public:
  explicit DirectoryTracker(std::filesystem::path path) : path_(std::move(path)) {}

  /// Tracks the directory that `descriptor` has open, without sharing the descriptor's locks. Throws StoreError.
  void track_directory(int descriptor);
  /// Returns the current path, or the last known one if the directory is not tracked or was deleted.
  std::filesystem::path find_path();
  /// The result is invalid if the directory cannot be opened.
  FileDescriptor open_directory();

 private:
  std::mutex mutex_;
  std::filesystem::path path_;
  FileDescriptor descriptor_;
};

}  // namespace wabp
