#pragma once

#include <deque>
#include <map>

#include "protocol/replication/audit_recovery.hpp"
#include "protocol/replication/batch_receiver.hpp"
#include "protocol/replication/batch_sender.hpp"
#include "protocol/replication/log_appender.hpp"
#include "protocol/replication/log_scrubber.hpp"
#include "protocol/replication/outcome_resolver.hpp"

namespace wabp {

/// One incarnation of a node's log with its replication state. Any function may throw StoreError, after which the
/// object must be discarded.
class LogReplica {
 public:
  /// Opens `store`, and throws ForeignLogError if it belongs to another plan. The first call must be start_commit():
  /// after a crash, the log may end in unsynced records. `role`, `store` and `channel` must outlive the replica.
  LogReplica(const LogRole& role, LogStore& store, LogChannel& channel, Incarnation incarnation);

  /// Handles the inbound messages and sends what is due. Requires that the last commit is durable, so that no message
  /// carries or confirms an unsynced entry.
  void exchange_messages(Timestamp now);

  /// Takes new epochs, passes on replayed entries and verifies a bounded number of records. Requires that the last
  /// commit is durable.
  void run_background_work(Timestamp now);

  bool has_uncommitted_changes(Timestamp now) const {
    return is_state_changed_ || !received_batches_.empty() || store_.needs_commit(now);
  }

  /// Starts one commit of `local_entries` and the received batches.
  void start_commit(const EntryList& local_entries, Timestamp now);

  const LogState& get_state() const { return state_; }
  /// True once the log has been verified and has merged the peer's.
  bool is_history_complete() const { return state_.is_history_complete && scrubber_.is_log_verified(); }
  bool has_recovered_audit() const { return audit_recovery_.is_complete(); }
  bool is_replay_queued() const { return replay_sequences_.empty(); }
  Timestamp get_next_deadline(Timestamp now) const;

 private:
  void on_message(NodeId sender, const LogRequest& request, Timestamp now);
  void on_message(NodeId sender, const LogFragment& fragment, Timestamp now);
  void on_message(NodeId sender, const LogSolicitation& solicitation, Timestamp now);
  void on_message(NodeId sender, const LogConfirmation& confirmation, Timestamp now);
  void send_due_confirmation(NodeId peer, Timestamp now);
  /// `source` is nullopt for the node's own entries.
  void append_entries(const EntryList& entries, std::optional<NodeId> source);
  void record_coverage_end(const EntryList& local_entries);
  void on_entry_appended(const LogEntry& entry);
  void merge_batch(NodeId source, const LogBatch& batch);
  bool check_catalogs();
  void replay_entries();

  const LogRole& role_;
  LogStore& store_;
  LogChannel& channel_;
  Incarnation incarnation_;
  LogState state_;
  LogScrubber scrubber_;
  bool is_catalog_stored_;
  OutcomeResolver outcome_resolver_;
  bool is_state_changed_ = true;
  std::map<NodeId, BatchSender> senders_;
  std::map<NodeId, BatchReceiver> receivers_;
  std::vector<std::pair<NodeId, LogBatch>> received_batches_;
  /// The earliest time of the next request for a substation's backlog.
  Timestamp backlog_request_at_;
  /// The peer's incarnation in its latest confirmation, and in its latest batch.
  std::optional<Incarnation> peer_incarnation_;
  std::optional<Incarnation> merged_incarnation_;
  AuditRecovery audit_recovery_{role_};
  LogPosition confirmed_position_;
  Timestamp next_confirmation_at_;
  /// Sequences that await replay; 0 marks the end of the initial ones.
  std::deque<std::uint64_t> replay_sequences_;
};

}  // namespace wabp
