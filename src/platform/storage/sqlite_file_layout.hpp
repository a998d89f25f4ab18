#pragma once

#include <fcntl.h>
#include <fmt/core.h>
#include <boost/endian/conversion.hpp>
#include <filesystem>

#include "platform/runtime/file_descriptor.hpp"
#include "protocol/replication/log_store.hpp"

// Access to the bytes of SQLite's files; see https://www.sqlite.org/fileformat2.html.

namespace wabp {

inline constexpr std::size_t kSqlitePageSize = 4096;
inline constexpr std::size_t kWalHeaderSize = 32;
inline constexpr std::size_t kWalFrameHeaderSize = 24;
inline constexpr std::size_t kWalFrameSize = kWalFrameHeaderSize + kSqlitePageSize;

inline std::uint32_t load_big_endian_word(ByteSpan bytes, std::size_t offset) {
  return boost::endian::load_big_u32(bytes.subspan(offset, sizeof(std::uint32_t)).data());
}

/// Reads a file on which no SQLite connection of this process has a lock; see LogFileAccess. An absent file is empty.
class RawFileReader {
 public:
  explicit RawFileReader(const std::filesystem::path& file)
      : path_(file), descriptor_(::open(file.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (descriptor_.get() >= 0) {
      size_ = std::filesystem::file_size(file);
    } else if (errno != ENOENT) {
      throw StoreError(fmt::format("cannot open {}: {}", file.string(), std::strerror(errno)));
    }
  }

  const std::filesystem::path& get_path() const { return path_; }
  std::uint64_t get_size() const { return size_; }

  std::optional<std::uint64_t> get_last_failed_offset() const { return last_failed_offset_; }

  /// Returns `size` bytes from `offset`. Those past the end of the file or in an unreadable block are zero.
  ByteVector read_bytes(std::uint64_t offset, std::size_t size) const {
    ByteVector bytes(size);
    for (std::size_t index = 0; index < size && offset + index < size_;) {
      const std::size_t count = std::min(size - index, kSqlitePageSize - (offset + index) % kSqlitePageSize);
      const ssize_t read_count = ::pread(descriptor_.get(), &bytes[index], count, static_cast<off_t>(offset + index));
      if (read_count < 0) {
        last_failed_offset_ = offset + index;
      }
      index += read_count > 0 ? static_cast<std::size_t>(read_count) : count;
    }
    return bytes;
  }

 private:
  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::uint64_t size_ = 0;
  mutable std::optional<std::uint64_t> last_failed_offset_;
};

}  // namespace wabp
