#pragma once

#include "protocol/replication/index_cache.hpp"

namespace wabp {

/// Adds entries to a log as to a set, within the store's current transaction.
class LogAppender {
 public:
  /// Keeps `state` up to date; the caller commits it.
  LogAppender(LogStore& store, LogState& state) : store_(store), state_(state) {}

  /// Returns the decoded entry, valid until the next call, or nullptr if it is invalid or already in the log.
  const LogEntry* append_entry(ByteSpan entry_bytes);

  /// Appends an intact entry of a damaged log, unless it is a CoverageEntry, which vouches for the damaged ones too.
  void append_salvaged_entry(ByteSpan entry_bytes) {
    if (!entry_bytes.empty() && entry_bytes.front() != CoverageEntry::kTypeCode) {
      append_entry(entry_bytes);
    }
  }
  /// Returns whether `entry_bytes` are a valid entry that the log does not hold.
  bool lacks_entry(ByteSpan entry_bytes);

 private:
  void count_decision(std::uint64_t decision_hash, const std::vector<IndexRow>& rows);

  LogStore& store_;
  LogState& state_;
  LogEntry entry_;
  std::uint64_t entry_hash_ = 0;
  IndexCache index_{store_};
  /// The result of `index_` for `entry_`.
  std::vector<IndexRow>* rows_ = nullptr;
};

}  // namespace wabp
