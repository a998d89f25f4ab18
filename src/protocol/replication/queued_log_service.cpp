#include "protocol/replication/queued_log_service.hpp"

#include <algorithm>
#include <utility>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

/// Most datagrams that one on_timer() sends.
constexpr int kMaxBurstSize = 8;
constexpr Duration kStallTimeout = 500ms;
constexpr Duration kMaxTimeStep = 100ms;
constexpr std::size_t kMaxDuplicateBacklog = std::size_t{128} * 1024;

}  // namespace

QueuedLogService::QueuedLogService(const LogRole& role)
    : channel_(role),
      is_master_(role.peer_master.has_value()),
      max_recording_backlog_(role.entry_queue.max_recording_backlog),
      event_feed_(role.event_feed),
      catalog_hash_(role.catalog.parts.empty() ? std::nullopt : std::optional(role.catalog.parts[0].hash)),
      send_interval_(std::chrono::round<Duration>(8.0us * kMaxDatagramSize / role.replication_mbit_s)) {}

std::size_t QueuedLogService::get_max_backlog(const LogEntry& entry) const {
  if (const auto* command = std::get_if<CommandEntry>(&entry); command != nullptr) {
    return command->verdict == Verdict::duplicate ? kMaxDuplicateBacklog : SIZE_MAX;
  }
  const bool is_recording = std::holds_alternative<RecordingEntry>(entry) || std::holds_alternative<TraceEntry>(entry);
  return is_recording ? max_recording_backlog_ : SIZE_MAX;
}

void QueuedLogService::append_entry(const LogEntry& entry) {
  if (event_feed_ != nullptr) {
    event_feed_->add_own_entry(entry);
  }
  if (channel_.appended_entries.get_backlog_size() >= get_max_backlog(entry)) {
    return;
  }
  if (!channel_.appended_entries.push_encoded(entry)) {
    ++dropped_count_;
    channel_.has_dropped_entry = true;
    return;
  }
  ++appended_count_;
  appended_decision_count_ += std::holds_alternative<DecisionEntry>(entry) ? 1 : 0;
  has_input_ = true;
}

void QueuedLogService::record_catalog_use(NodeId master, Timestamp now) {
  if (catalog_hash_) {
    append_entry(CatalogUseEntry{master, *std::exchange(catalog_hash_, std::nullopt), now});
  }
}

void QueuedLogService::on_message(NodeId sender, const ReplicationMessage& message) {
  channel_.inbound_time_bound = kNever;
  channel_.inbound_messages.push_message(sender, message);
  has_input_ = true;
}

void QueuedLogService::on_timer(Timestamp now, MessageSender& sender) {
  monotonic_time_ += std::clamp(now - last_timer_at_.value_or(now), Duration{}, kMaxTimeStep);
  last_timer_at_ = now;
  channel_.inbound_time_bound.store(is_clock_good_ ? now : kNever, std::memory_order_release);
  schedule_worker(std::exchange(has_input_, false));
  if (channel_.is_log_foreign) {
    throw InputError(channel_.foreign_log_message);
  }
  if (const std::uint64_t count = channel_.corruption_count; count != channel_.observed_corruption_count) {
    channel_.appended_count_at_corruption = appended_count_;
    channel_.observed_corruption_count = count;
  }
  const std::uint64_t operation_number = channel_.operation_number;
  if (std::exchange(operation_number_, operation_number) != operation_number || operation_number == 0) {
    operation_seen_at_ = monotonic_time_;
  }
  send_messages(now, sender);
}

void QueuedLogService::send_messages(Timestamp now, MessageSender& sender) {
  next_send_at_ = std::max(next_send_at_, monotonic_time_ - (kMaxBurstSize - 1) * send_interval_);
  while (next_send_at_ <= monotonic_time_ && !channel_.outbound_messages.is_empty()) {
    const auto outbound = channel_.outbound_messages.pop_message();
    now = sender.send_message(outbound->node,
                              std::visit([](const auto& message) { return Message(message); }, outbound->message), now);
    next_send_at_ += send_interval_;
  }
}

LogStatus QueuedLogService::get_status() const {
  // Read before `unsaved_decision_count`, which the worker writes first, so that no decision is missed by both.
  const std::uint64_t queued_decision_count = appended_decision_count_ - channel_.synced_decision_count;
  return {.appended_count = appended_count_,
          .synced_count = channel_.synced_count,
          .dropped_count = dropped_count_,
          .decision_count = channel_.decision_count,
          .unsaved_decision_count = is_master_ ? queued_decision_count + channel_.unsaved_decision_count : 0,
          .conflict_count = channel_.conflict_count,
          .is_disk_stalled = monotonic_time_ - operation_seen_at_ > kStallTimeout,
          .is_disk_failed = channel_.is_disk_failed,
          .is_history_complete = !is_master_ || channel_.is_history_complete,
          .is_replay_complete = is_replay_complete_,
          .corruption_count = channel_.observed_corruption_count,
          .previous_coverage_end = channel_.previous_coverage_end,
          .free_disk_bytes = channel_.free_disk_bytes,
          .is_disk_low = channel_.is_disk_low};
}

const LogEntry* QueuedLogService::read_replayed_entry() {
  while (const auto item = channel_.replayed_entries.pop_item()) {
    if (item->empty()) {
      is_replay_complete_ = true;
    } else if (decode_entry(*item, replayed_entry_)) {
      return &replayed_entry_;
    }
  }
  return nullptr;
}

Epoch QueuedLogService::store_epoch(AreaId area, Epoch epoch) {
  const Epoch previous_epoch = channel_.highest_epochs.raise_epoch(area, epoch);
  has_input_ |= epoch > previous_epoch;
  return std::max(epoch, previous_epoch);
}

}  // namespace wabp
