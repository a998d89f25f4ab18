#include "protocol/replication/log_replica.hpp"

#include "protocol/replication/log_contents.hpp"
#include "protocol/replication/replayed_orders.hpp"

namespace wabp {
namespace {

constexpr Duration kConfirmationInterval = 100ms;
/// Spacing of the requests for substations' backlogs, which bounds their total rate.
constexpr Duration kBacklogRequestInterval = 2ms;
/// How long those requests wait after each batch of the peer's backlog, which holds most of the same entries.
constexpr Duration kBacklogDeferral = 2s;
constexpr Duration kReplayRetryInterval = 1ms;
constexpr int kMaxMessagesPerStep = 4096;

bool is_setting_entry(ByteSpan entry_bytes) {
  return entry_bytes.front() == OrderEntry::kTypeCode &&
         is_setting(Decoder(entry_bytes.subspan(1)).read_value<OrderEntry>().signed_order.order.action);
}

}  // namespace

LogReplica::LogReplica(const LogRole& role, LogStore& store, LogChannel& channel, Incarnation incarnation)
    : role_(role),
      store_(store),
      channel_(channel),
      incarnation_(incarnation),
      state_(store.open_log()),
      scrubber_(store, state_.end.entry_count),
      is_catalog_stored_(check_catalogs()) {
  state_.is_history_complete = false;
  channel_.highest_epochs.merge_epochs(state_);
  for (const LogSubscriber& subscriber : role.subscribers) {
    senders_.try_emplace(subscriber.node, subscriber, incarnation, subscriber.node == role_.peer_master);
  }
  for (const LogSource& source : role.sources) {
    receivers_.try_emplace(source.node, source, incarnation, state_.merged_positions[source.node]);
  }
  std::ranges::copy(list_replayed_sequences(store_, role_.operators), std::back_inserter(replay_sequences_));
  replay_sequences_.push_back(0);
}

bool LogReplica::check_catalogs() {
  try {
    return check_stored_catalogs(store_, state_, role_.catalog, store_.was_salvaged());
  } catch (const ForeignLogError&) {
    // A damaged index can hide the catalog.
    scrubber_.verify_remaining_records();
    throw;
  }
}

void LogReplica::exchange_messages(Timestamp now) {
  for (int count = 0; count < kMaxMessagesPerStep && !channel_.inbound_messages.is_empty(); ++count) {
    const auto inbound = channel_.inbound_messages.pop_message();
    std::visit([&](const auto& message) { on_message(inbound->node, message, now); }, inbound->message);
  }
  outcome_resolver_.date_incarnations(channel_.inbound_time_bound, now);
  for (auto& [source, receiver] : receivers_) {
    receiver.send_due_request(now, channel_.outbound_messages);
  }
  // A confirmation also covers the records from before this incarnation, so it waits until they are verified.
  if (role_.peer_master && scrubber_.is_log_verified()) {
    send_due_confirmation(*role_.peer_master, now);
  }
  // The end of a substation's log proves that a command was not executed, so no entry may be waiting in the queue.
  if (!role_.peer_master && !channel_.appended_entries.is_empty()) {
    return;
  }
  for (auto& [subscriber, sender] : senders_) {
    sender.send_due_messages(store_, state_.end, now, channel_.outbound_messages);
  }
}

void LogReplica::run_background_work(Timestamp now) {
  is_state_changed_ |= channel_.highest_epochs.merge_epochs(state_);
  replay_entries();
  scrubber_.run_step(state_.end.entry_count, now);
}

void LogReplica::start_commit(const EntryList& local_entries, Timestamp now) {
  store_.begin_transaction();
  if (!std::exchange(is_catalog_stored_, true)) {
    for (const CatalogEntry& part : role_.catalog.parts) {
      LogAppender(store_, state_).append_entry(encode_entry(part));
    }
  }
  append_entries(local_entries, std::nullopt);
  record_coverage_end(local_entries);
  for (const auto& [source, batch] : received_batches_) {
    merge_batch(source, batch);
  }
  received_batches_.clear();
  for (const OutcomeEntry& outcome : outcome_resolver_.take_late_outcomes(store_)) {
    LogAppender(store_, state_).append_entry(encode_entry(outcome));
    if (role_.event_feed != nullptr) {
      role_.event_feed->add_merged_entry(outcome);
    }
  }
  is_state_changed_ = false;
  store_.start_commit(state_, now);
}

Timestamp LogReplica::get_next_deadline(Timestamp now) const {
  if (!channel_.inbound_messages.is_empty()) {
    return now;
  }
  Timestamp deadline = std::min(scrubber_.get_next_deadline(now), role_.peer_master ? next_confirmation_at_ : kNever);
  if (!replay_sequences_.empty()) {
    deadline = std::min(deadline, now + kReplayRetryInterval);
  }
  for (const auto& [source, receiver] : receivers_) {
    deadline = std::min(deadline, receiver.get_next_deadline());
  }
  for (const auto& [subscriber, sender] : senders_) {
    deadline = std::min(deadline, sender.get_next_deadline());
  }
  return deadline;
}

void LogReplica::on_message(NodeId sender, const LogRequest& request, Timestamp /*now*/) {
  if (const auto found = senders_.find(sender); found != senders_.end()) {
    found->second.on_request(request);
  }
}

void LogReplica::on_message(NodeId sender, const LogFragment& fragment, Timestamp now) {
  const auto receiver = receivers_.find(sender);
  auto batch = receiver == receivers_.end() ? std::nullopt : receiver->second.on_fragment(fragment, now);
  if (!batch) {
    return;
  }
  outcome_resolver_.record_incarnation(sender, batch->header.source_incarnation);
  if (!batch->header.is_last && sender == role_.peer_master) {
    backlog_request_at_ = std::max(backlog_request_at_, now + kBacklogDeferral);
  } else if (!batch->header.is_last) {
    backlog_request_at_ = std::max(backlog_request_at_ + kBacklogRequestInterval, now);
    receiver->second.defer_request(backlog_request_at_);
  } else {
    outcome_resolver_.on_log_end(sender);
  }
  received_batches_.emplace_back(sender, std::move(*batch));
}

void LogReplica::on_message(NodeId sender, const LogSolicitation& /*solicitation*/, Timestamp now) {
  if (const auto found = receivers_.find(sender); found != receivers_.end()) {
    found->second.on_solicitation(now);
  }
}

void LogReplica::on_message(NodeId sender, const LogConfirmation& confirmation, Timestamp /*now*/) {
  // Within one incarnation of the peer the saved prefix only grows. Another incarnation may have lost entries.
  if (sender != role_.peer_master ||
      (std::exchange(peer_incarnation_, confirmation.incarnation) == confirmation.incarnation &&
       confirmation.position.entry_count <= state_.saved_entry_count)) {
    return;
  }
  const auto decision_count = find_decision_count(store_, confirmation.position);
  const std::uint64_t entry_count = decision_count ? confirmation.position.entry_count : 0;
  is_state_changed_ |= entry_count != state_.saved_entry_count;
  state_.saved_entry_count = entry_count;
  state_.saved_decision_count = decision_count.value_or(0);
}

void LogReplica::send_due_confirmation(NodeId peer, Timestamp now) {
  const LogPosition position = state_.merged_positions[peer];
  if (std::exchange(confirmed_position_, position) != position || now >= next_confirmation_at_) {
    channel_.outbound_messages.push_message(peer, LogConfirmation{incarnation_, position});
    next_confirmation_at_ = now + kConfirmationInterval;
  }
}

void LogReplica::append_entries(const EntryList& entries, std::optional<NodeId> source) {
  const bool is_from_substation = source && source != role_.peer_master;
  LogAppender appender(store_, state_);
  entries.for_each_entry([&](ByteSpan entry_bytes) {
    if (is_from_substation && is_setting_entry(entry_bytes)) {
      if (appender.lacks_entry(entry_bytes)) {
        audit_recovery_.on_missing_order(compute_log_hash(entry_bytes));
      }
    } else if (const LogEntry* entry = appender.append_entry(entry_bytes)) {
      on_entry_appended(*entry);
      if (source && role_.event_feed != nullptr) {
        role_.event_feed->add_merged_entry(*entry);
        // An entry of this master that its log lacked is from a process whose disk was lost.
        if (const auto* use = std::get_if<CatalogUseEntry>(entry); use != nullptr && use->master == role_.master) {
          role_.event_feed->mark_earlier_history();
        }
      }
      if (audit_recovery_.has_missing_order()) {
        audit_recovery_.on_entry_appended(compute_log_hash(entry_bytes));
      }
    } else if (!source && entry_bytes.front() == OrderEntry::kTypeCode) {
      // The node waits to read this order back, and the start did not replay it if the log has a later one.
      for (const IndexRow& row : store_.find_entry_rows(kReplayKey, compute_log_hash(entry_bytes))) {
        replay_sequences_.push_back(row.sequence);
      }
    }
  });
}

void LogReplica::record_coverage_end(const EntryList& local_entries) {
  local_entries.for_each_entry([&](ByteSpan entry_bytes) {
    if (role_.master && entry_bytes.front() == CoverageEntry::kTypeCode) {
      const auto entry = Decoder(entry_bytes.subspan(1)).read_value<CoverageEntry>();
      if (entry.reporter == role_.master) {
        state_.coverage_ends[entry.reporter] = entry.until;
      }
    }
  });
}

void LogReplica::on_entry_appended(const LogEntry& entry) {
  if (is_replayed(entry)) {
    replay_sequences_.push_back(state_.end.entry_count);
  }
  const auto* outcome = std::get_if<OutcomeEntry>(&entry);
  if (outcome == nullptr || outcome->outcome != Outcome::unconfirmed ||
      !role_.zone_targets.contains(outcome->window.zone)) {
    return;
  }
  for (const NodeId target : role_.zone_targets.at(outcome->window.zone)) {
    if (const auto receiver = receivers_.find(target);
        receiver != receivers_.end() && outcome_resolver_.add_outcome(target, *outcome)) {
      receiver->second.await_tick(outcome->window.start);
    }
  }
}

void LogReplica::merge_batch(NodeId source, const LogBatch& batch) {
  const LogPosition start = state_.end;
  append_entries(batch.entries, source);
  state_.merged_positions[source] = batch.header.end;
  if (source == role_.peer_master) {
    const Incarnation incarnation = batch.header.source_incarnation;
    state_.is_history_complete &= std::exchange(merged_incarnation_, incarnation) == incarnation;
    state_.is_history_complete |= batch.header.is_last;
    senders_.at(source).exclude_records(batch.header.source_incarnation, start, state_.end);
  } else if (batch.header.is_last) {
    audit_recovery_.on_log_end(source);
  }
}

void LogReplica::replay_entries() {
  while (!replay_sequences_.empty()) {
    const std::uint64_t sequence = replay_sequences_.front();
    ByteQueue& queue = channel_.replayed_entries;
    if (!(sequence == 0 ? queue.push_encoded() : queue.push_encoded(read_entry(store_, sequence)))) {
      return;
    }
    replay_sequences_.pop_front();
  }
}

}  // namespace wabp
