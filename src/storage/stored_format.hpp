#pragma once

#include <filesystem>

#include "replication/log_store.hpp"

// The blobs in a log file; see docs/log.md.

namespace wabp {

inline constexpr std::uint16_t kLogFormatVersion = 1;

/// Replaces `blob` with the record's entry, preceded by a header that makes it recognizable in a damaged file.
void encode_entry_blob(const LogRecord& record, ByteVector& blob);

/// Sets `record.entry_hash` and `record.entry_bytes` from the blob at the start of `bytes`, without comparing them.
/// Returns false if the header is invalid.
bool decode_entry_blob(ByteSpan bytes, LogRecord& record);

ByteVector encode_state_blob(const LogState& state);

/// Throws CorruptionError if `blob` is damaged, and StoreError if it has another format version.
LogState decode_state_blob(ByteSpan blob);

/// Calls `visitor` with each intact entry in the raw bytes of `file`, if it exists. Entries may repeat.
void scan_entry_blobs(const std::filesystem::path& file, const std::function<void(ByteSpan)>& visitor);

}  // namespace wabp
