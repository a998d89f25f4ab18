#include "operations/history/merged_history.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <unordered_map>

#include "operations/history/decision_record.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/history/unconfirmed_refusals.hpp"
#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

/// The gaps in this time before and after a window's start concern its fault.
constexpr auto kFaultLeadTime = 500ms;
constexpr auto kFaultLagTime = 1500ms;
/// A running master has logged its coverage of any earlier time.
constexpr auto kMaxCoverageDelay = 3s;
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

/// Returns the time that `entry`, an outage refusal, covers.
TickInterval get_outage_ticks(const RefusalEntry& entry, const TimingSettings& timing) {
  const Tick start = entry.refusal.window.start;
  return {start,
          to_tick((entry.is_interval() ? entry.time - get_deferral_time(timing) : start) + timing.window_length)};
}

std::set<NodeId> list_zone_substations(const AreaCatalog& catalog,
                                       const std::function<bool(const ZoneConfig&)>& is_selected) {
  std::set<NodeId> substations;
  for (const ZoneConfig& zone : catalog.get_master().zones) {
    if (is_selected(zone)) {
      std::ranges::transform(zone.terminals, std::inserter(substations, substations.end()), &ZoneTerminal::substation);
      if (zone.dead_station) {
        std::ranges::transform(zone.breakers, std::inserter(substations, substations.end()), &ZoneTerminal::substation);
      }
    }
  }
  return substations;
}

void include_tick(TickInterval& interval, Tick tick) {
  interval = {std::min(interval.from, tick), std::max(interval.until, tick + 1ms)};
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
    try {
      open_source(source);
    } catch (const std::runtime_error& error) {
      add_error(source, error.what());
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

void MergedHistory::open_source(const HistorySource& source) {
  requires_zone_records_ |= source.has_retired_area;
  Area& area = areas_.try_emplace(source.catalog->get_area().id, Area{source.catalog}).first->second;
  // Asked first, because a merge that ends after the page is read says nothing about the page.
  const std::optional<MasterProgress> progress = source.query_progress();
  PageQuery query = context_query_;
  query.includes_coverage = true;
  const LogPage page = source.read_page(query);
  catalogs_.try_emplace(source.catalog->get_area().id, *source.catalog).first->second.read_catalogs(source.read_page);
  Cursor cursor{.source = source,
                .entry_count = page.state.end.entry_count,
                .is_confirmed_complete = page.state.is_history_complete && progress && progress->is_log_complete,
                .has_unconfirmed_flag = page.state.is_history_complete && !progress,
                .is_offline = !progress};
  load_page(cursor, page);
  cursors_.push_back(std::move(cursor));
  FaultHistory coverage;
  for (const PageEntry& entry : page.entries) {
    if (entry.bytes.front() == CoverageEntry::kTypeCode) {
      coverage.entries.insert(entry.bytes);
    }
  }
  std::vector<CoverageEntry> entries = coverage.get_entries<CoverageEntry>();
  std::erase_if(entries, [&](const CoverageEntry& entry) {
    return entry.area != source.catalog->get_area().id && entry.reporter != kLegacyPeriodId;
  });
  // A working master without a catalog is of release 0.4.0 or earlier, so its period continues.
  if (cursors_.back().is_confirmed_complete && entries.size() == 1 && entries[0].reporter == kLegacyPeriodId &&
      get_catalogs(source.catalog->get_area().id).list_catalogs().size() == 1) {
    entries[0].until = std::max(entries[0].until, progress->time);
  }
  area.coverage.add_entries(entries, source.catalog->get_master().id, progress ? progress->covered_until : Tick{},
                            progress ? progress->extended_entry_end : Tick{});
  if (progress) {
    area.master_time = std::min(area.master_time.value_or(progress->time), progress->time);
    area.has_released_zone |= progress->has_released_zone;
  }
}

void MergedHistory::read_uncovered_entries(Cursor& cursor) {
  Area& area = areas_.at(cursor.source.catalog->get_area().id);
  const auto read_outermost_page = [&](const PageQuery& query) {
    LogEntry entry;
    for (const PageEntry& page_entry : read_next_page(cursor, query).entries) {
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
  for (Cursor& cursor : cursors_) {
    cursor.zones = zones;
    // The row of a dead-station stage includes refusals of other zones.
    for (const AreaCatalog* catalog : get_catalogs(cursor.source.catalog->get_area().id).list_catalogs()) {
      for (const ZoneConfig& zone : catalog->get_master().zones) {
        if (zone.dead_station) {
          cursor.zones->insert(zone.id);
        }
      }
    }
  }
}

void MergedHistory::select_orders() {
  selects_orders_ = true;
  LogEntry entry;
  for (Cursor& cursor : cursors_) {
    AreaCoverage& coverage = areas_.at(cursor.source.catalog->get_area().id).coverage;
    for (const PageEntry& page_entry : read_next_page(cursor, {kReplayKey.tick, kReplayKey.tick}).entries) {
      if (decode_entry(page_entry.bytes, entry) && std::holds_alternative<OrderEntry>(entry)) {
        coverage.add_activity(to_tick(std::get<OrderEntry>(entry).signed_order.order.issued_at) + kOrderTimeTolerance);
      }
    }
  }
}

LogPage MergedHistory::read_next_page(Cursor& cursor, const PageQuery& query) {
  try {
    if (!cursor.has_failed) {
      LogPage page = cursor.source.read_page(query);
      if (page.state.end.entry_count < std::exchange(cursor.entry_count, page.state.end.entry_count)) {
        throw StoreError("the log was replaced during the query");
      }
      return page;
    }
  } catch (const std::runtime_error& error) {
    cursor.has_failed = true;
    add_error(cursor.source, error.what());
  }
  return {};
}

void MergedHistory::add_error(const HistorySource& source, std::string_view message) {
  errors_.push_back(fmt::format("cannot read the log of {}: {}", source.catalog->get_master().name, message));
}

std::vector<const MergedHistory::Cursor*> MergedHistory::find_intact_cursors(AreaId area) const {
  std::vector<const Cursor*> cursors;
  for (const Cursor& cursor : cursors_) {
    if (!cursor.has_failed && cursor.source.catalog->get_area().id == area) {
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
      names.push_back(cursor.source.catalog->get_master().name);
    }
  }
  return names;
}

std::vector<std::pair<TickInterval, const AreaCatalog*>> MergedHistory::list_periods(const Area& area,
                                                                                     TickInterval range) const {
  const auto catalogs = catalogs_.find(area.catalog->get_area().id);
  return catalogs != catalogs_.end() ? catalogs->second.list_periods(range)
                                     : CatalogHistory(*area.catalog).list_periods(range);
}

std::optional<Tick> MergedHistory::find_history_start(const Area& area) const {
  const AreaCatalog& first_catalog = *list_periods(area, {}).front().second;
  return area.coverage.find_start(selects_orders_
                                      ? std::set{kMasterServiceId}
                                      : list_zone_substations(first_catalog, [](const ZoneConfig&) { return true; }));
}

TickInterval MergedHistory::find_range(const Area& area) const {
  const Tick start = std::min(find_history_start(area).value_or(Tick::max()), area.window_starts.from);
  const Tick end = std::max({area.coverage.find_end().value_or(Tick::min()), area.window_starts.until,
                             area.master_time ? *area.master_time - kMaxCoverageDelay : Tick::min()});
  const TickInterval range{has_fixed_start_ ? query_.first : std::max(start, query_.first),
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

std::map<ZoneId, Tick> MergedHistory::find_moved_zones() const {
  std::map<ZoneId, Tick> moved_zones;
  if (areas_.size() < 2 || selects_orders_) {
    return moved_zones;
  }
  std::unordered_map<ZoneId, std::pair<AreaId, Tick>> first_records;
  for (const auto& [id, area] : areas_) {
    auto periods = list_periods(area, {PageQuery{}.first, PageQuery{}.last});
    periods.push_back({{Tick::max(), Tick::max()}, area.catalog});
    for (const auto& [ticks, catalog] : periods) {
      for (const ZoneConfig& zone : catalog->get_master().zones) {
        auto& [first_area, first_tick] = first_records.try_emplace(zone.id, id, ticks.from).first->second;
        first_tick = std::min(first_tick, ticks.from);
        if (first_area != id) {
          moved_zones[zone.id] = first_tick;
        }
      }
    }
  }
  return moved_zones;
}

bool MergedHistory::has_unread_former_area(const ZoneConfig& zone) const {
  const auto is_read = [this](const FormerArea& former) { return areas_.contains(former.area); };
  // A zone that got a new id with its move names only its own area.
  const auto is_cataloged = [this](const ZonePredecessor& predecessor) {
    return std::ranges::any_of(catalogs_, [&](const auto& area) {
      return std::ranges::any_of(area.second.list_catalogs(), [&](const AreaCatalog* catalog) {
        return catalog->find_zone(predecessor.zone) != nullptr;
      });
    });
  };
  return zone.former_areas && !(std::ranges::all_of(*zone.former_areas, is_read) &&
                                std::ranges::all_of(zone.get_predecessors(), is_cataloged));
}

std::vector<const AreaCatalog*> MergedHistory::list_later_catalogs(const Area& area, Tick tick) const {
  std::vector<const AreaCatalog*> catalogs{area.catalog};
  for (const auto& [ticks, catalog] : list_periods(area, {tick, PageQuery{}.last})) {
    catalogs.push_back(catalog);
  }
  return catalogs;
}

std::vector<AreaGap> MergedHistory::find_unrecorded_zones(const Area& area,
                                                          const std::map<ZoneId, Tick>& moved_zones) const {
  const TickInterval range = find_range(area);
  std::set<Tick> ends;
  for (const auto& [id, other_area] : areas_) {
    for (const auto& [ticks, catalog] : list_periods(other_area, range)) {
      ends.insert(ticks.until);
    }
  }
  std::vector<AreaGap> gaps;
  Tick start = range.from;
  for (const Tick end : ends) {
    const TickInterval period{std::exchange(start, end), end};
    std::vector<const AreaCatalog*> used_catalogs;
    for (const auto& [id, other_area] : areas_) {
      used_catalogs.push_back(list_periods(other_area, period).back().second);
    }
    std::set<ZoneId> listed_zones;
    for (const AreaCatalog* catalog : list_later_catalogs(area, period.until)) {
      std::set<NodeId> substations = list_zone_substations(*catalog, [&](const ZoneConfig& zone) {
        const auto moved = moved_zones.find(zone.id);
        const bool has_moved = moved != moved_zones.end() && moved->second <= period.from;
        const auto has_zone = [&](const AreaCatalog* used) { return used->find_zone(zone.id) != nullptr; };
        return ((catalog == area.catalog && (requires_zone_records_ || has_moved)) || has_unread_former_area(zone)) &&
               is_zone_selected_(zone) && std::ranges::none_of(used_catalogs, has_zone) &&
               listed_zones.insert(zone.id).second;
      });
      if (!period.is_empty() && !substations.empty()) {
        gaps.push_back({catalog, {period, std::move(substations)}});
      }
    }
  }
  return gaps;
}

std::vector<AreaGap> MergedHistory::find_gaps_before_catalog_changes(const Area& area) const {
  const TickInterval range = find_range(area);
  const auto periods = list_periods(area, {range.from, PageQuery{}.last});
  std::vector<AreaGap> gaps;
  for (std::size_t index = 1; index < periods.size() && periods[index - 1].first.from < range.until; ++index) {
    const auto& [ticks, catalog] = periods[index - 1];
    const std::vector<CoverageGap> outages = area.coverage.find_master_outages(ticks);
    // A master logs its catalog's use a moment after its service begins.
    if (outages.empty() || outages.front().ticks.until + kMaxCoverageDelay < ticks.until ||
        outages.front().ticks.from >= range.until) {
      continue;
    }
    std::set<NodeId> added_substations = list_zone_substations(*periods[index].second, is_zone_selected_);
    for (const NodeId substation : list_zone_substations(*catalog, is_zone_selected_)) {
      added_substations.erase(substation);
    }
    const TickInterval outage{outages.front().ticks.from, std::min(ticks.until, range.until)};
    for (CoverageGap& gap : area.coverage.find_gaps(added_substations, outage)) {
      gaps.push_back({periods[index].second, std::move(gap)});
    }
  }
  return gaps;
}

std::vector<AreaGap> MergedHistory::find_gaps() const {
  const std::map<ZoneId, Tick> moved_zones = find_moved_zones();
  std::vector<AreaGap> gaps;
  for (const auto& [id, area] : areas_) {
    for (const auto& [ticks, catalog] : list_periods(area, find_range(area))) {
      const auto nodes =
          selects_orders_ ? std::set{kMasterServiceId} : list_zone_substations(*catalog, is_zone_selected_);
      for (CoverageGap& gap : area.coverage.find_gaps(nodes, ticks)) {
        gap.substations.erase(kMasterServiceId);
        gaps.push_back({catalog, std::move(gap)});
      }
    }
    if (!selects_orders_) {
      std::ranges::move(find_gaps_before_catalog_changes(area), std::back_inserter(gaps));
    }
    std::ranges::move(find_unrecorded_zones(area, moved_zones), std::back_inserter(gaps));
  }
  std::ranges::stable_sort(gaps, std::greater(), [](const AreaGap& item) { return item.gap.ticks.from; });
  return gaps;
}

std::vector<HistorySource> MergedHistory::get_readable_sources() {
  std::vector<HistorySource> sources;
  for (Cursor& cursor : cursors_) {
    sources.push_back(cursor.source);
    sources.back().read_page = [this, &cursor](const PageQuery& query) { return read_next_page(cursor, query); };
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
  fault.catalog = &get_catalogs(area).find_fault_catalog(fault.window, fault.entries);
  fault.may_lack_decision = is_unconfirmed_refusal(fault, areas_.at(area)) || may_lack_owner(fault, areas_.at(area));
  return fault;
}

bool MergedHistory::may_lack_owner(const FaultHistory& fault, Area& area) {
  const AreaConfig& config = area.catalog->get_area();
  const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone);
  if (fault.decision_copy_count > 0 || zone == nullptr || areas_.size() > 1) {
    return false;
  }
  // A log may have very many orders, so they are read only if the zone can have moved.
  const ZoneConfig* present_zone = area.catalog->find_zone(zone->id);
  if (!zone->ownership_id && present_zone != nullptr && !present_zone->ownership_id && area.master_time &&
      !area.has_released_zone) {
    return false;
  }
  if (!area.ownership) {
    area.ownership.emplace();
    for (Cursor& cursor : cursors_) {
      area.ownership->add_orders(read_next_page(cursor, {kReplayKey.tick, kReplayKey.tick}), config.id);
    }
  }
  const Tick close_tick = to_tick(get_window_close_time(fault.window, zone->settings, config.timing));
  return !area.ownership->is_owned(*zone, {fault.window.start, close_tick});
}

bool MergedHistory::is_unconfirmed_refusal(const FaultHistory& fault, const Area& area) const {
  const AreaConfig& config = area.catalog->get_area();
  std::set<NodeId> unread_masters(config.masters.begin(), config.masters.end());
  std::set<NodeId> stopped_masters;
  for (const Cursor* cursor : find_intact_cursors(config.id)) {
    unread_masters.erase(cursor->source.catalog->get_master().id);
    if (cursor->is_offline) {
      stopped_masters.insert(cursor->source.catalog->get_master().id);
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
    const AreaConfig& area = cursor.source.catalog->get_area();
    if (const auto* refusal = std::get_if<RefusalEntry>(&entry); refusal != nullptr && refusal->is_outage()) {
      areas_.at(area.id).coverage.add_outage(refusal->reporter, get_outage_ticks(*refusal, area.timing));
    }
    if (const auto* epoch = std::get_if<EpochEntry>(&entry); epoch != nullptr && is_master(area, epoch->node)) {
      areas_.at(area.id).coverage.add_term_start(epoch->node, to_tick(epoch->time));
    } else if (const Window* window = get_window(entry)) {
      FaultHistory& fault = faults.try_emplace(*window, FaultHistory{cursor.source.catalog, *window}).first->second;
      fault.entries.insert(page_entry.bytes);
      fault.source_catalogs.insert(cursor.source.catalog);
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
      load_page(cursor, read_next_page(cursor, query));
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
      const AreaCatalog* catalog = cursor.source.catalog;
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
      return cursor.has_failed && cursor.source.catalog->get_area().id == area.id;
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
