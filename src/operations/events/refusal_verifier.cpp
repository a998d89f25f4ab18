#include "operations/events/refusal_verifier.hpp"

#include "operations/history/entry_range.hpp"

namespace wabp {
namespace {

/// A running master has logged and replicated its coverage of a window this long after the window's start.
constexpr Duration kCoverageLogDelay = 3s;
/// Lets the log commit a refusal, and merge what else a partition has held back.
constexpr Duration kQueryInterval = 300ms;
/// Bounds the range of one query.
constexpr Duration kMaxStartDistance = 10s;

Tick get_window_start(const RefusalEntry& entry) { return entry.refusal.window.start; }

}  // namespace

bool RefusalVerifier::needs_verification(const LogEntry& entry) {
  constexpr std::array kReasons{RefusalReason::no_holder, RefusalReason::missing_frames, RefusalReason::before_start,
                                RefusalReason::window_closed, RefusalReason::unexplained_differential};
  const auto* refusal = std::get_if<RefusalEntry>(&entry);
  return refusal != nullptr && !refusal->is_outage() && std::ranges::count(kReasons, refusal->refusal.reason) > 0;
}

bool RefusalVerifier::follows_pending_refusal(const LogEntry& entry) const {
  const auto* refusal = std::get_if<RefusalEntry>(&entry);
  return refusal != nullptr && !refusal->is_outage() &&
         std::ranges::any_of(pending_refusals_, [&](const PendingRefusal& pending) {
           const Duration distance = get_window_start(*refusal) - get_window_start(pending.entry);
           return pending.entry.refusal.window.zone == refusal->refusal.window.zone && distance > Duration{} &&
                  distance <= log_.catalog->get_area().timing.window_length;
         });
}

void RefusalVerifier::add_refusal(const RefusalEntry& entry, Duration now) {
  const std::optional<MasterProgress> progress = log_.query_progress();
  const Duration age = progress ? progress->time - get_window_start(entry) : Duration{};
  // The upper bound applies to a refusal that a wrong clock has dated.
  pending_refusals_.push_back(
      {entry, now + kQueryInterval, now + std::clamp(kCoverageLogDelay - age, kQueryInterval, 2 * kCoverageLogDelay)});
}

RefusalVerifier::QueryResult RefusalVerifier::query_history(const HistorySource& log,
                                                            const std::vector<RefusalEntry>& refusals) {
  const auto [first, last] = std::ranges::minmax(refusals, {}, get_window_start);
  // A refusal counts as superseded only if the log had it before the rows were read.
  std::set<ByteVector> stored_entries;
  try {
    stored_entries = read_entry_range(log, get_window_start(first), get_window_start(last)).entries;
  } catch (const std::runtime_error&) {
    // The log thread reports the disk's failure, and the refusals are reported at their deadlines.
    return {};
  }
  // The row that includes a refusal can start this far from it.
  const Duration margin = log.catalog->get_area().timing.window_length + kMaxContinuationTime;
  MergedHistory history({log}, PageQuery{.first = to_tick(get_window_start(first) - margin),
                                         .last = to_tick(get_window_start(last) + margin)});
  QueryResult result;
  for (const RefusalEntry& entry : refusals) {
    if (stored_entries.contains(encode_entry(entry))) {
      result.superseded_refusals.insert(encode_entry(entry));
    }
  }
  while (const std::optional<FaultHistory> row = history.read_fault()) {
    bool has_queried_refusal = false;
    for (const RefusalEntry& entry : row->get_entries<RefusalEntry>()) {
      // The trip of a dead station supersedes the refusals of that station's zones.
      if (entry.refusal.window.zone != row->window.zone) {
        continue;
      }
      const ByteVector bytes = encode_entry(entry);
      has_queried_refusal |= result.superseded_refusals.erase(bytes) > 0;
      if (!row->may_lack_decision) {
        result.listed_refusals.insert(bytes);
      }
    }
    if (has_queried_refusal) {
      std::ranges::copy_if(row->entries, std::inserter(result.decision_entries, result.decision_entries.end()),
                           [](const ByteVector& bytes) { return bytes.front() != RefusalEntry::kTypeCode; });
    }
  }
  return history.get_errors().empty() ? result : QueryResult{};
}

void RefusalVerifier::start_query(Duration now) {
  std::vector<RefusalEntry> refusals;
  for (PendingRefusal& pending : pending_refusals_) {
    pending.is_queried = pending.query_at <= now &&
                         (refusals.empty() || std::chrono::abs(get_window_start(pending.entry) -
                                                               get_window_start(refusals[0])) <= kMaxStartDistance);
    if (pending.is_queried) {
      refusals.push_back(pending.entry);
    }
  }
  if (!refusals.empty()) {
    query_started_at_ = now;
    query_ = std::async(std::launch::async, query_history, log_, std::move(refusals));
  }
}

VerifiedRefusals RefusalVerifier::apply_result(QueryResult result, Duration now) {
  VerifiedRefusals verified{.decision_entries = std::move(result.decision_entries)};
  std::erase_if(pending_refusals_, [&](const PendingRefusal& pending) {
    const ByteVector bytes = encode_entry(pending.entry);
    if (result.superseded_refusals.contains(bytes)) {
      return true;
    }
    // A listed refusal counts even if it was not due, because the event takes its id from the row's earliest one.
    const bool is_reported =
        result.listed_refusals.contains(bytes) || (pending.is_queried && query_started_at_ >= pending.deadline);
    if (is_reported) {
      verified.refusals.push_back(pending.entry);
    }
    return is_reported;
  });
  for (PendingRefusal& pending : pending_refusals_) {
    pending.query_at = pending.is_queried ? now + kQueryInterval : pending.query_at;
  }
  return verified;
}

VerifiedRefusals RefusalVerifier::take_verified_refusals(Duration now) {
  if (!query_.valid()) {
    start_query(now);
    return {};
  }
  if (query_.wait_for(0s) == std::future_status::ready) {
    return apply_result(query_.get(), now);
  }
  return {now - query_started_at_ > kQueryTimeout ? take_pending_refusals() : std::vector<RefusalEntry>{}};
}

std::vector<RefusalEntry> RefusalVerifier::take_pending_refusals() {
  std::vector<RefusalEntry> refusals;
  std::ranges::transform(std::exchange(pending_refusals_, {}), std::back_inserter(refusals), &PendingRefusal::entry);
  return refusals;
}

}  // namespace wabp
