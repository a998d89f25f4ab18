#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "testbed/record/run_record.hpp"

namespace wabp {

/// The entry hashes of one archived or final log.
struct LogImage {
  struct Entry {
    std::uint64_t hash = 0;
    /// LogPosition::digest of the prefix that ends with this entry.
    std::uint64_t digest = 0;
    bool is_replicated = false;
    bool is_decision = false;
    std::optional<Window> window;
  };

  LogImage(const NodeLog& node_log, Timestamp time);

  bool has_prefix(const LogPosition& position) const;
  /// Returns the first of the oldest `entry_count` entries that `other` lacks, or nullptr.
  const Entry* find_missing_entry(std::size_t entry_count, const LogImage& other, bool is_replicated_only) const;

  const NodeLog* log;
  /// kNever for a final log.
  Timestamp taken_at;
  std::vector<Entry> entries;
  boost::unordered_flat_set<std::uint64_t> hashes;
};

/// Each node's images, oldest first.
using LogImages = std::map<NodeId, std::vector<LogImage>>;

LogImages build_log_images(const RunRecord& record);

}  // namespace wabp
