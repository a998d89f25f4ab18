#include "protection/decision/differential_reporter.hpp"

#include "protection/rule/unexplained_differential.hpp"

namespace wabp {
namespace {

/// A differential that returns within this time continues its interval.
constexpr Duration kIntervalResetTime = 40ms;
/// A run ends without records for this long, which spans the loss of two idle frames.
constexpr Duration kMaxRunGap = 55ms;
/// An interval ends without records for this long. A tick that is this much older follows a step of the clocks.
constexpr Duration kMaxIntervalGap = 1s;

/// Returns whether one of `records` of `tick` reports the trip of a fault that has lasted since `explained_tick`.
bool has_trip_since(Tick tick, ZoneRecords records, Tick explained_tick) {
  return std::ranges::any_of(records, [&](const TerminalRecord* record) {
    // A fault's window may start up to a checkpoint interval before the fault.
    return record->has_flag(TerminalFlag::tripped) &&
           tick - std::chrono::milliseconds{record->since_age_ms} + kCheckpointInterval > explained_tick;
  });
}

}  // namespace

void DifferentialReporter::add_records(const ZoneConfig& zone, Tick tick, ZoneRecords records, Timestamp received_at) {
  const Duration gap = tick - newest_tick_;
  if ((gap <= Duration{} && gap > -kMaxIntervalGap) || !RecordSummary(records).has_usable_evidence()) {
    return;
  }
  const bool is_unexplained =
      has_unexplained_differential(zone, tick, records, interval_start_ ? kDropoutPercent / 100.0 : 1);
  if (!is_unexplained && lacks_required_voltages(zone, records)) {
    return;
  }
  newest_tick_ = tick;
  newest_received_at_ = received_at;
  if (!is_unexplained || std::chrono::abs(gap) > kMaxRunGap) {
    run_start_ = Tick::max();
  }
  if (std::chrono::abs(tick - last_unexplained_tick_) > (is_unexplained ? kMaxIntervalGap : kIntervalResetTime)) {
    interval_start_.reset();
    refusal_.reset();
  }
  if (!is_unexplained) {
    last_explained_tick_ = tick;
    return;
  }
  last_unexplained_tick_ = tick;
  run_start_ = std::min(run_start_, tick);
  if (!interval_start_ && tick >= run_start_ + kReportingDelay) {
    interval_start_ = run_start_;
    // The peer has decided this fault while this master had no records.
    if (has_trip_since(tick, records, last_explained_tick_)) {
      return;
    }
    detected_at_ = pending_start_ == Tick::max() ? received_at : detected_at_;
    pending_start_ = std::min(pending_start_, run_start_);
  }
}

std::optional<Refusal> DifferentialReporter::take_due_refusal(const ZoneConfig& zone, const TimingSettings& timing,
                                                              const WindowTracker& tracker, Timestamp now) {
  // Absolute values keep these timeouts running after the clock has stepped back.
  if (std::chrono::abs(now - newest_received_at_) > kMaxRunGap) {
    run_start_ = Tick::max();
  }
  if (pending_start_ == Tick::max() || tracker.has_report_after(pending_start_)) {
    pending_start_ = Tick::max();
    return std::nullopt;
  }
  const Window window{zone.id, 1, pending_start_};
  const Timestamp close_at = get_window_close_time(window, zone.settings, timing);
  if (std::chrono::abs(now - detected_at_) < close_at - window.start ||
      (tracker.has_candidate() && tracker.get_candidate_window().start < close_at)) {
    return std::nullopt;
  }
  pending_start_ = Tick::max();
  const Refusal refusal{window, RefusalReason::unexplained_differential};
  refusal_ = interval_start_ ? std::optional(refusal) : std::nullopt;
  return refusal;
}

}  // namespace wabp
