#pragma once

#include <optional>
#include <set>

#include "operations/history/coverage_selection.hpp"

namespace wabp {

/// Asks for a part of the entries at kCatalogKey or kReplayKey. A log without a summary gives all of them.
enum class PageSubset : std::uint8_t {
  all,
  /// The uses of the catalogs of which the log has every part, and a CatalogEntry without bytes for each such catalog
  /// that has no use. If the log has any part, there is at least one; a `part_count` of 0 marks an incomplete catalog.
  catalog_list,
  /// The parts of PageQuery::catalog.
  catalog,
  /// The orders for which sets_ownership() holds.
  ownership_orders,
};

/// Selects the windows that start from `first` through `last`.
struct PageQuery {
  Tick first;
  Tick last = to_tick(Timestamp{kMaxEncodedTime});
  SortOrder order = SortOrder::ascending;
  /// Adds the entries that are not replicated, and the rejected orders.
  bool includes_local_entries = false;
  /// Adds the entries that `coverage` selects: at most every CoverageEntry that is not superseded, and the result of
  /// read_legacy_coverage().
  bool includes_coverage = false;
  /// Of the other zones, only the refusals are included, and so are the epochs. Releases up to 0.4.0 logged an outage
  /// as refusals.
  std::optional<std::set<ZoneId>> zones;
  CoverageQuery coverage;
  PageSubset subset = PageSubset::all;
  CatalogHash catalog{};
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
  /// See CoverageSelection::ticks. Unset if the page has all coverage, or none.
  std::optional<TickInterval> coverage_ticks;
};

/// Throws StoreError.
LogPage read_log_page(const std::filesystem::path& data_directory, const PageQuery& query);
/// The same in a master. Refusals that are final at `master_time` are included, even if the host's clock is behind.
LogPage read_log_page_at(const std::filesystem::path& data_directory, const PageQuery& query, Timestamp master_time);

std::string encode_log_page(const LogPage& page);

/// Throws StoreError if `bytes` is malformed.
LogPage decode_log_page(std::string_view bytes);

}  // namespace wabp
