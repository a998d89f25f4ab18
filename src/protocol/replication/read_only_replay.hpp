#pragma once

#include "protocol/replication/log_channel.hpp"
#include "protocol/replication/log_store.hpp"

namespace wabp {

/// Replays a log that cannot be written, and so has no LogReplica. The node needs its orders in order to trip.
class ReadOnlyReplay {
 public:
  /// Queues as many entries as `channel` takes, and then the end marker. Does nothing while the log is unreadable.
  void run_step(const LogRole& role, LogStore& store, LogChannel& channel);

 private:
  std::optional<std::vector<LogEntry>> entries_;
  /// Includes the end marker.
  std::size_t queued_count_ = 0;
};

}  // namespace wabp
