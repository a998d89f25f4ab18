#include "operations/history/fault_grouper.hpp"

#include <algorithm>
#include <map>

namespace wabp {
namespace {

/// A series of refusals that has lasted through one such interval starts a new row with the next. That bounds how far
/// back a query must read.
using GroupingInterval = std::chrono::seconds;

/// A tripped fault stays in the phasors for at least this long after its trip delay.
constexpr Duration kMinTripClearingTime = 50ms;

using WindowList = std::vector<const FaultHistory*>;
/// The windows of each row, by the window that gives the row its id.
using RowMembers = std::map<const FaultHistory*, WindowList>;

Tick get_interval_start(Tick tick) { return std::chrono::floor<GroupingInterval>(tick); }

Duration get_start_distance(const FaultHistory& first, const FaultHistory& second) {
  return std::chrono::abs(first.window.start - second.window.start);
}

bool are_overlapping(const FaultHistory& first, const FaultHistory& second) {
  return get_start_distance(first, second) <= first.catalog->get_area().timing.window_length;
}

/// True if `refused` has sufficient evidence of a fault that began after `decided` was commanded, as after a reclose.
bool is_subsequent_fault(const FaultHistory& refused, const FaultHistory& decided) {
  return refused.window.start > decided.window.start + decided.catalog->get_area().timing.command_deadline &&
         std::ranges::any_of(refused.get_entries<RefusalEntry>(), [](const RefusalEntry& entry) {
           return entry.refusal.reason == RefusalReason::window_closed;
         });
}

/// True if `refused` has an unexplained differential that a master still measured after the start of `decided`.
bool is_continued_by(const FaultHistory& refused, const FaultHistory& decided) {
  return decided.decision_copy_count > 0 && decided.window.start > refused.window.start &&
         get_start_distance(refused, decided) <= kMaxContinuationTime &&
         std::ranges::any_of(refused.get_entries<RefusalEntry>(), [&](const RefusalEntry& entry) {
           return !can_become_final(entry.refusal.reason) && entry.time >= decided.window.start;
         });
}

/// True if `refused` begins in the part of the window of `decided` that the trip delay adds. Only a double busbar can
/// have a second fault by then.
bool is_within_delayed_window(const FaultHistory& refused, const FaultHistory& decided) {
  const ZoneConfig* zone = decided.catalog->find_zone(decided.window.zone);
  return decided.decision_copy_count > 0 && decided.window.stage == 1 && zone != nullptr && !zone->busbar_breakers &&
         refused.window.start > decided.window.start &&
         refused.window.start <= decided.window.start + zone->settings.trip_delay + kMinTripClearingTime;
}

/// True if `earlier` reports the end of a fault, and the same master has decided or refused another in `later`. A
/// master reports each episode of a zone with a trip delay once.
bool is_separate_episode(const FaultHistory& earlier, const FaultHistory& later) {
  const ZoneConfig* zone = earlier.catalog->find_zone(earlier.window.zone);
  const bool is_double_busbar = zone != nullptr && zone->busbar_breakers && zone->settings.trip_delay > 0ms;
  const auto is_followed = [&](const RefusalEntry& entry) {
    const bool has_decision =
        std::ranges::count(later.get_entries<DecisionEntry>(), entry.reporter, &DecisionEntry::master) > 0;
    if (entry.refusal.reason != RefusalReason::cleared_by_main) {
      return is_double_busbar && has_decision && entry.refusal.reason == RefusalReason::contradictory_evidence;
    }
    return has_decision ||
           std::ranges::count(later.get_entries<RefusalEntry>(), entry.reporter, &RefusalEntry::reporter) > 0 ||
           (later.decision_copy_count > 0 && get_start_distance(earlier, later) > kCheckpointInterval);
  };
  return earlier.window.start < later.window.start &&
         std::ranges::any_of(earlier.get_entries<RefusalEntry>(), is_followed);
}

/// Returns the nearest decision of the fault that `refused` reports, or nullptr. A refusal has only a candidate start.
const FaultHistory* find_overriding_decision(const FaultHistory& refused, const WindowList& zone_windows) {
  const FaultHistory* nearest = nullptr;
  for (const FaultHistory* other : zone_windows) {
    if ((!are_overlapping(refused, *other) && !is_continued_by(refused, *other) &&
         !is_within_delayed_window(refused, *other)) ||
        (other->decision_copy_count > 0 && is_separate_episode(refused, *other))) {
      continue;
    }
    if (other->decision_copy_count > 0) {
      if (nearest == nullptr || get_start_distance(refused, *other) < get_start_distance(refused, *nearest)) {
        nearest = other;
      }
    } else if (nearest != nullptr && other->window.start <= refused.window.start &&
               is_subsequent_fault(*other, *nearest)) {
      nearest = nullptr;
    }
  }
  return nearest;
}

/// `zone_windows` is in ascending order.
void group_zone_windows(const WindowList& zone_windows, RowMembers& rows) {
  const FaultHistory* row = nullptr;
  const FaultHistory* previous_refusal = nullptr;
  Tick series_start;
  for (const FaultHistory* current : zone_windows) {
    if (current->decision_copy_count > 0 || current->has_only_traces()) {
      rows[current].push_back(current);
    } else if (const FaultHistory* decision = find_overriding_decision(*current, zone_windows)) {
      rows[decision].push_back(current);
    } else {
      const Tick interval_start = get_interval_start(current->window.start);
      if (previous_refusal == nullptr || !are_overlapping(*previous_refusal, *current)) {
        series_start = current->window.start;
        row = current;
      } else if (!are_overlapping(*row, *current) ||
                 std::ranges::any_of(
                     rows[row], [&](const FaultHistory* member) { return is_separate_episode(*member, *current); }) ||
                 (row->window.start < interval_start && series_start < interval_start - GroupingInterval{1})) {
        row = current;
      }
      rows[row].push_back(current);
      previous_refusal = current;
    }
  }
}

/// Returns whether `row` has only refusals, of which one names `substation` as missing.
bool is_refused_without(const WindowList& row, NodeId substation) {
  const auto names_substation = [&](const FaultHistory* window) {
    return std::ranges::any_of(window->get_entries<RefusalEntry>(), [&](const RefusalEntry& entry) {
      return std::ranges::count(entry.refusal.substations, substation) > 0;
    });
  };
  return std::ranges::all_of(row, [](const FaultHistory* window) { return window->decision_copy_count == 0; }) &&
         std::ranges::any_of(row, names_substation);
}

/// A fault at a silent station refuses each of its zones again and again. Moves those rows into that of the latest
/// decided dead-station stage whose onset they follow. A refused stage does not prove that they have one cause.
void join_dead_station_rows(RowMembers& rows) {
  std::vector<std::pair<const FaultHistory*, const DeadStationConfig*>> stages;
  for (const auto& [row, members] : rows) {
    const ZoneConfig* zone = row->window.stage == kDeadStationStage && row->decision_copy_count > 0
                                 ? row->catalog->find_zone(row->window.zone)
                                 : nullptr;
    if (zone != nullptr && zone->dead_station) {
      stages.emplace_back(row, &*zone->dead_station);
    }
  }
  std::ranges::sort(stages, std::greater(), [](const auto& stage) { return get_sort_key(stage.first->window); });
  for (const auto& [stage, station] : stages) {
    // What precedes a restart of the delay may be another fault. get_context_range() limits the distance.
    const Timestamp earliest_start = stage->window.start - std::min<Duration>(station->delay, kMaxContinuationTime) -
                                     stage->catalog->get_area().timing.window_length;
    for (auto row = rows.begin(); row != rows.end();) {
      const Window& window = row->first->window;
      if (window.stage == 1 && window.start >= earliest_start &&
          window.start <= stage->window.start + kMaxContinuationTime &&
          is_refused_without(row->second, station->substation)) {
        std::ranges::copy(row->second, std::back_inserter(rows.at(stage)));
        row = rows.erase(row);
      } else {
        ++row;
      }
    }
  }
}

RowMembers group_windows(const std::deque<FaultHistory>& windows) {
  std::map<ZoneId, WindowList> windows_by_zone;
  for (const FaultHistory& current : windows) {
    windows_by_zone[current.window.zone].push_back(&current);
  }
  RowMembers rows;
  for (auto& [zone, zone_windows] : windows_by_zone) {
    std::ranges::sort(zone_windows, {}, [](const FaultHistory* item) { return get_sort_key(item->window); });
    group_zone_windows(zone_windows, rows);
  }
  join_dead_station_rows(rows);
  return rows;
}

}  // namespace

FaultGrouper::FaultGrouper(Duration max_window_length)
    : max_window_length_(std::chrono::ceil<std::chrono::milliseconds>(max_window_length)) {}

TickInterval FaultGrouper::get_context_range(Tick first, Tick last) const {
  // One window length each: to the row's own window, to a refusal beside it, and to a decision that overrides that.
  // The last step can be kMaxContinuationTime instead, which the interval before `first` covers.
  return {get_interval_start(first - max_window_length_) - GroupingInterval{1} - 2 * max_window_length_,
          last + 3 * max_window_length_ + kMaxContinuationTime + 1ms};
}

std::optional<FaultHistory> FaultGrouper::read_row(const WindowReader& read_window) {
  while (rows_.empty()) {
    if (next_index_ == windows_.size() && !append_window(read_window)) {
      return std::nullopt;
    }
    group_next_interval(read_window);
  }
  FaultHistory row = std::move(rows_.front());
  rows_.pop_front();
  return row;
}

bool FaultGrouper::append_window(const WindowReader& read_window) {
  std::optional<FaultHistory> window = read_window();
  if (window) {
    windows_.push_back(std::move(*window));
  }
  return window.has_value();
}

void FaultGrouper::group_next_interval(const WindowReader& read_window) {
  const Tick interval_start = get_interval_start(windows_[next_index_].window.start);
  const TickInterval context = get_context_range(interval_start, interval_start + GroupingInterval{1});
  const auto is_in_context = [&](const FaultHistory& item) {
    return context.from <= item.window.start && item.window.start < context.until;
  };
  for (; !is_in_context(windows_.front()); --next_index_) {
    windows_.pop_front();
  }
  while (is_in_context(windows_.back()) && append_window(read_window)) {
  }
  const RowMembers members_by_row = group_windows(windows_);
  for (; next_index_ < windows_.size() && get_interval_start(windows_[next_index_].window.start) == interval_start;
       ++next_index_) {
    if (const auto members = members_by_row.find(&windows_[next_index_]); members != members_by_row.end()) {
      FaultHistory& row = rows_.emplace_back(FaultHistory{members->first->catalog, members->first->window});
      for (const FaultHistory* member : members->second) {
        row.add_entries(*member);
      }
    }
  }
}

}  // namespace wabp
