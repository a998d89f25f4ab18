#include "history/merged_history.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "history/text_formats.hpp"

namespace wabp {
namespace {

/// Refusals are not joined across a multiple of this interval, so that the rows of a long series of refusals do not
/// depend on where a query starts.
constexpr auto kGroupingInterval = 1s;
constexpr auto kFaultSearchRadius = 500ms;

void merge_history(FaultHistory& target, FaultHistory& source) {
  if (target.decision_copy_count == 0 && (source.decision_copy_count > 0 || source.window < target.window)) {
    target.window = source.window;
  }
  target.entries.merge(source.entries);
  target.decision_copy_count += source.decision_copy_count;
  target.is_saved |= source.is_saved;
}

/// True if `refused` has sufficient evidence of a fault that began after `decided` was commanded, as after a reclose.
bool is_subsequent_fault(const FaultHistory& refused, const FaultHistory& decided) {
  const Timestamp commanded_until = decided.window.start + decided.catalog->get_area().timing.command_deadline;
  return decided.decision_copy_count > 0 && decided.window.zone == refused.window.zone &&
         std::ranges::any_of(refused.get_entries<RefusalEntry>(), [&](const RefusalEntry& entry) {
           return entry.refusal.reason == RefusalReason::window_closed && entry.refusal.window.start > commanded_until;
         });
}

bool has_interval_refusal(const FaultHistory& fault) {
  return std::ranges::any_of(fault.get_entries<RefusalEntry>(), &RefusalEntry::is_interval);
}

/// Returns whether `other`, whose window overlaps that of `fault`, belongs in the same row.
bool is_same_fault(const FaultHistory& fault, const FaultHistory& other) {
  if (other.window.zone != fault.window.zone || has_interval_refusal(fault) || has_interval_refusal(other)) {
    return false;
  }
  if (fault.decision_copy_count + other.decision_copy_count > 0) {
    return std::min(fault.decision_copy_count, other.decision_copy_count) == 0;
  }
  return fault.window.start.time_since_epoch() / kGroupingInterval ==
         other.window.start.time_since_epoch() / kGroupingInterval;
}

}  // namespace

MergedHistory::MergedHistory(const std::vector<HistorySource>& sources, const PageQuery& query) : query_(query) {
  for (const HistorySource& source : sources) {
    AreaCoverage& coverage = areas_[source.catalog->get_area().id];
    try {
      // Asked first, because a merge that ends after the page is read says nothing about the page.
      const std::optional<bool> is_complete = source.query_completeness();
      const LogPage page = source.read_page(query);
      catalogs_.try_emplace(source.catalog->get_area().id, *source.catalog)
          .first->second.read_catalogs(source.read_page);
      Cursor cursor{source};
      load_page(cursor, page);
      cursors_.push_back(std::move(cursor));
      ++coverage.log_count;
      coverage.is_confirmed_complete |= page.state.is_history_complete && is_complete.value_or(false);
      coverage.has_unconfirmed_flag |= page.state.is_history_complete && !is_complete.has_value();
    } catch (const std::runtime_error& error) {
      errors_.push_back(fmt::format("cannot read the log of {}: {}", source.catalog->get_master().name, error.what()));
    }
  }
}

bool MergedHistory::is_complete() const {
  return std::all_of(areas_.begin(), areas_.end(), [](const auto& area) {
    const AreaCoverage& coverage = area.second;
    return coverage.is_confirmed_complete || (coverage.has_unconfirmed_flag && coverage.log_count > 1);
  });
}

std::vector<HistorySource> MergedHistory::get_readable_sources() const {
  std::vector<HistorySource> sources(cursors_.size());
  std::ranges::transform(cursors_, sources.begin(), &Cursor::source);
  return sources;
}

std::optional<FaultHistory> MergedHistory::read_fault() {
  if (lookahead_.empty() && !merge_next_window()) {
    return std::nullopt;
  }
  FaultHistory fault = std::move(lookahead_.front());
  lookahead_.pop_front();
  // A refusal has only a candidate start, so it joins any window of its zone that overlaps its own.
  const Tick start = fault.window.start;
  for (std::size_t index = 0; index < lookahead_.size() || merge_next_window();) {
    FaultHistory& other = lookahead_[index];
    if (std::chrono::abs(other.window.start - start) > fault.catalog->get_area().timing.window_length ||
        is_subsequent_fault(fault, other) || is_subsequent_fault(other, fault)) {
      break;
    }
    if (is_same_fault(fault, other)) {
      merge_history(fault, other);
      lookahead_.erase(lookahead_.begin() + static_cast<std::ptrdiff_t>(index));
    } else {
      ++index;
    }
  }
  // A saved mark is out of date if the peer has lost its disk since, so it counts only if that log is unreadable.
  if (areas_.at(fault.catalog->get_area().id).log_count > 1) {
    fault.is_saved = fault.decision_copy_count > 1;
  }
  fault.catalog = &get_catalogs(fault.catalog->get_area().id).find_fault_catalog(fault.window, fault.entries);
  return fault;
}

bool MergedHistory::is_before(const Window& first, const Window& second) const {
  const auto get_sort_key = [](const Window& window) { return std::tuple(window.start, window.zone, window.stage); };
  return query_.order == SortOrder::ascending ? get_sort_key(first) < get_sort_key(second)
                                              : get_sort_key(second) < get_sort_key(first);
}

void MergedHistory::load_page(Cursor& cursor, const LogPage& page) const {
  const auto compare_windows = [this](const Window& first, const Window& second) { return is_before(first, second); };
  std::map<Window, FaultHistory, decltype(compare_windows)> faults(compare_windows);
  LogEntry entry;
  for (const PageEntry& page_entry : page.entries) {
    if (!decode_entry(page_entry.bytes, entry)) {
      throw StoreError("the log has an entry format that this version cannot read");
    }
    if (const Window* window = get_window(entry)) {
      FaultHistory& fault = faults.try_emplace(*window, FaultHistory{cursor.source.catalog, *window}).first->second;
      fault.entries.insert(page_entry.bytes);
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

bool MergedHistory::merge_next_window() {
  const FaultHistory* next = nullptr;
  for (Cursor& cursor : cursors_) {
    while (cursor.windows.empty() && cursor.next_tick) {
      PageQuery query = query_;
      (query.order == SortOrder::ascending ? query.first : query.last) = *cursor.next_tick;
      load_page(cursor, cursor.source.read_page(query));
    }
    if (!cursor.windows.empty() && (next == nullptr || is_before(cursor.windows.front().window, next->window))) {
      next = &cursor.windows.front();
    }
  }
  if (next == nullptr) {
    return false;
  }
  FaultHistory& merged = lookahead_.emplace_back(FaultHistory{next->catalog, next->window});
  for (Cursor& cursor : cursors_) {
    if (!cursor.windows.empty() && cursor.windows.front().window == merged.window) {
      merge_history(merged, cursor.windows.front());
      cursor.windows.pop_front();
    }
  }
  return true;
}

PageQuery make_fault_query(const Window& window) {
  return {.first = window.start - kFaultSearchRadius,
          .last = window.start + kGroupingInterval + kFaultSearchRadius,
          .order = SortOrder::descending,
          .includes_local_entries = true};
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

std::string describe_missing_fault(const MergedHistory& history, const Window& window) {
  return fmt::format("no decision or refusal has the id {}{}", format_decision_id(window),
                     history.is_complete() ? "" : ", but the history is incomplete");
}

}  // namespace wabp
