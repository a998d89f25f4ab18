#include "platform/storage/entry_scanner.hpp"

#include <map>

#include "platform/storage/log_files.hpp"
#include "platform/storage/sqlite_file_layout.hpp"
#include "platform/storage/stored_format.hpp"

namespace wabp {
namespace {

constexpr std::size_t kScanBlockSize = std::size_t{256} * 1024;
constexpr std::size_t kPageNumberSize = sizeof(std::uint32_t);
constexpr std::size_t kOverflowPayloadSize = kSqlitePageSize - kPageNumberSize;
/// The most bytes that precede the entry in a row: SQLite's record header and six integers.
constexpr std::size_t kMaxRowPrefixSize = 11 + 6 * sizeof(std::uint64_t);

/// Returns how many bytes of a row of `row_size` SQLite keeps in the table's leaf page.
std::size_t get_local_row_size(std::size_t row_size) {
  constexpr std::size_t kMaxLocalSize = kSqlitePageSize - 35;
  constexpr std::size_t kMinLocalSize = (kSqlitePageSize - 12) * 32 / 255 - 23;
  if (row_size <= kMaxLocalSize) {
    return row_size;
  }
  const std::size_t local_size = kMinLocalSize + (row_size - kMinLocalSize) % kOverflowPayloadSize;
  return local_size <= kMaxLocalSize ? local_size : kMinLocalSize;
}

class EntryScanner {
 public:
  EntryScanner(const std::filesystem::path& directory, const std::function<void(ByteSpan)>& visitor)
      : database_(resolve_log_file(directory, 0)), wal_(resolve_log_file(directory, 1)), visitor_(visitor) {
    for (std::uint64_t offset = kWalHeaderSize; offset < wal_.get_size(); offset += kWalFrameSize) {
      wal_page_offsets_.emplace(load_big_endian_word(wal_.read_bytes(offset, kPageNumberSize), 0),
                                offset + kWalFrameHeaderSize);
    }
  }

  std::vector<UnreadableBlock> scan_files() const {
    for (const RawFileReader* file : {&database_, &wal_}) {
      for (std::uint64_t block_offset = 0; block_offset < file->get_size(); block_offset += kScanBlockSize) {
        const ByteVector block = file->read_bytes(block_offset, kScanBlockSize + kSqlitePageSize);
        for (std::size_t offset = 0; offset < kScanBlockSize; ++offset) {
          if (block[offset] == kEntryMarker[0]) {
            scan_candidate(ByteSpan(block).subspan(offset, kSqlitePageSize));
          }
        }
      }
    }
    std::vector<UnreadableBlock> blocks;
    for (const RawFileReader* file : {&database_, &wal_}) {
      if (const auto offset = file->get_last_failed_offset()) {
        blocks.push_back({file->get_path(), *offset});
      }
    }
    return blocks;
  }

 private:
  void scan_candidate(ByteSpan bytes) const {
    const std::optional<std::size_t> blob_size = decode_entry_blob_size(bytes);
    if (!blob_size || visit_if_intact(bytes)) {
      return;
    }
    // Where SQLite splits a row depends on the size of the row's prefix, which may itself be damaged.
    for (std::size_t prefix_size = 0; prefix_size <= kMaxRowPrefixSize; ++prefix_size) {
      const ByteSpan local = bytes.first(get_local_row_size(prefix_size + *blob_size) - prefix_size);
      if (local.size() < *blob_size &&
          follow_overflow_chain({local.begin(), local.end()}, *blob_size, load_big_endian_word(bytes, local.size()))) {
        return;
      }
    }
  }

  bool visit_if_intact(ByteSpan blob) const {
    LogRecord record;
    const bool is_intact = decode_entry_blob(blob, record) && compute_log_hash(record.entry_bytes) == record.entry_hash;
    if (is_intact) {
      visitor_(record.entry_bytes);
    }
    return is_intact;
  }

  /// Extends `start` to `blob_size` bytes with each version of the pages from `first_page_number` on. Returns whether
  /// that gave an intact entry.
  bool follow_overflow_chain(ByteVector start, std::size_t blob_size, std::uint32_t first_page_number) const {
    std::vector<std::pair<ByteVector, std::uint32_t>> chains;
    chains.emplace_back(std::move(start), first_page_number);
    while (!chains.empty()) {
      const auto [prefix, page_number] = std::move(chains.back());
      chains.pop_back();
      for (const ByteVector& page : read_page_versions(page_number)) {
        const ByteSpan payload =
            ByteSpan(page).subspan(kPageNumberSize, std::min(kOverflowPayloadSize, blob_size - prefix.size()));
        ByteVector blob = prefix;
        blob.insert(blob.end(), payload.begin(), payload.end());
        if (blob.size() < blob_size) {
          chains.emplace_back(std::move(blob), load_big_endian_word(page, 0));
        } else if (visit_if_intact(blob)) {
          return true;
        }
      }
    }
    return false;
  }

  std::vector<ByteVector> read_page_versions(std::uint32_t page_number) const {
    std::vector<ByteVector> pages;
    if (page_number > 0 && (page_number - 1) * kSqlitePageSize < database_.get_size()) {
      pages.push_back(database_.read_bytes((page_number - 1) * kSqlitePageSize, kSqlitePageSize));
    }
    for (auto [item, end] = wal_page_offsets_.equal_range(page_number); page_number > 0 && item != end; ++item) {
      pages.push_back(wal_.read_bytes(item->second, kSqlitePageSize));
    }
    return pages;
  }

  RawFileReader database_;
  RawFileReader wal_;
  const std::function<void(ByteSpan)>& visitor_;
  /// The offset in the WAL of each version of a page, by page number.
  std::multimap<std::uint32_t, std::uint64_t> wal_page_offsets_;
};

}  // namespace

bool UnreadableBlock::has_recovered() const {
  const FileDescriptor descriptor(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  std::uint8_t byte = 0;
  return ::pread(descriptor.get(), &byte, 1, static_cast<off_t>(offset)) == 1;
}

std::vector<UnreadableBlock> scan_entry_blobs(const std::filesystem::path& directory,
                                              const std::function<void(ByteSpan)>& visitor) {
  return EntryScanner(directory, visitor).scan_files();
}

}  // namespace wabp
