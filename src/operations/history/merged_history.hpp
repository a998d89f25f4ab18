#pragma once

#include <deque>
#include <set>

#include "operations/history/area_coverage.hpp"
#include "operations/history/fault_grouper.hpp"
#include "operations/history/superseded_refusals.hpp"
#include "operations/history/zone_ownership_history.hpp"

namespace wabp {

/// What a running master knows about its log.
struct MasterProgress {
  /// The log has merged the peer's, and the disk works.
  bool is_log_complete = false;
  /// The present, without MasterStatus::clock_error.
  Tick time;
  /// See MasterStatus.
  Tick covered_until;
  Tick extended_entry_end;
  /// The master may have released a zone at some time; see MasterStatus::has_ownership_order().
  bool has_released_zone = false;
};

/// The log of one master.
struct HistorySource {
  const AreaCatalog* catalog = nullptr;
  std::function<LogPage(const PageQuery&)> read_page;
  /// Returns nullopt if the master does not answer.
  std::function<std::optional<MasterProgress>()> query_progress;
  /// The deployment has a retired area, whose log is no source although it may have owned this area's zones.
  bool has_retired_area = false;
};

struct AreaGap {
  const AreaCatalog* catalog = nullptr;
  CoverageGap gap;
};

/// Reads the union of several logs in the order of the windows' starts, with bounded memory.
class MergedHistory {
 public:
  MergedHistory(const std::vector<HistorySource>& sources, const PageQuery& query);
  /// Reads the time around `window`, with its local entries, and only the gaps of its zone.
  MergedHistory(const std::vector<HistorySource>& sources, const Window& window);

  /// Limits the gaps to the substations of the zones that `is_selected` accepts.
  void select_zones(std::function<bool(const ZoneConfig&)> is_selected) { is_zone_selected_ = std::move(is_selected); }
  /// Makes read_fault() return only the rows that concern one of `zones`, which is much faster than reading all.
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
  /// Returns the gaps in the queried range, newest first.
  std::vector<AreaGap> find_gaps() const;
  bool is_complete() const { return are_logs_merged() && find_checked_range() && find_gaps().empty(); }
  /// Returns the latest start and the earliest end of the times that were searched for gaps in each area, or nullopt if
  /// an area has no record of the queried time.
  std::optional<TickInterval> find_checked_range() const;
  /// Returns the names of the masters that did not answer, and whose logs were read from files of any age.
  std::vector<std::string> list_offline_logs() const;
  /// Returns the areas of which no log could be read to the end.
  std::vector<AreaId> list_unreadable_areas() const;
  /// A source that fails later gives empty pages, and adds to get_errors(). Valid until this object is moved.
  std::vector<HistorySource> get_readable_sources();
  /// `area` must have a readable source.
  const CatalogHistory& get_catalogs(AreaId area) const { return catalogs_.at(area); }
  /// One message for each source that could not be read.
  const std::vector<std::string>& get_errors() const { return errors_; }

 private:
  struct Cursor {
    HistorySource source;
    std::optional<Tick> next_tick;
    std::deque<FaultHistory> windows;
    std::uint64_t entry_count = 0;
    bool is_confirmed_complete = false;
    bool has_unconfirmed_flag = false;
    bool is_offline = false;
    bool has_failed = false;
    /// See PageQuery.
    std::optional<std::set<ZoneId>> zones;
  };

  struct Area {
    const AreaCatalog* catalog = nullptr;
    AreaCoverage coverage;
    /// The earliest clock reading of the masters that answered.
    std::optional<Tick> master_time;
    /// Encloses the starts of the windows that the checked range must include, even if no coverage entry does.
    TickInterval window_starts{Tick::max(), Tick::min()};
    /// See MasterProgress.
    bool has_released_zone = false;
    /// Read on first use.
    std::optional<ZoneOwnershipHistory> ownership;
  };

  void open_source(const HistorySource& source);
  /// Returns an empty page once the source has failed or its log has been replaced.
  LogPage read_next_page(Cursor& cursor, const PageQuery& query);
  void add_error(const HistorySource& source, std::string_view message);
  std::vector<const Cursor*> find_intact_cursors(AreaId area) const;
  /// Reads the entries from before the start and after the end of the area's coverage.
  void read_uncovered_entries(Cursor& cursor);
  std::vector<std::pair<TickInterval, const AreaCatalog*>> list_periods(const Area& area, TickInterval range) const;
  std::optional<Tick> find_history_start(const Area& area) const;
  /// The result is empty if the logs have no record of the queried time.
  TickInterval find_range(const Area& area) const;
  /// A catalog may have come into use at any time since the last one of which a master's log has survived. Returns the
  /// gaps of the substations that it adds.
  std::vector<AreaGap> find_gaps_before_catalog_changes(const Area& area) const;
  /// Returns each zone that several areas have or had, with the time from which a master first ran with it.
  std::map<ZoneId, Tick> find_moved_zones() const;
  /// Returns whether an area that is no source has owned `zone` or one of its predecessors.
  bool has_unread_former_area(const ZoneConfig& zone) const;
  /// Returns the configured catalog, and then those in use from `tick` on, whose zones may have been removed since.
  std::vector<const AreaCatalog*> list_later_catalogs(const Area& area, Tick tick) const;
  /// Returns the times in which no source had a zone that another area may have owned.
  std::vector<AreaGap> find_unrecorded_zones(const Area& area, const std::map<ZoneId, Tick>& moved_zones) const;
  bool is_unconfirmed_refusal(const FaultHistory& fault, const Area& area) const;
  /// Returns whether `fault` has only refusals, and an area that is no source may have owned and tripped its zone.
  bool may_lack_owner(const FaultHistory& fault, Area& area);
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
  std::vector<Cursor> cursors_;
  std::map<AreaId, Area> areas_;
  std::map<AreaId, CatalogHistory> catalogs_;
  /// The checked range has these bounds of the query, whatever the logs cover.
  bool has_fixed_start_;
  bool has_fixed_end_;
  bool requires_zone_records_ = false;
  bool selects_orders_ = false;
  std::function<bool(const ZoneConfig&)> is_zone_selected_ = [](const ZoneConfig&) { return true; };
  std::vector<std::string> errors_;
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
