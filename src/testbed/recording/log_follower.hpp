#pragma once

#include <filesystem>

#include "protocol/replication/log_store.hpp"
#include "testbed/record/record_chunk.hpp"

namespace wabp {

/// Reads what a running node commits to its log, so that the record has those entries if the host is lost.
class LogFollower {
 public:
  LogFollower(NodeId node, std::filesystem::path data_directory)
      : node_(node), data_directory_(std::move(data_directory)) {}

  /// Appends to `changes` if the log has grown or was replaced. Returns false if it is unreadable at present.
  bool collect_changes(std::vector<LogChange>& changes);

  /// Removes from `change`, which holds a whole log, the entries that collect_changes() has returned.
  void remove_known_entries(LogChange& change) const;

 private:
  void read_new_entries(std::vector<LogChange>& changes);

  NodeId node_;
  std::filesystem::path data_directory_;
  LogPosition position_;
  /// The size and CRC-32 of the returned entries.
  std::uint64_t known_size_ = 0;
  std::uint64_t known_checksum_ = 0;
};

}  // namespace wabp
