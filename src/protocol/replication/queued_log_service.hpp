#pragma once

#include "protocol/replication/log_channel.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

/// The decision thread's end of a LogChannel. A subclass runs the LogWorker at the other end.
class QueuedLogService : public virtual LogService {
 public:
  void append_entry(const LogEntry& entry) final;
  void record_catalog_use(NodeId master, Timestamp now) override;
  void set_clock_state(bool is_good) override { is_clock_good_ = is_good; }
  void on_message(NodeId sender, const ReplicationMessage& message) final;
  void on_timer(Timestamp now, MessageSender& sender) final;
  LogStatus get_status() const final;
  const LogEntry* read_replayed_entry() final;
  Epoch store_epoch(AreaId area, Epoch epoch) final;

 protected:
  explicit QueuedLogService(const LogRole& role);

  LogChannel& get_channel() { return channel_; }
  /// A time that advances with the node's clock but never steps back.
  Timestamp get_monotonic_time() const { return monotonic_time_; }

  /// Called from each on_timer(). `has_input` is true if anything was queued for the worker since the last call.
  virtual void schedule_worker(bool has_input) = 0;

 private:
  /// Returns the backlog, in bytes, from which `entry` is omitted to keep room for decisions, executions and refusals.
  /// No answer depends on a duplicate, and an event report names the recordings that it lacks.
  std::size_t get_max_backlog(const LogEntry& entry) const;
  void send_messages(Timestamp now, MessageSender& sender);

  LogChannel channel_;
  bool is_master_;
  std::size_t max_recording_backlog_;
  EventFeed* event_feed_;
  /// Set until the catalog's use is recorded.
  std::optional<CatalogHash> catalog_hash_;
  Duration send_interval_;
  bool is_clock_good_ = true;
  bool has_input_ = false;
  bool is_replay_complete_ = false;
  std::uint64_t appended_count_ = 0;
  std::uint64_t appended_decision_count_ = 0;
  std::uint64_t dropped_count_ = 0;
  std::optional<Timestamp> last_timer_at_;
  Timestamp monotonic_time_;
  Timestamp next_send_at_;
  std::uint64_t operation_number_ = 0;
  Timestamp operation_seen_at_;
  LogEntry replayed_entry_;
};

}  // namespace wabp
