#include "operations/history/log_page.hpp"

#include "operations/history/legacy_coverage.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/storage/log_summary.hpp"
#include "protocol/replication/log_batch.hpp"
#include "protocol/replication/log_contents.hpp"

namespace wabp {
namespace {

constexpr std::size_t kPageEntryCount = 1000;
/// Bounds the time of a request whose zones have few entries.
constexpr std::size_t kPageRecordCount = 50'000;

/// It is followed by the state, by one byte for each entry's `is_saved`, by an EntryList, and by the
/// counts of LogPage::coverage_ticks, if that is set.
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

void add_catalog_list(LogSummary& summary, LogPage& page) {
  const std::map<CatalogHash, bool> catalogs = summary.list_catalogs();
  std::set<CatalogHash> used_hashes;
  for (const CatalogUseEntry& use : summary.list_catalog_uses()) {
    if (const auto catalog = catalogs.find(use.hash); catalog != catalogs.end() && catalog->second) {
      page.entries.push_back({.bytes = encode_values(CatalogUseEntry::kTypeCode, use)});
      used_hashes.insert(use.hash);
    }
  }
  for (const auto& [hash, is_complete] : catalogs) {
    if (hash == catalogs.begin()->first || (is_complete && !used_hashes.contains(hash))) {
      page.entries.push_back({.bytes = encode_entry(CatalogEntry{
                                  .hash = hash, .part_count = is_complete ? std::uint16_t{1} : std::uint16_t{0}})});
    }
  }
}

void add_subset(const PageQuery& query, SqliteLogStore& store, LogPage& page) {
  LogSummary& summary = *store.find_summary();
  if (query.subset == PageSubset::catalog_list) {
    add_catalog_list(summary, page);
    return;
  }
  for (const std::uint64_t sequence : query.subset == PageSubset::catalog ? summary.list_catalog_parts(query.catalog)
                                                                          : summary.list_ownership_orders()) {
    page.entries.push_back({.bytes = encode_entry(read_entry(store, sequence))});
  }
}

void add_coverage(const CoverageQuery& query, SqliteLogStore& store, LogPage& page) {
  // Releases up to 0.5.0 marked a salvage only by its directory.
  std::error_code ignored_error;
  const bool includes_legacy_coverage =
      !store.was_salvaged() && !exists(store.get_directory() / "corrupt-1", ignored_error);
  std::vector<ByteVector> entries;
  // Clients of releases up to 0.7.0 give no time, and expect all entries.
  if (store.find_summary() != nullptr && query != CoverageQuery{}) {
    CoverageSelection selection = select_coverage(store, query, includes_legacy_coverage);
    entries = std::move(selection.entries);
    page.coverage_ticks = selection.ticks;
  } else {
    entries = includes_legacy_coverage ? read_legacy_coverage(store) : std::vector<ByteVector>{};
    store.read_last_records_of_ticks(kFirstCoverageTick, kLastCoverageTick, [&](const LogRecord& record) {
      entries.push_back(encode_entry(decode_record(record)));
    });
  }
  for (ByteVector& bytes : entries) {
    page.entries.push_back({.bytes = std::move(bytes)});
  }
}

LogPage read_stored_page(const PageQuery& query, Timestamp now, SqliteLogStore& store, const LogState& state) {
  LogPage page{.state = state};
  if (query.subset != PageSubset::all && store.find_summary() != nullptr) {
    add_subset(query, store, page);
    return page;
  }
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
    add_coverage(query.coverage, store, page);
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
  bytes.append(entries.get_bytes().begin(), entries.get_bytes().end());
  if (const std::optional<TickInterval> ticks = page.coverage_ticks) {
    const ByteVector counts =
        encode_values(ticks->from.time_since_epoch().count(), ticks->until.time_since_epoch().count());
    bytes.append(counts.begin(), counts.end());
  }
  return bytes;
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
  if (!rest.empty()) {
    const auto take_tick = [&] {
      return Tick{Decoder(take_bytes(sizeof(std::int64_t))).read_value<std::int64_t>() * 1ms};
    };
    page.coverage_ticks = {take_tick(), take_tick()};
  }
  return page;
}

}  // namespace wabp
