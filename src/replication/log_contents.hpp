#pragma once

#include <optional>
#include <span>
#include <vector>

#include "replication/log_store.hpp"

namespace wabp {

/// A whole log in memory. A LogEntry takes about 3.5 KB, so large logs are better read with for_each_entry().
struct LogContents {
  /// In log order, without duplicates.
  std::vector<LogEntry> entries;
  /// The peer master has confirmed the replicated entries among this many of the oldest: their decisions are `saved`.
  std::size_t saved_entry_count = 0;
  /// True if the log is damaged. `entries` then holds the intact entries, and none is marked saved.
  bool is_corrupt = false;
};

using EntryVisitor = std::function<void(const LogEntry&)>;

/// Visits every entry of an open store. Throws CorruptionError at a damaged record.
void for_each_entry(LogStore& store, const LogState& state, const EntryVisitor& visitor);

/// Returns the position of each prefix of `entries`, indexed by its entry count. A LogConfirmation refers to these
/// entries if its position equals the element at its entry count.
std::vector<LogPosition> compute_log_positions(std::span<const LogEntry> entries);

}  // namespace wabp
