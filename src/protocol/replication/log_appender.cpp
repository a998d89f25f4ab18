#include "protocol/replication/log_appender.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// The low byte of a decision hash is the window's stage, which is not part of the index key.
constexpr std::uint64_t kStageMask = 0xFF;

std::uint64_t compute_decision_hash(Decision decision) {
  std::sort(decision.breakers.begin(), decision.breakers.end());
  ByteVector bytes;
  append_encoded(bytes, decision);
  return (compute_log_hash(bytes) & ~kStageMask) | decision.window.stage;
}

}  // namespace

bool LogAppender::lacks_entry(ByteSpan entry_bytes) {
  if (!decode_entry(entry_bytes, entry_)) {
    return false;
  }
  entry_hash_ = compute_log_hash(entry_bytes);
  rows_ = &index_.find_rows(get_index_key(entry_), entry_hash_);
  return std::ranges::count(*rows_, entry_hash_, &IndexRow::entry_hash) == 0;
}

const LogEntry* LogAppender::append_entry(ByteSpan entry_bytes) {
  if (!lacks_entry(entry_bytes)) {
    return nullptr;
  }
  LogRecord record{.key = get_index_key(entry_), .entry_hash = entry_hash_, .entry_bytes = entry_bytes};
  if (const Decision* decision = get_decision(entry_)) {
    record.decision_hash = compute_decision_hash(*decision);
    count_decision(record.decision_hash, *rows_);
    state_.latest_decision_tick = std::max(state_.latest_decision_tick, decision->window.start);
  }
  state_.end = advance_position(state_.end, record.entry_hash);
  record.position = state_.end;
  record.decision_count = state_.decision_count;
  store_.append_record(record);
  rows_->push_back(record.get_index_row());
  return &entry_;
}

void LogAppender::count_decision(std::uint64_t decision_hash, const std::vector<IndexRow>& rows) {
  bool is_conflict = false;
  for (const IndexRow& row : rows) {
    if (row.decision_hash == decision_hash) {
      return;
    }
    is_conflict |= row.decision_hash != 0 && (row.decision_hash & kStageMask) == (decision_hash & kStageMask);
  }
  ++state_.decision_count;
  state_.conflict_count += is_conflict ? 1 : 0;
}

}  // namespace wabp
