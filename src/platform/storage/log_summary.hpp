#pragma once

#include "platform/storage/coverage_summary.hpp"
#include "platform/storage/stored_format.hpp"

namespace wabp {

/// Indexes a log's orders, catalogs and coverage, so that a start or a query need not read all of them; see
/// journal/log-summary.md. Every function may throw StoreError.
class LogSummary {
 public:
  /// `state` must describe the rows in `database`.
  LogSummary(const SqliteDatabase& database, const SummaryState& state)
      : state_(state), table_(database, state.digest) {}
  LogSummary(const LogSummary&) = delete;

  /// The last record that has been added.
  LogPosition get_end() const { return state_.end; }
  /// From the first through the last entry of releases up to 0.4.0; empty if there is none.
  TickInterval get_legacy_period() const { return state_.legacy_period; }
  SummaryTable& get_table() { return table_; }

  /// Adds the record that follows get_end() in `store`, within the store's transaction.
  void add_record(const LogRecord& record, LogStore& store);
  /// Writes the pending rows, and returns the state to commit with them.
  const SummaryState& flush_rows();

  /// Returns the sequence of the latest order of each OrderSeries.
  std::vector<std::uint64_t> list_latest_orders();
  /// Returns the sequences of the orders for which sets_ownership() holds.
  std::vector<std::uint64_t> list_ownership_orders();
  std::vector<std::uint64_t> list_catalog_parts(CatalogHash hash);
  /// Returns each catalog of which the log has a part, and whether it has all of them.
  std::map<CatalogHash, bool> list_catalogs();
  std::vector<CatalogUseEntry> list_catalog_uses();

 private:
  void add_legacy_record(const LogRecord& record);
  void add_order(const SignedOrder& signed_order, std::uint64_t sequence, LogStore& store);
  void add_catalog_part(const CatalogEntry& part, std::uint64_t sequence);
  /// Returns the values of the rows of `kind` whose SummaryKey::major is from `first` through `last`.
  std::vector<std::uint64_t> list_sequences(SummaryKind kind, std::int64_t first, std::int64_t last);

  SummaryState state_;
  SummaryTable table_;
  CoverageSummarizer coverage_{table_};
  LogEntry entry_;
};

/// Updates `period` for the `record` that follows it. Returns false if that is of a later release than 0.4.0.
bool extend_legacy_period(const LogRecord& record, TickInterval& period);

}  // namespace wabp
