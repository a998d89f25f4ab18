#include "platform/storage/directory_tracker.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <cstring>

#include "protocol/replication/log_store.hpp"

namespace wabp {

bool is_same_file(int descriptor, const std::filesystem::path& path) {
  struct stat opened {};
  struct stat named {};
  return ::fstat(descriptor, &opened) == 0 && ::stat(path.c_str(), &named) == 0 && opened.st_dev == named.st_dev &&
         opened.st_ino == named.st_ino;
}

void DirectoryTracker::track_directory(int descriptor) {
  FileDescriptor directory(::openat(descriptor, ".", O_PATH | O_CLOEXEC));
  if (directory.get() < 0) {
    throw StoreError(fmt::format("cannot open the directory: {}", std::strerror(errno)));
  }
  const std::scoped_lock lock(mutex_);
  descriptor_ = std::move(directory);
}

FileDescriptor DirectoryTracker::open_directory() {
  const std::scoped_lock lock(mutex_);
  // A deleted directory is restored at its last known path.
  struct stat status {};
  const bool is_linked = ::fstat(descriptor_.get(), &status) == 0 && status.st_nlink > 0;
  return FileDescriptor(is_linked ? ::fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0)
                                  : ::open(path_.c_str(), O_PATH | O_CLOEXEC));
}

std::filesystem::path DirectoryTracker::find_path() {
  const std::scoped_lock lock(mutex_);
  std::filesystem::path candidate = path_;
  // The loop repeats if another rename follows the reading of the link.
  while (descriptor_.get() >= 0 && !is_same_file(descriptor_.get(), candidate)) {
    std::error_code error;
    auto target = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor_.get()), error);
    if (error || target == candidate) {
      return path_;
    }
    candidate = std::move(target);
  }
  path_ = candidate;
  return candidate;
}

}  // namespace wabp
