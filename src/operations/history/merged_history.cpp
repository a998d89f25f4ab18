#include "operations/history/merged_history.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "operations/history/decision_record.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/history/unconfirmed_refusals.hpp"
#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

/// The gaps in this time before and after a window's start concern its fault.
constexpr auto kFaultLeadTime = 500ms;
constexpr auto kFaultLagTime = 1500ms;
/// A row depends on no coverage from this long before its window, or after the context of its refusals.
constexpr auto kCoverageMargin = 1s;
/// find_gaps() first reads the catalogs of this many starts of masters, and then of twice as many each time.
constexpr std::size_t kFirstStartCount = 4;
/// An order has the time of the operator's clock.
constexpr auto kOrderTimeTolerance = 1s;

Duration find_max_window_length(const std::vector<HistorySource>& sources) {
  Duration length{};
  for (const HistorySource& source : sources) {
    length = std::max(length, source.catalog->get_area().timing.window_length);
  }
  return length;
}

PageQuery make_context_query(PageQuery query, const FaultGrouper& grouper, const PeerRefusalFilter& filter) {
  // The ticks outside these limits index entries without a window.
  const auto clamp_tick = [](Tick tick) { return std::clamp(tick, PageQuery{}.first, PageQuery{}.last); };
  if (query.last >= PageQuery{}.first) {
    const TickInterval context = grouper.get_context_range(clamp_tick(query.first), clamp_tick(query.last));
    query.first = clamp_tick(context.from - filter.get_context_length());
    query.last = clamp_tick(context.until + filter.get_context_length());
  }
  return query;
}

void include_tick(TickInterval& interval, Tick tick) {
  interval = {std::min(interval.from, tick), std::max(interval.until, tick + 1ms)};
}

/// `gaps` are those from `from` on. Returns whether they are more than `limit`, and the `limit` that end last begin so
/// long after `from` that no earlier coverage can change them.
bool has_latest_gaps(const std::vector<AreaGap>& gaps, Tick from, std::size_t limit) {
  std::vector<TickInterval> intervals;
  std::ranges::transform(gaps, std::back_inserter(intervals), [](const AreaGap& item) { return item.gap.ticks; });
  std::ranges::stable_sort(intervals, std::greater(), &TickInterval::until);
  return intervals.size() > limit && intervals[limit].until > from + kCoverageMargin &&
         std::ranges::all_of(std::span(intervals).first(limit),
                             [&](TickInterval ticks) { return ticks.from > from + kCoverageMargin; });
}

/// Merges what each area has logged about one window. Every area of a substation gets the refusals of a zone that has
/// been removed, and during a rollout two areas may decide. The result has the catalog and the copy count of the area
/// whose command was accepted last, or else of the first that decided, or else of the first that has the zone.
FaultHistory merge_area_windows(std::map<AreaId, FaultHistory> area_windows) {
  if (area_windows.size() == 1) {
    return std::move(area_windows.begin()->second);
  }
  FaultHistory merged = area_windows.begin()->second;
  for (const auto& [id, window] : area_windows) {
    merged.add_entries(window);
  }
  const std::optional<TargetResult> acceptance = find_last_acceptance(merged);
  const auto get_priority = [&](const auto& area_window) {
    const FaultHistory& window = area_window.second;
    return std::tuple(acceptance && has_final_result(window, *acceptance), window.decision_copy_count > 0,
                      window.catalog->find_zone(window.window.zone) != nullptr);
  };
  const FaultHistory& owner = std::ranges::max_element(area_windows, {}, get_priority)->second;
  merged.catalog = owner.catalog;
  merged.decision_copy_count = owner.decision_copy_count;
  merged.is_saved = owner.is_saved;
  return merged;
}

}  // namespace

MergedHistory::MergedHistory(const std::vector<HistorySource>& sources, const PageQuery& query)
    : query_(query),
      grouper_(find_max_window_length(sources)),
      peer_filter_(find_max_window_length(sources)),
      context_query_(make_context_query(query, grouper_, peer_filter_)),
      row_starts_{query.first, query.last + 1ms},
      has_fixed_start_(query.first > PageQuery{}.first),
      has_fixed_end_(query.last != PageQuery{}.last) {
  for (const HistorySource& source : sources) {
    const auto reader = std::make_shared<LogReader>(source, errors_);
    try {
      open_source(reader);
    } catch (const std::runtime_error& error) {
      reader->mark_failed(error.what());
    }
  }
  for (Cursor& cursor : cursors_) {
    read_uncovered_entries(cursor);
  }
}

MergedHistory::MergedHistory(const std::vector<HistorySource>& sources, const Window& window)
    : MergedHistory(sources, PageQuery{.first = window.start - kFaultLeadTime,
                                       .last = window.start + kFaultLagTime,
                                       .order = SortOrder::descending,
                                       .includes_local_entries = true}) {
  has_fixed_start_ = has_fixed_end_ = false;
  requested_window_ = window;
  const Duration window_length = find_max_window_length(sources);
  row_starts_ = {to_tick(window.start - window_length), to_tick(window.start + window_length + kMaxContinuationTime)};
  for (auto& [id, area] : areas_) {
    include_tick(area.window_starts, window.start);
  }
  select_zones([id = window.zone](const ZoneConfig& zone) { return zone.id == id; });
}

void MergedHistory::open_source(const std::shared_ptr<LogReader>& reader) {
  const HistorySource& source = reader->get_source();
  requires_zone_records_ |= source.has_retired_area;
  const AreaId id = source.catalog->get_area().id;
  Area& area = (areas_.contains(id) ? areas_.find(id) : areas_.emplace(id, Area{source.catalog}).first)->second;
  // Asked first, because a merge that ends after the page is read says nothing about the page.
  const std::optional<MasterProgress> progress = source.query_progress();
  const TickInterval coverage_ticks = get_coverage_context(context_query_.first, context_query_.last);
  CoverageLoader coverage_loader(reader, progress, area.coverage, coverage_ticks.from);
  PageQuery query = context_query_;
  query.includes_coverage = true;
  query.coverage = coverage_loader.make_query(coverage_ticks.until);
  const LogPage page = reader->read_page(query);
  area.catalogs.read_catalogs(reader);
  if (reader->has_failed()) {
    return;
  }
  Cursor cursor{.reader = reader,
                .coverage_loader = std::move(coverage_loader),
                .is_confirmed_complete = page.state.is_history_complete && progress && progress->is_log_complete,
                .has_unconfirmed_flag = page.state.is_history_complete && !progress,
                .is_offline = !progress};
  load_page(cursor, page);
  cursor.coverage_loader.add_first_page(page, cursor.is_confirmed_complete && !area.catalogs.has_logged_catalog());
  cursors_.push_back(std::move(cursor));
  if (progress) {
    area.master_time = std::min(area.master_time.value_or(progress->time), progress->time);
    area.has_released_zone |= progress->has_released_zone;
  }
}

TickInterval MergedHistory::get_coverage_context(Tick first, Tick last) const {
  return {first - kCoverageMargin, last + peer_filter_.get_context_length() + kCoverageMargin};
}

void MergedHistory::load_coverage(AreaId area, TickInterval ticks) const {
  for (const Cursor& cursor : cursors_) {
    if (cursor.get_area_id() == area) {
      cursor.coverage_loader.load_ticks(ticks);
    }
  }
}

void MergedHistory::read_uncovered_entries(Cursor& cursor) {
  Area& area = areas_.at(cursor.get_area_id());
  const auto read_outermost_page = [&](const PageQuery& query) {
    LogEntry entry;
    for (const PageEntry& page_entry : cursor.reader->read_page(query).entries) {
      if (!decode_entry(page_entry.bytes, entry)) {
        continue;
      }
      if (const Window* window = get_window(entry)) {
        include_tick(area.window_starts, window->start);
      } else if (const auto* epoch = std::get_if<EpochEntry>(&entry); epoch != nullptr && epoch->epoch != Epoch{}) {
        area.coverage.add_activity(to_tick(epoch->time));
      }
    }
  };
  if (!has_fixed_start_) {
    const auto start = std::max(find_history_start(area), area.coverage.find_start({kMasterServiceId}));
    read_outermost_page({.last = std::min(start.value_or(query_.last), query_.last)});
  }
  if (!has_fixed_end_ && !area.master_time) {
    read_outermost_page(
        {.first = std::max(area.coverage.find_end().value_or(Tick{}), query_.first), .order = SortOrder::descending});
  }
}

void MergedHistory::select_rows(const std::set<ZoneId>& zones) {
  row_zones_ = zones;
  queried_zones_.insert(zones.begin(), zones.end());
  for (Cursor& cursor : cursors_) {
    cursor.zones = zones;
    // The row of a dead-station stage includes refusals of other zones.
    for (const CatalogOutline* outline : get_catalogs(cursor.get_area_id()).list_catalogs()) {
      for (const ZoneConfig* zone : outline->get_zones()) {
        if (zone->dead_station) {
          cursor.zones->insert(zone->id);
        }
      }
    }
  }
}

void MergedHistory::select_orders() {
  selects_orders_ = true;
  LogEntry entry;
  for (Cursor& cursor : cursors_) {
    cursor.coverage_loader.load_audit_coverage();
    AreaCoverage& coverage = areas_.at(cursor.get_area_id()).coverage;
    for (const PageEntry& page_entry : cursor.reader->read_page({kReplayKey.tick, kReplayKey.tick}).entries) {
      if (decode_entry(page_entry.bytes, entry) && std::holds_alternative<OrderEntry>(entry)) {
        coverage.add_activity(to_tick(std::get<OrderEntry>(entry).signed_order.order.issued_at) + kOrderTimeTolerance);
      }
    }
  }
}

std::vector<const MergedHistory::Cursor*> MergedHistory::find_intact_cursors(AreaId area) const {
  std::vector<const Cursor*> cursors;
  for (const Cursor& cursor : cursors_) {
    if (!cursor.reader->has_failed() && cursor.get_area_id() == area) {
      cursors.push_back(&cursor);
    }
  }
  return cursors;
}

bool MergedHistory::are_logs_merged() const {
  return std::ranges::all_of(areas_, [this](const auto& area) {
    const std::vector<const Cursor*> cursors = find_intact_cursors(area.first);
    return std::ranges::any_of(cursors, [&](const Cursor* cursor) {
      return cursor->is_confirmed_complete || (cursor->has_unconfirmed_flag && cursors.size() > 1);
    });
  });
}

std::vector<AreaId> MergedHistory::list_unreadable_areas() const {
  std::vector<AreaId> ids;
  for (const auto& [id, area] : areas_) {
    if (find_intact_cursors(id).empty()) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<std::string> MergedHistory::list_offline_logs() const {
  std::vector<std::string> names;
  for (const Cursor& cursor : cursors_) {
    if (cursor.is_offline) {
      names.push_back(cursor.reader->get_catalog().get_master().name);
    }
  }
  return names;
}

std::optional<Tick> MergedHistory::find_history_start(const Area& area) const {
  if (selects_orders_) {
    return area.coverage.find_start({kMasterServiceId});
  }
  load_coverage(area.catalog->get_area().id, {Tick{}, area.coverage.get_latest_start()});
  return area.coverage.find_start(
      list_zone_substations(area.catalogs.find_used_catalog({}).get_zones(), [](const ZoneConfig&) { return true; }));
}

TickInterval MergedHistory::find_range(const Area& area) const {
  const Tick start = has_fixed_start_ || query_.first >= area.coverage.get_latest_start()
                         ? query_.first
                         : std::min(find_history_start(area).value_or(Tick::max()), area.window_starts.from);
  const Tick end = std::max({area.coverage.find_end().value_or(Tick::min()), area.window_starts.until,
                             area.master_time ? *area.master_time - kMaxCoverageDelay : Tick::min()});
  const TickInterval range{std::max(start, query_.first),
                           has_fixed_end_ ? query_.last + 1ms : std::min(end, query_.last + 1ms)};
  return range.is_empty() ? TickInterval{} : range;
}

std::optional<TickInterval> MergedHistory::find_checked_range() const {
  TickInterval checked{query_.first, query_.last + 1ms};
  for (const auto& [id, area] : areas_) {
    const TickInterval range = find_range(area);
    if (range.is_empty()) {
      return std::nullopt;
    }
    checked = {std::max(checked.from, range.from), std::min(checked.until, range.until)};
  }
  return areas_.empty() ? std::nullopt : std::optional(checked);
}

std::vector<AreaGap> MergedHistory::list_gaps(Tick from) const {
  std::map<AreaId, const CatalogHistory*> catalogs;
  for (const auto& [id, area] : areas_) {
    catalogs[id] = &area.catalogs;
  }
  CatalogGapFinder finder(std::move(catalogs), is_zone_selected_, requires_zone_records_, !selects_orders_);
  std::vector<AreaGap> gaps;
  for (const auto& [id, area] : areas_) {
    TickInterval range = find_range(area);
    range.from = std::max(range.from, from);
    if (range.is_empty()) {
      continue;
    }
    for (const auto& [ticks, outline] : area.catalogs.list_periods(range)) {
      const auto nodes =
          selects_orders_ ? std::set{kMasterServiceId} : list_zone_substations(outline->get_zones(), is_zone_selected_);
      for (CoverageGap& gap : area.coverage.find_gaps(nodes, ticks)) {
        gap.substations.erase(kMasterServiceId);
        gaps.push_back({&outline->get_header(), std::move(gap)});
      }
    }
    if (!selects_orders_) {
      std::ranges::move(finder.find_gaps_before_changes(id, area.coverage, range), std::back_inserter(gaps));
    }
    std::ranges::move(finder.find_unrecorded_zones(id, range), std::back_inserter(gaps));
    if (!queried_zones_.empty()) {
      std::ranges::move(finder.find_departed_zones(id, range, queried_zones_, load_ownership(area)),
                        std::back_inserter(gaps));
    }
  }
  std::ranges::stable_sort(gaps, std::greater(), [](const AreaGap& item) { return item.gap.ticks.from; });
  return gaps;
}

Tick MergedHistory::find_loaded_start(std::size_t start_count) const {
  Tick loaded_start;
  for (const Cursor& cursor : cursors_) {
    const Area& area = areas_.at(cursor.get_area_id());
    const TickInterval range = find_range(area);
    const Tick start = std::max(cursor.coverage_loader.find_loaded_start(range.until),
                                area.catalogs.find_earlier_start(range.until, start_count));
    loaded_start = start > range.from && !range.is_empty() ? std::max(loaded_start, start) : loaded_start;
  }
  return loaded_start;
}

std::vector<AreaGap> MergedHistory::find_gaps(std::size_t limit) const {
  constexpr int kMaxDoublingCount = 32;
  for (int doubling_count = 0; limit != SIZE_MAX && doubling_count < kMaxDoublingCount; ++doubling_count) {
    const Tick from = find_loaded_start(kFirstStartCount << doubling_count);
    if (std::vector<AreaGap> gaps = list_gaps(from); from == Tick{} || has_latest_gaps(gaps, from, limit)) {
      return gaps;
    }
    for (const Cursor& cursor : cursors_) {
      const TickInterval range = find_range(areas_.at(cursor.get_area_id()));
      if (cursor.coverage_loader.find_loaded_start(range.until) >= from) {
        cursor.coverage_loader.load_ticks(range, std::size_t{1} << doubling_count);
      }
    }
  }
  for (const auto& [id, area] : areas_) {
    load_coverage(id, find_range(area));
  }
  return list_gaps(Tick{});
}

std::vector<HistorySource> MergedHistory::get_readable_sources() {
  std::vector<HistorySource> sources;
  for (Cursor& cursor : cursors_) {
    sources.push_back(cursor.reader->get_source());
    sources.back().read_page = std::bind_front(&LogReader::read_page, cursor.reader);
  }
  return sources;
}

std::optional<FaultHistory> MergedHistory::read_fault() {
  std::optional<FaultHistory> row;
  do {
    row = grouper_.read_row([this] { return read_filtered_window(); });
    if (!row) {
      return std::nullopt;
    }
  } while (!row->concerns_interval(row_starts_) || (resumed_after_ && !is_before(*resumed_after_, row->window)) ||
           (row_zones_ && !row->concerns_zone([this](ZoneId zone) { return row_zones_->contains(zone); })));
  FaultHistory fault = std::move(*row);
  // A saved mark is out of date if the peer has lost its disk since, so it counts only if that log is unreadable.
  const AreaId area = fault.catalog->get_area().id;
  const std::vector<const Cursor*> cursors = find_intact_cursors(area);
  if (cursors.size() > 1) {
    fault.is_saved = fault.decision_copy_count > 1;
  }
  fault.catalog_owner = get_catalogs(area).find_fault_catalog(fault.window, fault.entries);
  fault.catalog = fault.catalog_owner.get();
  fault.may_lack_decision = is_unconfirmed_refusal(fault, areas_.at(area)) || may_lack_owner(fault, areas_.at(area));
  return fault;
}

const ZoneOwnershipHistory& MergedHistory::load_ownership(const Area& area) const {
  if (!area.ownership) {
    const PageQuery query{.first = kReplayKey.tick, .last = kReplayKey.tick, .subset = PageSubset::ownership_orders};
    area.ownership.emplace();
    for (const Cursor* cursor : find_intact_cursors(area.catalog->get_area().id)) {
      area.ownership->add_orders(cursor->reader->read_page(query), cursor->get_area_id());
    }
  }
  return *area.ownership;
}

bool MergedHistory::may_lack_owner(const FaultHistory& fault, const Area& area) const {
  const AreaConfig& config = area.catalog->get_area();
  const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone);
  const auto is_late = [](const OutcomeEntry& entry) { return entry.outcome == Outcome::late; };
  const auto is_own = [&](const AreaCatalog* source) { return source->get_area().id == config.id; };
  // The owner's logs may have lost the executions that would correct a late row.
  const bool is_from_one_area = fault.decision_copy_count == 0
                                    ? areas_.size() == 1
                                    : std::ranges::all_of(fault.source_catalogs, is_own) &&
                                          std::ranges::any_of(fault.get_entries<OutcomeEntry>(), is_late);
  if (zone == nullptr || !is_from_one_area) {
    return false;
  }
  // A log without a summary gives all its orders, so they are read only if the zone can have moved.
  const ZoneConfig* present_zone = area.catalog->find_zone(zone->id);
  if (!zone->ownership_id && present_zone != nullptr && !present_zone->ownership_id && area.master_time &&
      !area.has_released_zone) {
    return false;
  }
  const Tick close_tick = to_tick(get_window_close_time(fault.window, zone->settings, config.timing));
  return !load_ownership(area).is_owned(*zone, {fault.window.start, close_tick});
}

bool MergedHistory::is_unconfirmed_refusal(const FaultHistory& fault, const Area& area) const {
  const AreaConfig& config = area.catalog->get_area();
  std::set<NodeId> unread_masters(config.masters.begin(), config.masters.end());
  std::set<NodeId> stopped_masters;
  for (const Cursor* cursor : find_intact_cursors(config.id)) {
    unread_masters.erase(cursor->reader->get_catalog().get_master().id);
    if (cursor->is_offline) {
      stopped_masters.insert(cursor->reader->get_catalog().get_master().id);
    }
  }
  return may_lack_decision(fault, area.coverage, unread_masters) ||
         (area.master_time && may_yet_be_superseded(fault, area.coverage, *area.master_time, stopped_masters));
}

bool MergedHistory::is_before(const Window& first, const Window& second) const {
  return query_.order == SortOrder::ascending ? get_sort_key(first) < get_sort_key(second)
                                              : get_sort_key(second) < get_sort_key(first);
}

void MergedHistory::load_page(Cursor& cursor, const LogPage& page) {
  const auto compare_windows = [this](const Window& first, const Window& second) { return is_before(first, second); };
  std::map<Window, FaultHistory, decltype(compare_windows)> faults(compare_windows);
  LogEntry entry;
  for (const PageEntry& page_entry : page.entries) {
    if (!decode_entry(page_entry.bytes, entry)) {
      throw StoreError("the log has an entry format that this version cannot read");
    }
    const AreaConfig& area = cursor.reader->get_catalog().get_area();
    if (const auto* refusal = std::get_if<RefusalEntry>(&entry); refusal != nullptr) {
      areas_.at(area.id).coverage.add_outage(*refusal, area.timing);
    }
    if (const auto* epoch = std::get_if<EpochEntry>(&entry); epoch != nullptr && is_master(area, epoch->node)) {
      areas_.at(area.id).coverage.add_term_start(epoch->node, to_tick(epoch->time));
    } else if (const Window* window = get_window(entry)) {
      FaultHistory& fault =
          faults.try_emplace(*window, FaultHistory{&cursor.reader->get_catalog(), *window}).first->second;
      fault.entries.insert(page_entry.bytes);
      fault.source_catalogs.insert(&cursor.reader->get_catalog());
      if (get_decision(entry) != nullptr) {
        fault.decision_copy_count = 1;
        fault.is_saved |= page_entry.is_saved;
      }
    }
  }
  for (auto& [window, fault] : faults) {
    cursor.windows.push_back(std::move(fault));
  }
  cursor.next_tick = page.next_tick;
}

std::optional<FaultHistory> MergedHistory::merge_next_window() {
  const FaultHistory* next = nullptr;
  for (Cursor& cursor : cursors_) {
    while (cursor.windows.empty() && cursor.next_tick) {
      PageQuery query = context_query_;
      query.zones = cursor.zones;
      (query.order == SortOrder::ascending ? query.first : query.last) = *cursor.next_tick;
      load_page(cursor, cursor.reader->read_page(query));
    }
    if (!cursor.windows.empty() && (next == nullptr || is_before(cursor.windows.front().window, next->window))) {
      next = &cursor.windows.front();
    }
  }
  if (next == nullptr) {
    return std::nullopt;
  }
  const Window window = next->window;
  std::map<AreaId, FaultHistory> area_windows;
  for (Cursor& cursor : cursors_) {
    if (!cursor.windows.empty() && cursor.windows.front().window == window) {
      const AreaCatalog* catalog = &cursor.reader->get_catalog();
      FaultHistory& merged =
          area_windows.try_emplace(catalog->get_area().id, FaultHistory{catalog, window}).first->second;
      // One master of an area may have newer files than the other.
      if (merged.catalog->find_zone(window.zone) == nullptr) {
        merged.catalog = catalog;
      }
      merged.add_entries(cursor.windows.front());
      cursor.windows.pop_front();
    }
  }
  return merge_area_windows(std::move(area_windows));
}

std::optional<FaultHistory> MergedHistory::read_next_window() {
  while (std::optional<FaultHistory> window = merge_next_window()) {
    if (std::ranges::any_of(window->entries,
                            [](const ByteVector& bytes) { return bytes.front() == RefusalEntry::kTypeCode; })) {
      load_coverage(window->catalog->get_area().id, get_coverage_context(window->window.start, window->window.start));
    }
    if (window->window != requested_window_) {
      erase_superseded_refusals(*window, areas_.at(window->catalog->get_area().id).coverage);
    }
    if (!window->entries.empty()) {
      return window;
    }
  }
  return std::nullopt;
}

std::optional<FaultHistory> MergedHistory::read_filtered_window() {
  const auto is_observed = [this](const FaultHistory& window, const RefusalEntry& entry) {
    const AreaConfig& area = window.catalog->get_area();
    // A log that has failed may have given its coverage without the reports.
    const auto has_failed = [&](const Cursor& cursor) {
      return cursor.reader->has_failed() && cursor.get_area_id() == area.id;
    };
    return window.window != requested_window_ &&
           is_observed_by_peer(entry, area, areas_.at(area.id).coverage, get_catalogs(area.id)) &&
           std::ranges::none_of(cursors_, has_failed);
  };
  return peer_filter_.read_window([this] { return read_next_window(); }, is_observed);
}

std::optional<FaultHistory> find_fault(MergedHistory& history, const Window& window) {
  LogEntry entry;
  const auto is_match = [&](const ByteVector& bytes) {
    return decode_entry(bytes, entry) && *get_window(entry) == window;
  };
  while (std::optional<FaultHistory> fault = history.read_fault()) {
    if (std::any_of(fault->entries.begin(), fault->entries.end(), is_match)) {
      return fault;
    }
  }
  return std::nullopt;
}

FaultSearch search_fault(const HistorySourceProvider& get_sources, const Window& window) {
  const auto search_sources = [&](const std::vector<HistorySource>& sources) {
    FaultSearch search{MergedHistory(sources, window)};
    search.fault = find_fault(search.history, window);
    return search;
  };
  // No other area's entries can change a decision that every target has executed.
  if (FaultSearch search = search_sources(get_sources(window.zone));
      search.fault && summarize_fault(*search.fault)["outcome"] == get_name(Outcome::on_time)) {
    return search;
  }
  std::vector<HistorySource> sources = get_sources(std::nullopt);
  FaultSearch grid_search = search_sources(sources);
  const auto is_unrelated = [&](const HistorySource& source) {
    const auto is_same_area = [&](const AreaCatalog* other) {
      return other->get_area().id == source.catalog->get_area().id;
    };
    return source.catalog->find_zone(window.zone) == nullptr &&
           std::ranges::none_of(grid_search.fault->source_catalogs, is_same_area);
  };
  // The gaps and errors of unrelated areas do not concern the fault.
  if (!grid_search.fault || std::erase_if(sources, is_unrelated) == 0) {
    return grid_search;
  }
  return {search_sources(sources).history, std::move(grid_search.fault)};
}

std::string describe_missing_fault(const MergedHistory& history, const Window& window) {
  return fmt::format("no decision or refusal has the id {}{}", format_decision_id(window),
                     history.is_complete() ? "" : ", but the history is incomplete at that time");
}

}  // namespace wabp
