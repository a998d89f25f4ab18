#pragma once

#include "platform/storage/sqlite_log_store.hpp"

namespace wabp {

/// Asks for fewer coverage entries than all. A log without a summary gives all.
struct CoverageQuery {
  TickInterval ticks{Tick{}, to_tick(Timestamp{kMaxEncodedTime})};
  /// If more series of entries begin in `ticks`, only the time of about this many is selected, up to the end.
  std::size_t max_series_count = INT32_MAX;
  /// For a further page: the log's length at the first one. Later entries are ignored, because they may vouch for rows
  /// that the query has passed. The entries for which is_common_entry() holds are not sent again.
  std::uint64_t last_sequence = 0;
  /// Selects instead what the gaps of the audit trail depend on, for all time.
  bool is_for_audit = false;

  bool operator==(const CoverageQuery&) const = default;
};

struct CoverageSelection {
  /// Coverage entries, some without the members that others repeat, and the outage refusals of releases up to 0.4.0.
  std::vector<ByteVector> entries;
  /// In this time, AreaCoverage gives the same results with `entries` as with all of the log's.
  TickInterval ticks;
};

/// Returns whether `entry` covers no substation. Such entries describe processes and clock steps, and concern any time.
bool is_common_entry(const CoverageEntry& entry);

/// `store` must have a summary. The result of read_legacy_coverage() is omitted unless `includes_legacy_coverage`.
CoverageSelection select_coverage(SqliteLogStore& store, const CoverageQuery& query, bool includes_legacy_coverage);

}  // namespace wabp
