#include "protocol/replication/log_batch.hpp"

#include <zstd.h>
#include <memory>

namespace wabp {
namespace {

constexpr int kCompressionLevel = 1;
/// Above the size of a substation's batches, so that a substation needs no memory for the compressor.
constexpr std::size_t kMinCompressedSize = std::size_t{32} * 1024;

struct BatchPrefix {
  BatchHeader header;
  /// Size of the entry list if it is compressed, and otherwise 0.
  std::uint32_t decompressed_size = 0;
};

ByteVector join_batch(const BatchPrefix& prefix, ByteSpan body) {
  ByteVector bytes;
  append_encoded(bytes, prefix);
  bytes.insert(bytes.end(), body.begin(), body.end());
  return bytes;
}

bool are_entries_valid(const EntryList& entries) {
  LogEntry entry;
  bool is_valid = true;
  entries.for_each_entry([&](ByteSpan entry_bytes) { is_valid &= decode_entry(entry_bytes, entry); });
  return is_valid;
}

}  // namespace

std::size_t get_max_batch_size(std::size_t batch_size) { return batch_size + kMaxEntrySize + 2 * kLogFragmentSize; }

ByteVector encode_batch(const LogBatch& batch) {
  const ByteSpan entries = batch.entries.get_bytes();
  if (entries.size() >= kMinCompressedSize) {
    const auto buffer = std::make_unique_for_overwrite<std::uint8_t[]>(entries.size());
    const std::size_t size =
        ZSTD_compress(buffer.get(), entries.size(), entries.data(), entries.size(), kCompressionLevel);
    if (ZSTD_isError(size) == 0) {
      return join_batch({batch.header, static_cast<std::uint32_t>(entries.size())}, {buffer.get(), size});
    }
  }
  return join_batch({batch.header}, entries);
}

std::optional<LogBatch> decode_batch(ByteSpan bytes, std::size_t max_size) {
  Decoder decoder(bytes);
  const auto prefix = decoder.read_value<BatchPrefix>();
  if (!decoder.is_valid() || prefix.decompressed_size > max_size) {
    return std::nullopt;
  }
  const ByteSpan body = bytes.subspan(get_encoded_size(prefix));
  ByteVector entries(prefix.decompressed_size);
  if (entries.empty()) {
    entries.assign(body.begin(), body.end());
  } else if (ZSTD_decompress(entries.data(), entries.size(), body.data(), body.size()) != entries.size()) {
    return std::nullopt;
  }
  LogBatch batch{prefix.header, EntryList(std::move(entries))};
  return are_entries_valid(batch.entries) ? std::optional(std::move(batch)) : std::nullopt;
}

std::uint64_t compute_request_hash(const LogRequest& request) {
  ByteVector bytes;
  append_encoded(bytes, request.incarnation, request.position, request.is_long_poll, request.awaited_tick);
  return compute_log_hash(bytes);
}

}  // namespace wabp
