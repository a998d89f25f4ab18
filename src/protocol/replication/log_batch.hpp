#pragma once

#include <optional>

#include "protocol/replication/log_record.hpp"

namespace wabp {

/// Encoded entries, each preceded by its 16-bit size.
class EntryList {
 public:
  EntryList() = default;
  explicit EntryList(ByteVector bytes) : bytes_(std::move(bytes)) {}

  ByteSpan get_bytes() const { return bytes_; }

  void append_entry(ByteSpan entry_bytes) {
    append_encoded(bytes_, static_cast<std::uint16_t>(entry_bytes.size()));
    bytes_.insert(bytes_.end(), entry_bytes.begin(), entry_bytes.end());
  }

  /// Calls `visitor` with the bytes of each entry. A truncated last entry is passed as empty.
  template <class Visitor>
  void for_each_entry(Visitor visitor) const {
    constexpr std::size_t kPrefixSize = sizeof(std::uint16_t);
    for (ByteSpan rest = bytes_; !rest.empty();) {
      const std::size_t size = Decoder(rest).read_value<std::uint16_t>();
      const bool is_complete = kPrefixSize + size <= rest.size();
      visitor(is_complete ? rest.subspan(kPrefixSize, size) : ByteSpan{});
      rest = is_complete ? rest.subspan(kPrefixSize + size) : ByteSpan{};
    }
  }

 private:
  ByteVector bytes_;
};

struct BatchHeader {
  Incarnation source_incarnation{};
  /// With the batch, the requester has all that it subscribes to up to this position of the source's log.
  LogPosition end;
  /// True if `end` was the end of the source's log.
  bool is_last = false;
};

/// The answer to a LogRequest.
struct LogBatch {
  BatchHeader header;
  EntryList entries;
};

/// Returns a bound on the encoded and the decoded size of a batch that ends after `batch_size` bytes of records.
std::size_t get_max_batch_size(std::size_t batch_size);

/// Compresses the entries if they exceed one fragment.
ByteVector encode_batch(const LogBatch& batch);

/// Returns nullopt if `bytes` is malformed, holds an invalid entry or expands to more than `max_size` bytes.
std::optional<LogBatch> decode_batch(ByteSpan bytes, std::size_t max_size);

/// Returns LogFragment::request_hash for an answer to `request`.
std::uint64_t compute_request_hash(const LogRequest& request);

}  // namespace wabp
