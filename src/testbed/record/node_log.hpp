#pragma once

#include <functional>
#include <vector>

#include "protocol/replication/log_contents.hpp"

namespace wabp {

/// The entries of one node's log in their stored order. They are kept encoded, because a LogEntry takes 4 KB.
struct NodeLog {
  NodeId node{};
  /// As in LogContents.
  std::size_t saved_entry_count = 0;
  bool is_corrupt = false;
  std::vector<std::uint8_t> encoded_entries;

  /// Replaces the samples of a TraceEntry or RecordingEntry, which the checker does not read, by the hash of the
  /// original entry.
  void append_entry(const LogEntry& entry);
  /// As append_entry(). Keeps a malformed entry unchanged.
  void append_encoded_entry(ByteSpan bytes);
  /// Passes each entry with its encoding. Throws InputError at a malformed entry.
  void for_each_entry(const std::function<void(const LogEntry&, ByteSpan)>& visitor) const;
};

/// Returns the hash that `entry` has in its node's log. `bytes` is its encoding in a NodeLog.
std::uint64_t compute_original_hash(const LogEntry& entry, ByteSpan bytes);

NodeLog make_node_log(NodeId node, const LogContents& contents);

/// A killed node's durable log, read just before its restart: after a power loss has dropped the unsynced writes, and
/// before an empty, old or corrupt disk replaces it.
struct ArchivedLog {
  Timestamp at;
  NodeLog log;
};

}  // namespace wabp
