#include "operations/events/fault_tracker.hpp"

namespace wabp {
namespace {

/// Returns whether no further entry changes `outcome`.
bool is_final_outcome(std::string_view outcome) {
  return outcome == get_name(Outcome::on_time) || outcome == get_name(Outcome::inhibited);
}

}  // namespace

void FaultTracker::add_entry(const LogEntry& entry, ByteSpan bytes, Duration now, bool is_context) {
  if (const auto* refusal = std::get_if<RefusalEntry>(&entry); refusal != nullptr && refusal->is_outage()) {
    return;
  }
  const Window& window = *get_window(entry);
  const auto [position, is_new] = windows_.try_emplace(window, TrackedWindow{{&catalog_, window}, now + kSettlingTime});
  if (TrackedWindow& tracked = position->second; !is_final_outcome(tracked.reported_outcome)) {
    tracked.history.entries.emplace(bytes.begin(), bytes.end());
    tracked.history.decision_copy_count |= get_decision(entry) != nullptr ? 1U : 0U;
    tracked.is_context &= is_context;
    // A context entry may change the row of any window nearby.
    const TickInterval starts = tracked.is_context ? grouper_.get_context_range(window.start, window.start)
                                                   : TickInterval{window.start, window.start + 1ms};
    const auto end = windows_.lower_bound({window.zone, window.stage, starts.until});
    for (auto other = windows_.lower_bound({window.zone, window.stage, starts.from}); other != end; ++other) {
      if (!other->second.is_context) {
        changed_windows_.insert(other->first);
      }
    }
  }
  if (is_new) {
    arrivals_.push_back(window);
  }
}

FaultHistory FaultTracker::find_row(const Window& window) const {
  const TickInterval context = grouper_.get_context_range(window.start, window.start);
  auto next = windows_.lower_bound({window.zone, window.stage, context.from});
  const auto end = windows_.lower_bound({window.zone, window.stage, context.until});
  const auto read_window = [&] { return next == end ? std::nullopt : std::optional((next++)->second.history); };
  const FaultHistory& own = windows_.at(window).history;
  for (FaultGrouper grouper = grouper_; std::optional<FaultHistory> row = grouper.read_row(read_window);) {
    if (std::ranges::includes(row->entries, own.entries)) {
      return *row;
    }
  }
  return own;
}

bool FaultTracker::report_row(const Window& window, Duration now, std::vector<FaultEvent>& events) {
  const FaultHistory row = find_row(window);
  TrackedWindow& head = windows_.at(row.window);
  if (is_final_outcome(head.reported_outcome)) {
    return true;
  }
  OrderedJson summary = summarize_fault(row);
  // An outcome alone says nothing. Its decision was dropped from the feed, or is no longer tracked.
  if (summary["breakers"].empty() && row.get_entries<RefusalEntry>().empty()) {
    return true;
  }
  const std::string outcome = summary["outcome"];
  if (!is_final_outcome(outcome) && now < head.settles_at) {
    return false;
  }
  // A refusal with an earlier start gives a reported row another id.
  bool is_reported = head.reported_outcome == outcome;
  for (const RefusalEntry& entry : row.get_entries<RefusalEntry>()) {
    is_reported |= windows_.at(entry.refusal.window).reported_outcome == outcome;
  }
  const std::size_t missing_count = summary["missing_substations"].size();
  const bool has_other_proofs =
      std::exchange(head.reported_missing_count, missing_count) != missing_count && outcome == get_name(Outcome::late);
  if (!is_reported || has_other_proofs) {
    const bool is_substation_refusal =
        outcome == "refused" && std::ranges::none_of(row.get_entries<RefusalEntry>(), [&](const RefusalEntry& entry) {
          return is_master(catalog_.get_area(), entry.reporter);
        });
    events.push_back({row.window, is_substation_refusal, std::move(summary), head.reported_outcome});
  }
  head.reported_outcome = outcome;
  if (is_final_outcome(outcome)) {
    head.history.entries.clear();
  }
  return true;
}

std::vector<FaultEvent> FaultTracker::take_events(Duration now) {
  std::vector<FaultEvent> events;
  std::erase_if(changed_windows_, [&](const Window& window) {
    return is_final_outcome(windows_.at(window).reported_outcome) || report_row(window, now, events);
  });
  for (; arrivals_.size() > kMaxWindowCount && !changed_windows_.contains(arrivals_.front()); arrivals_.pop_front()) {
    windows_.erase(arrivals_.front());
  }
  std::ranges::sort(events, {}, [](const FaultEvent& event) { return get_sort_key(event.window); });
  return events;
}

}  // namespace wabp
