#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/replication/log_store.hpp"

namespace wabp {

/// A whole log in memory. Each LogEntry takes several kilobytes.
struct LogContents {
  /// In log order, without duplicates.
  std::vector<LogEntry> entries;
  /// The peer master has confirmed the replicated entries among this many of the oldest: their decisions are `saved`.
  std::size_t saved_entry_count = 0;
  /// True if the log is damaged. `entries` then holds the intact entries, and none is marked saved.
  bool is_corrupt = false;
  /// See LogState.
  bool is_history_complete = false;
};

/// Visits the records that follow `start`, through sequence `last_sequence`, and returns the position reached.
/// Throws CorruptionError at a damaged or missing record.
LogPosition read_verified_records(LogStore& store, LogPosition start, std::uint64_t last_sequence,
                                  const LogStore::RecordVisitor& visitor);

/// Throws CorruptionError if `record` is damaged, and StoreError if its entry has an unknown format.
LogEntry decode_record(const LogRecord& record);

/// Throws as decode_record() does.
LogEntry read_entry(LogStore& store, std::uint64_t sequence);

/// Returns the number of decisions up to `position`, or nullopt if `position` is not a prefix of the log.
std::optional<std::uint64_t> find_decision_count(LogStore& store, LogPosition position);

/// Returns the position of each prefix of `entries`, indexed by its entry count. A LogConfirmation refers to these
/// entries if its position equals the element at its entry count.
std::vector<LogPosition> compute_log_positions(std::span<const LogEntry> entries);

}  // namespace wabp
