#include "platform/storage/wal_check.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "platform/storage/log_files.hpp"
#include "platform/storage/sqlite_file_layout.hpp"

namespace wabp {
namespace {

/// Its lowest bit is set if the checksums read big-endian words.
constexpr std::uint32_t kWalMagicNumber = 0x377f0682;

using WalChecksum = std::array<std::uint32_t, 2>;
/// Identifies the frames written since the WAL was last restarted.
using WalSalt = std::array<std::uint8_t, 8>;

/// The first of two copies at the start of the WAL's index, in the byte order of the host. SQLite updates it after the
/// sync of each commit; see https://www.sqlite.org/walformat.html.
struct WalIndexHeader {
  std::array<std::uint32_t, 4> format_fields;
  std::uint32_t frame_count;
  std::uint32_t page_count;
  WalChecksum last_frame_checksum;
  WalSalt salt;
  WalChecksum checksum;
};

WalChecksum extend_wal_checksum(WalChecksum checksum, ByteSpan bytes, bool is_big_endian) {
  const auto load_word = is_big_endian ? boost::endian::load_big_u32 : boost::endian::load_little_u32;
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(WalChecksum)) {
    checksum[0] += load_word(&bytes[offset]) + checksum[1];
    checksum[1] += load_word(&bytes[offset + sizeof(std::uint32_t)]) + checksum[0];
  }
  return checksum;
}

// The header of the WAL and that of a frame both end with the salt and the checksum.

WalSalt get_stored_salt(ByteSpan header) {
  return Decoder(header.last(sizeof(WalSalt) + sizeof(WalChecksum))).read_value<WalSalt>();
}

WalChecksum get_stored_checksum(ByteSpan header) {
  const ByteSpan bytes = header.last(sizeof(WalChecksum));
  return {load_big_endian_word(bytes, 0), load_big_endian_word(bytes, sizeof(std::uint32_t))};
}

std::optional<WalIndexHeader> read_wal_index_header(const std::filesystem::path& file) {
  const ByteVector bytes = RawFileReader(file).read_bytes(0, sizeof(WalIndexHeader));
  WalIndexHeader header{};
  std::memcpy(&header, bytes.data(), sizeof(header));
  const WalChecksum checksum = extend_wal_checksum({}, ByteSpan(bytes).first(offsetof(WalIndexHeader, checksum)),
                                                   std::endian::native == std::endian::big);
  return checksum == header.checksum ? std::optional(header) : std::nullopt;
}

struct WalSummary {
  /// Unset if the WAL has no valid header.
  std::optional<WalSalt> salt;
  /// The number of leading frames with right checksums.
  std::uint64_t valid_frame_count = 0;
  /// A lower bound. The header and each commit are synced before the next frame is written.
  std::uint64_t synced_frame_count = 0;
};

WalSummary summarize_wal(const RawFileReader& wal) {
  WalSummary summary;
  const ByteVector header = wal.read_bytes(0, kWalHeaderSize);
  const std::uint32_t magic_number = load_big_endian_word(header, 0);
  const bool is_big_endian = (magic_number & 1U) != 0;
  WalChecksum checksum =
      extend_wal_checksum({}, ByteSpan(header).first(kWalHeaderSize - sizeof(WalChecksum)), is_big_endian);
  if ((magic_number & ~1U) == kWalMagicNumber && checksum == get_stored_checksum(header)) {
    summary.salt = get_stored_salt(header);
  }
  std::uint64_t committed_frame_count = 0;
  for (std::uint64_t index = 0; kWalHeaderSize + index * kWalFrameSize < wal.get_size(); ++index) {
    const ByteVector frame = wal.read_bytes(kWalHeaderSize + index * kWalFrameSize, kWalFrameSize);
    const ByteSpan frame_header = ByteSpan(frame).first(kWalFrameHeaderSize);
    const bool is_commit = load_big_endian_word(frame_header, sizeof(std::uint32_t)) != 0;
    if (!summary.salt && is_commit) {
      summary.synced_frame_count = index + 1;
    }
    if (get_stored_salt(frame_header) != summary.salt) {
      continue;
    }
    summary.synced_frame_count = committed_frame_count;
    checksum = extend_wal_checksum(checksum, frame_header.first(2 * sizeof(std::uint32_t)), is_big_endian);
    checksum = extend_wal_checksum(checksum, ByteSpan(frame).last(kSqlitePageSize), is_big_endian);
    if (summary.valid_frame_count == index && checksum == get_stored_checksum(frame_header)) {
      ++summary.valid_frame_count;
    }
    committed_frame_count = is_commit ? index + 1 : committed_frame_count;
  }
  return summary;
}

}  // namespace

void check_write_ahead_log(const std::filesystem::path& data_directory) {
  WalSummary wal = summarize_wal(RawFileReader(resolve_log_file(data_directory, 1)));
  // Only the index reveals a truncated or missing WAL, or damage to its last commit. It is read last, because
  // another process that closes the database deletes it first.
  const std::optional<WalIndexHeader> index = read_wal_index_header(resolve_log_file(data_directory, 2));
  if (index && wal.salt.value_or(index->salt) == index->salt) {
    wal.synced_frame_count = std::max<std::uint64_t>(wal.synced_frame_count, index->frame_count);
  }
  if (wal.valid_frame_count < wal.synced_frame_count) {
    throw CorruptionError(fmt::format("{} had {} synced frames, but only the first {} are valid", kLogFileNames[1],
                                      wal.synced_frame_count, wal.valid_frame_count));
  }
}

void rewrite_write_ahead_log(const std::filesystem::path& data_directory, std::uint64_t frame_count) {
  constexpr std::uint64_t kChunkSize = 16 * kSqlitePageSize;
  // SQLite has no POSIX lock on this file, so closing it releases none.
  const RawFileReader wal(resolve_log_file(data_directory, 1));
  const FileDescriptor writer(::open(wal.get_path().c_str(), O_WRONLY | O_CLOEXEC));
  const auto check_success = [&](bool has_succeeded) {
    if (!has_succeeded) {
      throw StoreError(fmt::format("cannot rewrite {}: {}", kLogFileNames[1], std::strerror(errno)));
    }
  };
  check_success(writer.get() >= 0);
  const std::uint64_t size = std::min(wal.get_size(), kWalHeaderSize + frame_count * kWalFrameSize);
  for (std::uint64_t offset = 0; offset < size; offset += kChunkSize) {
    const ByteVector bytes = wal.read_bytes(offset, std::min(kChunkSize, size - offset));
    check_success(!wal.get_last_failed_offset() && ::pwrite64(writer.get(), bytes.data(), bytes.size(),
                                                              static_cast<off64_t>(offset)) == std::ssize(bytes));
  }
  check_success(::fdatasync(writer.get()) == 0);
  // The kernel may have dropped a page that it could not write since SQLite read it.
  if (const std::uint64_t valid_count = summarize_wal(wal).valid_frame_count; valid_count < frame_count) {
    throw StoreError(
        fmt::format("{} has {} frames, but only the first {} are valid", kLogFileNames[1], frame_count, valid_count));
  }
}

}  // namespace wabp
