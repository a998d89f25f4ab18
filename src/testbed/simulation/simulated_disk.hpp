#pragma once

#include <vector>

#include "protocol/replication/memory_log_store.hpp"
#include "testbed/record/node_log.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

/// One node's disk, with the failures that a scenario can inject.
class SimulatedDisk {
 public:
  explicit SimulatedDisk(NodeId node) : node_(node) {}

  MemoryLogStore& get_store() { return store_; }
  NodeLog read_log() const { return make_node_log(node_, store_.get_contents()); }

  void set_stalled(bool is_stalled);
  void set_full(bool is_full);
  /// Marks the synced state as one to which DiskMode::old can return.
  void take_snapshot();
  /// Changes the disk of a node that is down. Returns the log to archive: only the synced entries, because a later
  /// power loss can still drop the others.
  NodeLog prepare_restart(DiskMode mode, std::uint64_t seed);

 private:
  void restore_old_snapshot();

  NodeId node_;
  MemoryLogStore store_;
  /// Oldest first, starting with the empty log. A log only grows, so its metadata identifies an earlier version.
  std::vector<LogState> snapshots_{1};
  bool is_stalled_ = false;
  bool is_full_ = false;
};

}  // namespace wabp
