#pragma once

#include <optional>
#include <utility>

#include "protection/rule/window_tracker.hpp"

namespace wabp {

/// The reporter of last resort of one line, transformer or bus section. It refuses each interval of
/// has_unexplained_differential() once, unless a decision or another refusal reports it; see
/// docs/internals/refusals.md.
class DifferentialReporter {
 public:
  /// Ignores unusable records, those that prove neither a fault nor its absence, and ticks that are not the newest.
  void add_records(const ZoneConfig& zone, Tick tick, ZoneRecords records, Timestamp received_at);

  /// Returns the earliest start of a refusal that may still become due; Tick::max() if there is none.
  Tick get_pending_start() const { return std::min(pending_start_, interval_start_ ? Tick::max() : run_start_); }

  /// Returns the refusal that is due at `now`, unless `tracker` has reported the same time.
  std::optional<Refusal> take_due_refusal(const ZoneConfig& zone, const TimingSettings& timing,
                                          const WindowTracker& tracker, Timestamp now);

  /// Returns the refusal of the present interval again, and only once. Call it when the zone trips.
  std::optional<Refusal> take_continued_refusal() { return std::exchange(refusal_, std::nullopt); }

 private:
  Tick newest_tick_;
  Timestamp newest_received_at_;
  /// The first of the consecutive ticks with an unexplained differential, and the latest such tick.
  Tick run_start_ = Tick::max();
  Tick last_unexplained_tick_;
  Tick last_explained_tick_;
  /// Set from a run of kReportingDelay until the differential has ended.
  std::optional<Tick> interval_start_;
  /// The start of an interval that nothing has reported yet, and when it was detected.
  Tick pending_start_ = Tick::max();
  Timestamp detected_at_;
  std::optional<Refusal> refusal_;
};

}  // namespace wabp
