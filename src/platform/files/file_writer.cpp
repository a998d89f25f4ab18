#include "platform/files/file_writer.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>
#include <memory>

namespace wabp {
namespace {

std::system_error make_write_error(int error_number, const std::filesystem::path& path) {
  return {error_number, std::generic_category(), path.string() + ": cannot write"};
}

}  // namespace

void write_file_atomically(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  write_file_atomically(
      path,
      [&](std::FILE* stream) { return std::fwrite(contents.data(), 1, contents.size(), stream) == contents.size(); },
      mode);
}

void write_file_atomically(const std::filesystem::path& path, const std::function<bool(std::FILE*)>& write_contents,
                           mode_t mode) {
  const std::filesystem::path temporary_path = path.parent_path() / ("." + path.filename().string() + ".tmp");
  // A file that a killed process left would keep its mode and its open readers.
  ::unlink(temporary_path.c_str());
  const int descriptor = ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> stream(descriptor < 0 ? nullptr : ::fdopen(descriptor, "w"),
                                                               std::fclose);
  if (!stream || !write_contents(stream.get()) || std::fflush(stream.get()) != 0 || ::fsync(descriptor) != 0 ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    ::unlink(temporary_path.c_str());
    throw make_write_error(error_number, path);
  }
  sync_parent_directory(path);
}

void sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(parent.c_str()), ::closedir);
  // EINVAL: the file system has no such operation for directories.
  if (!directory || (::fsync(::dirfd(directory.get())) != 0 && errno != EINVAL)) {
    throw make_write_error(errno, parent);
  }
}

void flush_standard_output() {
  if (std::fflush(stdout) != 0) {
    throw make_write_error(errno, "standard output");
  }
  if (std::ferror(stdout) != 0) {
    throw make_write_error(EIO, "standard output");
  }
}

}  // namespace wabp
