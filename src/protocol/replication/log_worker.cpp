#include "protocol/replication/log_worker.hpp"

#include <fmt/core.h>

#include "protocol/replication/log_contents.hpp"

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
    if (read_only_replay_) {
      read_only_replay_->run_step(role_, store_, channel_);
    }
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
    store_.check_files();
    replica_->exchange_messages(now);
    replica_->run_background_work(now);
    if (replica_->is_replay_queued()) {
      read_only_replay_.reset();
    }
    channel_.is_history_complete = replica_->is_history_complete();
    if (replica_->has_recovered_audit()) {
      channel_.previous_coverage_end = previous_coverage_end_;
    }
    if (!has_local_entries() && !replica_->has_uncommitted_changes(now)) {
      channel_.operation_number = 0;
      return replica_->get_next_deadline(now);
    }
  }
  start_commit(now);
  return now;
}

void LogWorker::open_replica() {
  ByteVector previous_incarnation;
  append_encoded(previous_incarnation, incarnation_);
  incarnation_ = Incarnation{compute_log_hash(previous_incarnation)};
  replica_.emplace(role_, store_, channel_, incarnation_);
  if (!find_decision_count(store_, synced_end_)) {
    throw CorruptionError(fmt::format("the log no longer has its {} synced entries", synced_end_.entry_count));
  }
  const auto& coverage_ends = replica_->get_state().coverage_ends;
  if (std::exchange(has_opened_log_, true)) {
    return;
  }
  if (role_.event_feed != nullptr && replica_->get_state().end.entry_count > 0) {
    role_.event_feed->mark_earlier_history();
  }
  if (role_.master && coverage_ends.contains(*role_.master)) {
    previous_coverage_end_ = coverage_ends.at(*role_.master);
  }
}

EntryList LogWorker::select_valid_entries() const {
  const bool is_corruption_observed = channel_.observed_corruption_count == channel_.corruption_count;
  std::uint64_t entry_number = channel_.synced_count;
  EntryList entries;
  pending_entries_.for_each_entry([&](ByteSpan entry_bytes) {
    const bool follows_corruption = ++entry_number > channel_.appended_count_at_corruption && is_corruption_observed;
    if (follows_corruption || entry_bytes.front() != CoverageEntry::kTypeCode) {
      entries.append_entry(entry_bytes);
    }
  });
  return entries;
}

void LogWorker::start_commit(Timestamp now) {
  if (!replica_) {
    open_replica();
  }
  while (pending_entries_.get_bytes().size() < kMaxLocalBytesPerCommit && !channel_.appended_entries.is_empty()) {
    pending_entries_.append_entry(*channel_.appended_entries.pop_item());
  }
  replica_->start_commit(select_valid_entries(), now);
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
  synced_end_ = state.end;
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
    synced_end_ = {};
    ++channel_.corruption_count;
  }
  replica_.reset();
  is_committing_ = false;
  // The first retry is immediate, so that a salvage starts without delay, unless the previous one was just now.
  reopen_at_ =
      channel_.is_disk_failed.exchange(true) ? now + kReopenInterval : std::max(now, reopen_at_ + kReopenInterval);
  channel_.is_history_complete = false;
  channel_.operation_number = 0;
}

}  // namespace wabp
