#include "protocol/replication/log_contents.hpp"

#include <fmt/core.h>

namespace wabp {
namespace {

[[noreturn]] void throw_damaged_record(std::uint64_t sequence) {
  throw CorruptionError(fmt::format("record {} is missing or has a wrong checksum", sequence));
}

}  // namespace

LogPosition read_verified_records(LogStore& store, LogPosition start, std::uint64_t last_sequence,
                                  const LogStore::RecordVisitor& visitor) {
  LogPosition position = start;
  bool is_record_expected = position.entry_count < last_sequence;
  if (is_record_expected) {
    store.read_records(position.entry_count + 1, [&](const LogRecord& record) {
      if (record.entry_hash != compute_log_hash(record.entry_bytes) ||
          record.position != advance_position(position, record.entry_hash)) {
        return false;
      }
      position = record.position;
      is_record_expected = visitor(record) && position.entry_count < last_sequence;
      return is_record_expected;
    });
  }
  if (is_record_expected) {
    throw_damaged_record(position.entry_count + 1);
  }
  return position;
}

LogEntry decode_record(const LogRecord& record) {
  if (record.entry_hash != compute_log_hash(record.entry_bytes)) {
    throw_damaged_record(record.position.entry_count);
  }
  LogEntry entry;
  if (!decode_entry(record.entry_bytes, entry)) {
    throw StoreError(
        fmt::format("record {} has an entry format that this version cannot read", record.position.entry_count));
  }
  return entry;
}

LogEntry read_entry(LogStore& store, std::uint64_t sequence) {
  std::optional<LogEntry> entry;
  store.read_records(sequence, [&](const LogRecord& record) {
    if (record.position.entry_count == sequence) {
      entry = decode_record(record);
    }
    return false;
  });
  if (!entry) {
    throw_damaged_record(sequence);
  }
  return *entry;
}

std::optional<std::uint64_t> find_decision_count(LogStore& store, LogPosition position) {
  if (position == LogPosition{}) {
    return 0;
  }
  std::optional<std::uint64_t> decision_count;
  store.read_records(position.entry_count, [&](const LogRecord& record) {
    if (record.position == position) {
      decision_count = record.decision_count;
    }
    return false;
  });
  return decision_count;
}

std::vector<LogPosition> compute_log_positions(std::span<const LogEntry> entries) {
  std::vector<LogPosition> positions(1);
  for (const LogEntry& entry : entries) {
    positions.push_back(advance_position(positions.back(), compute_log_hash(encode_entry(entry))));
  }
  return positions;
}

}  // namespace wabp
