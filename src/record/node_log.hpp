#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/log_entry.hpp"

namespace wabp {

/// The entries of one node's log in their stored order. They are kept encoded, because a LogEntry takes 4 KB.
struct NodeLog {
  NodeId node{};
  std::uint64_t incarnation = 0;
  std::vector<std::uint8_t> encoded_entries;

  void append_entry(const LogEntry& entry);
  /// Throws InputError at a malformed entry.
  void for_each_entry(const std::function<void(const LogEntry&)>& visitor) const;
};

NodeLog make_node_log(NodeId node, std::uint64_t incarnation, std::span<const LogEntry> entries);

/// A killed node's durable log, read just before its restart: after a power loss has dropped the unsynced writes, and
/// before an empty, old or corrupt disk replaces it.
struct ArchivedLog {
  Timestamp at;
  NodeLog log;
};

}  // namespace wabp
