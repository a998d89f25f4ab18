#include "testbed/recording/log_follower.hpp"

#include <zlib.h>

#include "platform/storage/sqlite_log_store.hpp"

namespace wabp {

bool LogFollower::collect_changes(std::vector<LogChange>& changes) try {
  read_new_entries(changes);
  return true;
} catch (const StoreError&) {
  return false;
}

void LogFollower::read_new_entries(std::vector<LogChange>& changes) {
  auto [change, end] = read_log_snapshot(data_directory_, [this](LogStore& store, const LogState& state) {
    const bool is_extended = find_decision_count(store, position_).has_value();
    LogChange result{.kept_size = is_extended ? known_size_ : 0,
                     .log = {.node = node_, .saved_entry_count = state.saved_entry_count}};
    read_verified_records(store, is_extended ? position_ : LogPosition{}, state.end.entry_count,
                          [&](const LogRecord& record) {
                            result.log.append_encoded_entry(record.entry_bytes);
                            return true;
                          });
    return std::pair(std::move(result), state.end);
  });
  if (std::exchange(position_, end) == end) {
    return;
  }
  const std::vector<std::uint8_t>& entries = change.log.encoded_entries;
  known_checksum_ = crc32_z(change.kept_size > 0 ? known_checksum_ : 0, entries.data(), entries.size());
  known_size_ = change.kept_size + entries.size();
  changes.push_back(std::move(change));
}

void LogFollower::remove_known_entries(LogChange& change) const {
  std::vector<std::uint8_t>& entries = change.log.encoded_entries;
  if (known_size_ <= entries.size() && crc32_z(0, entries.data(), known_size_) == known_checksum_) {
    change.kept_size = known_size_;
    entries.erase(entries.begin(), entries.begin() + static_cast<std::ptrdiff_t>(known_size_));
  }
}

}  // namespace wabp
