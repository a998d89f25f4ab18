#pragma once

#include "operations/history/area_coverage.hpp"
#include "operations/history/log_reader.hpp"

namespace wabp {

/// Adds the coverage of one master's log to an AreaCoverage, in pages of bounded size, for the times that a query
/// needs.
class CoverageLoader {
 public:
  /// `coverage` must outlive the loader. Pages reach back beyond the needed time, up to `earliest_tick`.
  CoverageLoader(std::shared_ptr<LogReader> reader, std::optional<MasterProgress> progress, AreaCoverage& coverage,
                 Tick earliest_tick)
      : reader_(std::move(reader)), progress_(progress), coverage_(&coverage), earliest_tick_(earliest_tick) {}

  /// Returns the query for the next page, which ends at `until`.
  CoverageQuery make_query(Tick until) const;
  /// `is_legacy_master` is true for a running master of release 0.4.0 or earlier.
  void add_first_page(const LogPage& page, bool is_legacy_master);

  /// Loads what is missing of `ticks`, from the end, in at most `max_page_count` pages.
  void load_ticks(TickInterval ticks, std::size_t max_page_count = SIZE_MAX);
  /// Loads what the gaps of the audit trail depend on.
  void load_audit_coverage();
  /// Returns from when the time up to `until` has been loaded.
  Tick find_loaded_start(Tick until) const;

 private:
  static constexpr std::size_t kMinPageSeriesCount = 256;
  static constexpr std::size_t kMaxPageSeriesCount = 4096;

  void add_page(const LogPage& page, bool is_legacy_master = false);
  void load_page(const CoverageQuery& query);

  std::shared_ptr<LogReader> reader_;
  std::optional<MasterProgress> progress_;
  AreaCoverage* coverage_;
  Tick earliest_tick_;
  /// Of the first page; see CoverageQuery::last_sequence.
  std::uint64_t last_sequence_ = 0;
  std::set<ByteVector> common_entries_;
  TickSet loaded_ticks_;
  /// Doubles while each page adjoins the previous one.
  std::size_t page_series_count_ = kMinPageSeriesCount;
  bool has_audit_coverage_ = false;
};

}  // namespace wabp
