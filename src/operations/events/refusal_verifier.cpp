#include "operations/events/refusal_verifier.hpp"

namespace wabp {
namespace {

/// A running master has logged and replicated its coverage of a window this long after the window's start.
constexpr Duration kCoverageLogDelay = 3s;
/// Lets the log commit the refusal, and merge what else a partition has held back.
constexpr Duration kMergeDelay = 500ms;
/// Bounds the range of one query.
constexpr Duration kMaxStartDistance = 10s;

Tick get_window_start(const RefusalEntry& entry) { return entry.refusal.window.start; }

std::vector<RefusalEntry> select_listed_refusals(const HistorySource& log, std::vector<RefusalEntry> refusals) {
  const auto [first, last] = std::ranges::minmax(refusals, {}, get_window_start);
  // A row can start a window's length from a refusal that it includes, or continue it.
  const Duration margin = log.catalog->get_area().timing.window_length + kMaxContinuationTime;
  MergedHistory history({log}, PageQuery{.first = to_tick(get_window_start(first) - margin),
                                         .last = to_tick(get_window_start(last) + margin)});
  std::set<ByteVector> listed_entries;
  while (std::optional<FaultHistory> row = history.read_fault()) {
    listed_entries.merge(row->entries);
  }
  if (history.get_errors().empty()) {
    std::erase_if(refusals, [&](const RefusalEntry& entry) { return !listed_entries.contains(encode_entry(entry)); });
  }
  return refusals;
}

}  // namespace

bool RefusalVerifier::needs_verification(const LogEntry& entry, const AreaConfig& area) {
  const auto* refusal = std::get_if<RefusalEntry>(&entry);
  return refusal != nullptr && refusal->refusal.reason == RefusalReason::no_holder &&
         !is_master(area, refusal->reporter);
}

void RefusalVerifier::add_refusal(const RefusalEntry& entry, Duration now) {
  const std::optional<MasterProgress> progress = log_.query_progress();
  const Duration age = progress ? progress->time - get_window_start(entry) : Duration{};
  // The upper bound applies to a refusal that a wrong clock has dated.
  pending_refusals_.emplace(now + std::clamp(kCoverageLogDelay - age, kMergeDelay, 2 * kCoverageLogDelay), entry);
}

std::vector<RefusalEntry> RefusalVerifier::take_verified_refusals(Duration now) {
  if (query_.valid()) {
    return query_.wait_for(0s) == std::future_status::ready ? query_.get() : std::vector<RefusalEntry>{};
  }
  std::vector<RefusalEntry> due_refusals;
  for (auto item = pending_refusals_.begin(); item != pending_refusals_.end() && item->first <= now;) {
    if (due_refusals.empty() ||
        std::chrono::abs(get_window_start(item->second) - get_window_start(due_refusals[0])) <= kMaxStartDistance) {
      due_refusals.push_back(item->second);
      item = pending_refusals_.erase(item);
    } else {
      ++item;
    }
  }
  if (!due_refusals.empty()) {
    query_ = std::async(std::launch::async, select_listed_refusals, log_, std::move(due_refusals));
  }
  return {};
}

}  // namespace wabp
