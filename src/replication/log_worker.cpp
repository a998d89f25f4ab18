#include "replication/log_worker.hpp"

namespace wabp {
namespace {

constexpr Duration kReopenInterval = 100ms;
constexpr std::size_t kMaxLocalBytesPerCommit = std::size_t{128} * 1024;

}  // namespace

LogWorker::LogWorker(LogRole role, LogStore& store, LogChannel& channel, Incarnation incarnation,
                     ErrorHandler error_handler)
    : role_(std::move(role)),
      store_(store),
      channel_(channel),
      incarnation_(incarnation),
      error_handler_(std::move(error_handler)) {}

Timestamp LogWorker::run_step(Timestamp now) {
  if (now < reopen_at_) {
    return reopen_at_;
  }
  try {
    return advance_replica(now);
  } catch (const StoreError& error) {
    on_store_error(error, now);
    return reopen_at_;
  }
}

void LogWorker::flush_entries() {
  try {
    while (is_committing_ || has_local_entries()) {
      if (!is_committing_) {
        start_commit(Timestamp{});
      }
      if (!store_.poll_commit(kNever)) {
        return;
      }
      finish_commit();
    }
  } catch (const StoreError& error) {
    on_store_error(error, Timestamp{});
  }
}

Timestamp LogWorker::advance_replica(Timestamp now) {
  if (is_committing_) {
    if (!store_.poll_commit(now)) {
      return now;
    }
    finish_commit();
  }
  channel_.operation_number = ++operation_count_;
  // Within one incarnation, a substation's log lacks no entry.
  if (!role_.peer_master && channel_.has_dropped_entry.exchange(false)) {
    replica_.reset();
  }
  if (replica_) {
    replica_->exchange_messages(now);
    replica_->run_background_work();
    if (!has_local_entries() && !replica_->has_uncommitted_changes()) {
      channel_.operation_number = 0;
      return replica_->get_next_deadline(now);
    }
  }
  start_commit(now);
  return now;
}

void LogWorker::start_commit(Timestamp now) {
  if (!replica_) {
    ByteVector previous_incarnation;
    append_encoded(previous_incarnation, incarnation_);
    incarnation_ = Incarnation{compute_log_hash(previous_incarnation)};
    replica_.emplace(role_, store_, channel_, incarnation_, was_salvaged_);
  }
  while (pending_entries_.get_bytes().size() < kMaxLocalBytesPerCommit && !channel_.appended_entries.is_empty()) {
    pending_entries_.append_entry(*channel_.appended_entries.pop_item());
  }
  replica_->start_commit(pending_entries_, now);
  is_committing_ = true;
}

void LogWorker::finish_commit() {
  is_committing_ = false;
  last_error_.clear();
  const LogState& state = replica_->get_state();
  channel_.is_disk_failed = false;
  channel_.decision_count = state.decision_count;
  channel_.unsaved_decision_count = state.decision_count - std::min(state.decision_count, state.saved_decision_count);
  channel_.conflict_count = state.conflict_count;
  channel_.is_history_complete = state.is_history_complete;
  std::exchange(pending_entries_, {}).for_each_entry([this](ByteSpan entry_bytes) {
    channel_.synced_decision_count += entry_bytes.front() == DecisionEntry::kTypeCode ? 1 : 0;
    ++channel_.synced_count;
  });
}

bool LogWorker::has_local_entries() const {
  return !pending_entries_.get_bytes().empty() || !channel_.appended_entries.is_empty();
}

void LogWorker::on_store_error(const StoreError& error, Timestamp now) {
  if (dynamic_cast<const ForeignLogError*>(&error) != nullptr) {
    if (!channel_.is_log_foreign) {
      channel_.foreign_log_message = error.what();
      channel_.is_log_foreign = true;
    }
    reopen_at_ = kNever;
    return;
  }
  if (std::exchange(last_error_, error.what()) != error.what()) {
    error_handler_(error);
  }
  if (dynamic_cast<const CorruptionError*>(&error) != nullptr) {
    store_.mark_corrupt();
    was_salvaged_ = true;
    ++channel_.corruption_count;
  }
  replica_.reset();
  is_committing_ = false;
  // The first retry is immediate, so that a salvage starts without delay.
  reopen_at_ = channel_.is_disk_failed.exchange(true) ? now + kReopenInterval : now;
  channel_.is_history_complete = false;
  channel_.operation_number = 0;
}

}  // namespace wabp
