#include "operations/history/log_page.hpp"

#include "operations/history/legacy_coverage.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/storage/stored_format.hpp"
#include "protocol/replication/log_batch.hpp"
#include "protocol/replication/log_contents.hpp"

namespace wabp {
namespace {

constexpr std::size_t kPageEntryCount = 1000;
/// Bounds the time of a request whose zones have few entries.
constexpr std::size_t kPageRecordCount = 50'000;

/// It is followed by the state, by one byte for each entry's `is_saved`, and by an EntryList.
struct PageHeader {
  std::optional<Tick> next_tick;
  std::uint32_t state_size = 0;
  std::uint32_t entry_count = 0;
};

/// A substation logs a refusal before the time at which it becomes final. A time further ahead is from another clock.
/// One that the log's coverage has passed is final, however far the reader's clock is behind.
bool is_pending_refusal(const LogEntry& entry, const LogState& state, Timestamp now) {
  constexpr Duration kMaxPendingTime = 5s;
  const auto* refusal = std::get_if<RefusalEntry>(&entry);
  return refusal != nullptr && refusal->time > now && refusal->time <= now + kMaxPendingTime &&
         std::ranges::none_of(state.coverage_ends,
                              [&](const auto& end) { return refusal->refusal.window.start < end.second; });
}

/// A damaged record is never omitted, so that it fails every query of its time.
bool is_omitted(const LogRecord& record, const PageQuery& query) {
  return query.zones && !query.zones->contains(record.key.zone) && !record.entry_bytes.empty() &&
         record.entry_bytes.front() != RefusalEntry::kTypeCode && record.entry_bytes.front() != EpochEntry::kTypeCode &&
         record.entry_hash == compute_log_hash(record.entry_bytes);
}

LogPage read_stored_page(const PageQuery& query, Timestamp now, SqliteLogStore& store, const LogState& state) {
  LogPage page{.state = state};
  Tick previous_tick;
  std::size_t record_count = 0;
  store.read_tick_range(query.first, query.last, query.order, [&](const LogRecord& record) {
    const bool is_full = page.entries.size() >= kPageEntryCount || (query.zones && ++record_count > kPageRecordCount);
    if (std::exchange(previous_tick, record.key.tick) != record.key.tick && is_full) {
      page.next_tick = record.key.tick;
      return false;
    }
    if (is_omitted(record, query)) {
      return true;
    }
    const LogEntry entry = decode_record(record);
    // Rejected orders sort before every window, so they could fill the first page of a query of faults.
    const bool is_default_entry = is_replicated(entry) && !std::holds_alternative<RejectedOrderEntry>(entry);
    if ((is_default_entry || query.includes_local_entries) && !is_pending_refusal(entry, state, now)) {
      page.entries.push_back({record.position.entry_count <= page.state.saved_entry_count,
                              ByteVector(record.entry_bytes.begin(), record.entry_bytes.end())});
    }
    return true;
  });
  if (query.includes_coverage) {
    store.read_last_records_of_ticks(kFirstCoverageTick, kLastCoverageTick, [&](const LogRecord& record) {
      page.entries.push_back({.bytes = encode_entry(decode_record(record))});
    });
    // Releases up to 0.5.0 marked a salvage only by its directory.
    std::error_code ignored_error;
    if (!store.was_salvaged() && !exists(store.get_directory() / "corrupt-1", ignored_error)) {
      for (ByteVector& bytes : read_legacy_coverage(store)) {
        page.entries.push_back({.bytes = std::move(bytes)});
      }
    }
  }
  return page;
}

}  // namespace

LogPage read_log_page(const std::filesystem::path& data_directory, const PageQuery& query) {
  return read_log_page_at(data_directory, query, Timestamp{});
}

LogPage read_log_page_at(const std::filesystem::path& data_directory, const PageQuery& query, Timestamp master_time) {
  return read_log_snapshot(data_directory,
                           std::bind_front(read_stored_page, query, std::max(master_time, read_system_time())));
}

std::string encode_log_page(const LogPage& page) {
  const ByteVector state = encode_state_blob(page.state);
  ByteVector header;
  append_encoded(header, PageHeader{page.next_tick, static_cast<std::uint32_t>(state.size()),
                                    static_cast<std::uint32_t>(page.entries.size())});
  std::string bytes(header.begin(), header.end());
  bytes.append(state.begin(), state.end());
  EntryList entries;
  for (const PageEntry& entry : page.entries) {
    bytes.push_back(entry.is_saved ? 1 : 0);
    entries.append_entry(entry.bytes);
  }
  return bytes.append(entries.get_bytes().begin(), entries.get_bytes().end());
}

LogPage decode_log_page(std::string_view bytes) {
  ByteSpan rest(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size());
  const auto take_bytes = [&](std::size_t size) {
    if (size > rest.size()) {
      throw StoreError("the log page is truncated");
    }
    return std::exchange(rest, rest.subspan(size)).first(size);
  };
  const auto header = Decoder(rest).read_value<PageHeader>();
  take_bytes(get_encoded_size(header));
  LogPage page{.state = decode_state_blob(take_bytes(header.state_size)), .next_tick = header.next_tick};
  const ByteSpan saved_flags = take_bytes(header.entry_count);
  for (const std::uint8_t saved_flag : saved_flags) {
    const ByteSpan entry = take_bytes(Decoder(take_bytes(sizeof(std::uint16_t))).read_value<std::uint16_t>());
    page.entries.push_back({saved_flag != 0, ByteVector(entry.begin(), entry.end())});
  }
  return page;
}

}  // namespace wabp
