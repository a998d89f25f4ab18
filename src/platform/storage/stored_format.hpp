#pragma once

#include <optional>

#include "protocol/replication/log_store.hpp"

// The blobs in a log file; see docs/internals/log.md.

namespace wabp {

inline constexpr std::uint16_t kLogFormatVersion = 1;
inline constexpr std::array<std::uint8_t, 2> kEntryMarker = {0xB7, 0xE1};

/// Replaces `blob` with the record's entry, preceded by a header that makes it recognizable in a damaged file.
void encode_entry_blob(const LogRecord& record, ByteVector& blob);

/// Returns the size of the blob whose header is at the start of `bytes`, or nullopt if there is no header.
std::optional<std::size_t> decode_entry_blob_size(ByteSpan bytes);

/// Sets `record.entry_hash` and `record.entry_bytes` from the blob at the start of `bytes`, without comparing them.
/// Returns false if the header is invalid.
bool decode_entry_blob(ByteSpan bytes, LogRecord& record);

/// The metadata of a LogSummary. It follows the LogState, where releases up to 0.7.0 ignore it and do not write it
/// back.
struct SummaryState {
  static constexpr std::uint8_t kVersion = 1;
  /// A summary of another version is built again.
  std::uint8_t version = kVersion;
  LogPosition end;
  /// See SummaryTable.
  std::uint64_t digest = 0;
  std::uint64_t latest_order_sequence_sum = 0;
  TickInterval legacy_period;
  bool has_legacy_period_ended = false;
};

ByteVector encode_state_blob(const LogState& state, const std::optional<SummaryState>& summary = std::nullopt);

/// Throws CorruptionError if `blob` is damaged, and StoreError if it has another format version.
LogState decode_state_blob(ByteSpan blob);
/// Also sets `summary`, to the state of an empty summary if `blob` has none.
LogState decode_state_blob(ByteSpan blob, SummaryState& summary);

}  // namespace wabp
