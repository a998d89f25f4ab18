#pragma once

#include "testbed/record/node_log.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

/// The files of one node. The functions that read or change them require the node to be down.
class NodeDisk {
 public:
  NodeDisk(NodeId node, const std::filesystem::path& node_directory)
      : node_(node), data_directory_(node_directory / "data"), undo_directory_(node_directory / "unsynced") {}

  /// The directory of the node's UndoJournal.
  const std::filesystem::path& get_undo_directory() const { return undo_directory_; }

  NodeLog read_node_log() const;

  /// Applies `mode` to the data directory, and returns the durable log that it held. `seed` selects the damaged bytes.
  NodeLog prepare_restart(DiskMode mode, std::uint64_t seed) const;

 private:
  NodeId node_;
  std::filesystem::path data_directory_;
  std::filesystem::path undo_directory_;
};

}  // namespace wabp
