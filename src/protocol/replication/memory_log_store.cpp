#include "protocol/replication/memory_log_store.hpp"

#include "common/core/random.hpp"
#include "protocol/replication/log_appender.hpp"

namespace wabp {

void MemoryLogStore::discard_unsynced_writes() {
  written_state_ = synced_state_;
  discard_uncommitted_records();
}

void MemoryLogStore::corrupt_records(std::uint64_t seed) {
  discard_uncommitted_records();
  Random random(seed);
  for (std::size_t count = 0; count < (records_.size() + 7) / 8; ++count) {
    ByteVector& bytes = records_[random.draw_index(records_.size())].entry_bytes;
    ++bytes[random.draw_index(bytes.size())];
  }
}

LogContents MemoryLogStore::get_contents() const {
  LogContents contents{.is_history_complete = written_state_.is_history_complete};
  contents.entries.reserve(written_state_.end.entry_count);
  for (const StoredRecord& record : std::span(records_).first(written_state_.end.entry_count)) {
    if (compute_log_hash(record.entry_bytes) == record.header.entry_hash) {
      decode_entry(record.entry_bytes, contents.entries.emplace_back());
    } else {
      contents.is_corrupt = true;
    }
  }
  contents.saved_entry_count = contents.is_corrupt ? 0 : written_state_.saved_entry_count;
  return contents;
}

LogState MemoryLogStore::open_log() {
  discard_uncommitted_records();
  if (is_marked_corrupt_) {
    salvage_records();
  }
  return written_state_;
}

void MemoryLogStore::read_without_writing(const SnapshotReader& reader) {
  if (is_marked_corrupt_) {
    throw StoreError("the log awaits its salvage");
  }
  reader(*this, open_log());
}

void MemoryLogStore::read_records(std::uint64_t first_sequence, const RecordVisitor& visitor) {
  for (std::uint64_t index = std::max<std::uint64_t>(first_sequence, 1) - 1; index < records_.size(); ++index) {
    LogRecord record = records_[index].header;
    record.entry_bytes = records_[index].entry_bytes;
    if (!visitor(record)) {
      return;
    }
  }
}

std::vector<IndexRow> MemoryLogStore::find_rows(IndexKey key) {
  std::vector<IndexRow> rows;
  for (auto [row, end] = index_.equal_range(key); row != end; ++row) {
    rows.push_back(row->second);
  }
  return rows;
}

void MemoryLogStore::begin_transaction() {
  if (is_full_) {
    throw StoreError("the simulated disk is full");
  }
}

void MemoryLogStore::append_record(const LogRecord& record) {
  records_.push_back({record, ByteVector(record.entry_bytes.begin(), record.entry_bytes.end())});
  records_.back().header.entry_bytes = {};
  index_.emplace(record.key, record.get_index_row());
}

void MemoryLogStore::start_commit(const LogState& state, Timestamp now) {
  written_state_ = state;
  sync_complete_at_ = now + sync_latency_;
}

bool MemoryLogStore::poll_commit(Timestamp now) {
  if (is_stalled_ || now < sync_complete_at_) {
    return false;
  }
  synced_state_ = written_state_;
  return true;
}

void MemoryLogStore::discard_uncommitted_records() {
  if (records_.size() > written_state_.end.entry_count) {
    records_.resize(written_state_.end.entry_count);
    std::erase_if(index_, [this](const auto& row) { return row.second.sequence > records_.size(); });
  }
}

void MemoryLogStore::salvage_records() {
  begin_transaction();
  const std::vector<StoredRecord> old_records = std::exchange(records_, {});
  index_.clear();
  written_state_ = {};
  LogAppender appender(*this, written_state_);
  for (const StoredRecord& record : old_records) {
    if (compute_log_hash(record.entry_bytes) == record.header.entry_hash) {
      appender.append_salvaged_entry(record.entry_bytes);
    }
  }
  synced_state_ = written_state_;
  is_marked_corrupt_ = false;
  was_salvaged_ = true;
}

}  // namespace wabp
