#pragma once

#include "protocol/replication/log_replica.hpp"
#include "protocol/replication/read_only_replay.hpp"

namespace wabp {

/// The log thread's logic: group commit of the queued entries, replication, and recovery from store errors.
class LogWorker {
 public:
  /// Called once for each run of failures with one message.
  using ErrorHandler = std::function<void(const StoreError&)>;

  LogWorker(LogRole role, LogStore& store, LogChannel& channel, Incarnation incarnation, ErrorHandler error_handler);

  /// Does a bounded amount of work. Returns when to call again if no input arrives before then.
  Timestamp run_step(Timestamp now);

  /// Commits every queued entry, unless the store fails or a sync is not complete at once.
  void flush_entries();

 private:
  Timestamp advance_replica(Timestamp now);
  void open_replica();
  /// Returns `pending_entries_` without the coverage that was appended before the node saw the latest corruption.
  EntryList select_valid_entries() const;
  void start_commit(Timestamp now);
  void finish_commit();
  bool has_local_entries() const;
  void on_store_error(const StoreError& error, Timestamp now);

  LogRole role_;
  LogStore& store_;
  LogChannel& channel_;
  Incarnation incarnation_;
  ErrorHandler error_handler_;
  std::string last_error_;
  std::optional<LogReplica> replica_;
  /// Until a replica has replayed the log.
  std::optional<ReadOnlyReplay> read_only_replay_{std::in_place};
  Timestamp reopen_at_ = Timestamp::min();
  /// Entries taken from the queue that are not durable yet. They are written again after a failure.
  EntryList pending_entries_;
  bool is_committing_ = false;
  bool has_opened_log_ = false;
  Tick previous_coverage_end_ = Tick::max();
  /// The end of the last commit. A reopened log must still contain it.
  LogPosition synced_end_;
  std::uint64_t operation_count_ = 0;
};

}  // namespace wabp
