#include "protocol/replication/log_scrubber.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "protocol/replication/index_cache.hpp"
#include "protocol/replication/log_contents.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kScrubStepRecordCount = 1000;
constexpr Duration kStructureCheckPollInterval = 2ms;
/// The interval between passes grows with the log, so that they take a constant share of the time.
constexpr Duration kMinScrubInterval = 1min;
constexpr Duration kScrubIntervalPerRecord = 10ms;

}  // namespace

void LogScrubber::run_step(std::uint64_t entry_count, Timestamp now) {
  if (next_pass_at_) {
    if (now < *next_pass_at_) {
      return;
    }
    next_pass_at_.reset();
    last_sequence_ = is_log_verified_ ? entry_count : last_sequence_;
    position_ = {};
    decision_count_ = 0;
    store_.start_structure_check();
  }
  verify_next_records();
  if (store_.poll_structure_check() && !has_remaining_records()) {
    is_log_verified_ = true;
    next_pass_at_ = now + kMinScrubInterval + static_cast<std::int64_t>(entry_count) * kScrubIntervalPerRecord;
  }
}

void LogScrubber::verify_remaining_records() {
  while (has_remaining_records()) {
    verify_next_records();
  }
}

Timestamp LogScrubber::get_next_deadline(Timestamp now) const {
  return next_pass_at_.value_or(has_remaining_records() ? now : now + kStructureCheckPollInterval);
}

void LogScrubber::verify_next_records() {
  const std::uint64_t last_sequence = std::min(last_sequence_, position_.entry_count + kScrubStepRecordCount);
  IndexCache index(store_);
  position_ = read_verified_records(store_, position_, last_sequence, [&](const LogRecord& record) {
    const std::uint64_t sequence = record.position.entry_count;
    const std::vector<IndexRow>& rows = index.find_rows(record.key, record.entry_hash);
    if (std::find(rows.begin(), rows.end(), record.get_index_row()) == rows.end()) {
      throw CorruptionError(fmt::format("record {} is missing from the index", sequence));
    }
    const auto is_earlier_copy = [&](const IndexRow& row) {
      return row.sequence < sequence && row.decision_hash == record.decision_hash;
    };
    decision_count_ += record.decision_hash != 0 && std::ranges::none_of(rows, is_earlier_copy) ? 1 : 0;
    if (record.decision_count != decision_count_) {
      throw CorruptionError(fmt::format("record {} has decision_count {} instead of {}", sequence,
                                        record.decision_count, decision_count_));
    }
    return true;
  });
}

}  // namespace wabp
