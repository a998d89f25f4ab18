#include "platform/storage/directory_marker.hpp"

#include <fcntl.h>

namespace wabp {

FileDescriptor create_directory_marker(const std::filesystem::path& directory, std::int64_t offset) {
  FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  const struct flock lock = {.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
  ::fcntl(descriptor.get(), F_OFD_SETLK, &lock);
  return descriptor;
}

std::optional<std::int64_t> find_directory_marker(const std::filesystem::path& directory, std::int64_t first_offset,
                                                  std::int64_t last_offset) {
  const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first_offset, .l_len = last_offset - first_offset + 1};
  if (::fcntl(descriptor.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  return lock.l_start;
}

}  // namespace wabp
