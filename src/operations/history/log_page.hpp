#pragma once

#include <optional>
#include <set>

#include "platform/storage/sqlite_log_store.hpp"

namespace wabp {

/// Selects the windows that start from `first` through `last`.
struct PageQuery {
  Tick first;
  Tick last = to_tick(Timestamp{kMaxEncodedTime});
  SortOrder order = SortOrder::ascending;
  /// Adds the entries that are not replicated, and the rejected orders.
  bool includes_local_entries = false;
  /// Adds every CoverageEntry that is not superseded and the result of read_legacy_coverage(), whatever their time.
  bool includes_coverage = false;
  /// Of the other zones, only the refusals are included, and so are the epochs. Releases up to 0.4.0 logged an outage
  /// as refusals.
  std::optional<std::set<ZoneId>> zones;
};

struct PageEntry {
  /// True if the peer master has confirmed the entry.
  bool is_saved = false;
  ByteVector bytes;
};

/// All entries of the first windows that a query selects in one master's log.
struct LogPage {
  LogState state;
  std::vector<PageEntry> entries;
  /// The tick at which the next page starts, if there is one.
  std::optional<Tick> next_tick;
};

/// Throws StoreError.
LogPage read_log_page(const std::filesystem::path& data_directory, const PageQuery& query);
/// The same in a master. Refusals that are final at `master_time` are included, even if the host's clock is behind.
LogPage read_log_page_at(const std::filesystem::path& data_directory, const PageQuery& query, Timestamp master_time);

std::string encode_log_page(const LogPage& page);

/// Throws StoreError if `bytes` is malformed.
LogPage decode_log_page(std::string_view bytes);

}  // namespace wabp
