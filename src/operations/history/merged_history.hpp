#pragma once

#include <deque>
#include <set>

#include "operations/history/catalog_gaps.hpp"
#include "operations/history/coverage_loader.hpp"
#include "operations/history/fault_grouper.hpp"
#include "operations/history/superseded_refusals.hpp"
#include "operations/history/zone_ownership_history.hpp"

namespace wabp {

/// Reads the union of several logs in the order of the windows' starts, with bounded memory.
class MergedHistory {
 public:
  MergedHistory(const std::vector<HistorySource>& sources, const PageQuery& query);
  /// Reads the time around `window`, with its local entries, and only the gaps of its zone.
  MergedHistory(const std::vector<HistorySource>& sources, const Window& window);

  /// Limits the gaps to the substations of the zones that `is_selected` accepts.
  void select_zones(std::function<bool(const ZoneConfig&)> is_selected) { is_zone_selected_ = std::move(is_selected); }
  /// Makes read_fault() return only the rows that concern one of `zones`, which is much faster than reading all. The
  /// time after one of them has left for an area that is no source becomes a gap.
  void select_rows(const std::set<ZoneId>& zones);
  /// Makes a gap of the time in which no log's catalog has a selected zone, because another area may have owned it.
  void require_zone_records() { requires_zone_records_ = true; }
  /// Makes the gaps those of the audit trail: times at which no master ran whose log has survived.
  void select_orders();

  /// Omits the fault of `window` and those that precede it in the query's order.
  void resume_after(const std::optional<Window>& window) { resumed_after_ = window; }

  /// Returns nullopt after the last fault.
  std::optional<FaultHistory> read_fault();

  // Reading can change the following results, because a source may fail.

  /// True if, in every area, a readable log has merged its peer's. The flag stored in a log may be of any age, so if
  /// its master does not answer, it counts only together with the peer's log.
  bool are_logs_merged() const;
  /// Returns the gaps in the queried range, newest first. If there are more than `limit`, it returns at least one more,
  /// and omits only gaps that end earlier than all of those. The earliest one may then begin earlier than it says.
  std::vector<AreaGap> find_gaps(std::size_t limit = SIZE_MAX) const;
  bool is_complete() const { return find_gaps(0).empty() && find_checked_range() && are_logs_merged(); }
  /// Returns the latest start and the earliest end of the times that were searched for gaps in each area, or nullopt if
  /// an area has no record of the queried time.
  std::optional<TickInterval> find_checked_range() const;
  /// Returns the names of the masters that did not answer, and whose logs were read from files of any age.
  std::vector<std::string> list_offline_logs() const;
  /// Returns the areas of which no log could be read to the end.
  std::vector<AreaId> list_unreadable_areas() const;
  /// A source that fails later gives empty pages, and adds to get_errors().
  std::vector<HistorySource> get_readable_sources();
  /// `area` must have a readable source.
  const CatalogHistory& get_catalogs(AreaId area) const { return areas_.at(area).catalogs; }
  /// One message for each source that could not be read.
  const std::vector<std::string>& get_errors() const { return *errors_; }

 private:
  struct Cursor {
    std::shared_ptr<LogReader> reader;
    /// Loading more changes no result, so the const functions do it.
    mutable CoverageLoader coverage_loader;
    std::optional<Tick> next_tick;
    std::deque<FaultHistory> windows;
    bool is_confirmed_complete = false;
    bool has_unconfirmed_flag = false;
    bool is_offline = false;
    /// See PageQuery.
    std::optional<std::set<ZoneId>> zones;

    AreaId get_area_id() const { return reader->get_catalog().get_area().id; }
  };

  struct Area {
    const AreaCatalog* catalog = nullptr;
    CatalogHistory catalogs{*catalog};
    AreaCoverage coverage;
    /// The earliest clock reading of the masters that answered.
    std::optional<Tick> master_time;
    /// Encloses the starts of the windows that the checked range must include, even if no coverage entry does.
    TickInterval window_starts{Tick::max(), Tick::min()};
    /// See MasterProgress.
    bool has_released_zone = false;
    /// Read on first use.
    mutable std::optional<ZoneOwnershipHistory> ownership;
  };

  void open_source(const std::shared_ptr<LogReader>& reader);
  /// Returns the time whose coverage the rows of the windows that start from `first` through `last` depend on.
  TickInterval get_coverage_context(Tick first, Tick last) const;
  /// Loads the coverage of `ticks` from the logs of `area`.
  void load_coverage(AreaId area, TickInterval ticks) const;
  std::vector<const Cursor*> find_intact_cursors(AreaId area) const;
  /// Reads the entries from before the start and after the end of the area's coverage.
  void read_uncovered_entries(Cursor& cursor);
  std::optional<Tick> find_history_start(const Area& area) const;
  /// The result is empty if the logs have no record of the queried time.
  TickInterval find_range(const Area& area) const;
  /// Returns the gaps in the queried range from `from` on, whose coverage must have been loaded.
  std::vector<AreaGap> list_gaps(Tick from) const;
  /// Returns the tick from which the coverage of the queried range has been loaded, and has at most `start_count`
  /// starts of an area's masters. Returns Tick{} if that holds for the whole range.
  Tick find_loaded_start(std::size_t start_count) const;
  bool is_unconfirmed_refusal(const FaultHistory& fault, const Area& area) const;
  /// Returns whether `fault` is refused or late, and an area that is no source may have owned and tripped its zone.
  bool may_lack_owner(const FaultHistory& fault, const Area& area) const;
  const ZoneOwnershipHistory& load_ownership(const Area& area) const;
  bool is_before(const Window& first, const Window& second) const;
  void load_page(Cursor& cursor, const LogPage& page);
  /// Returns the union of the cursors' entries for the next window, or nullopt if there is none.
  std::optional<FaultHistory> merge_next_window();
  /// The same, without the superseded refusals of substations.
  std::optional<FaultHistory> read_next_window();
  /// The same, without those of masters either.
  std::optional<FaultHistory> read_filtered_window();

  PageQuery query_;
  FaultGrouper grouper_;
  PeerRefusalFilter peer_filter_;
  /// A refusal of this window stays even if it is superseded, so that an id from an event or an earlier answer
  /// resolves.
  std::optional<Window> requested_window_;
  /// Also selects the windows outside `query_` that its rows depend on.
  PageQuery context_query_;
  /// The starts of the rows that read_fault() returns.
  TickInterval row_starts_;
  std::optional<Window> resumed_after_;
  std::optional<std::set<ZoneId>> row_zones_;
  /// Of every call of select_rows().
  std::set<ZoneId> queried_zones_;
  std::vector<Cursor> cursors_;
  std::map<AreaId, Area> areas_;
  /// The checked range has these bounds of the query, whatever the logs cover.
  bool has_fixed_start_;
  bool has_fixed_end_;
  bool requires_zone_records_ = false;
  bool selects_orders_ = false;
  std::function<bool(const ZoneConfig&)> is_zone_selected_ = [](const ZoneConfig&) { return true; };
  std::shared_ptr<std::vector<std::string>> errors_ = std::make_shared<std::vector<std::string>>();
};

/// Returns the first remaining fault of `history` that has an entry for `window`.
std::optional<FaultHistory> find_fault(MergedHistory& history, const Window& window);

/// Returns the sources for one request: all of them, or at least those that may hold the given zone.
using HistorySourceProvider = std::function<std::vector<HistorySource>(std::optional<ZoneId>)>;

struct FaultSearch {
  MergedHistory history;
  std::optional<FaultHistory> fault;
};

/// Returns the row that a query of all logs lists for `window`, because another area may have owned the zone. `history`
/// has only the areas that own the zone or have logged the fault.
FaultSearch search_fault(const HistorySourceProvider& get_sources, const Window& window);

/// Returns the error message for a `window` that find_fault() did not find.
std::string describe_missing_fault(const MergedHistory& history, const Window& window);

}  // namespace wabp
