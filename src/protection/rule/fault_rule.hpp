#pragma once

#include <optional>

#include "common/core/config.hpp"
#include "common/core/refusal.hpp"
#include "common/core/reporting_threshold.hpp"
#include "protection/rule/record_summary.hpp"

namespace wabp {

/// A fault that follows this many healthy checkpoints in a row has its own window and trip delay.
inline constexpr std::size_t kDeadTimeCheckpointCount = get_checkpoint_count({});

inline bool is_branch_zone(const ZoneConfig& zone) {
  return zone.kind == ZoneKind::line || zone.kind == ZoneKind::transformer;
}

struct RuleResult {
  bool is_trip = false;
  /// With `is_trip`, the decision's window. Otherwise the candidate window of a zone that may be faulted, if any.
  std::optional<Window> window;
  /// Why a zone with a candidate window does not trip.
  RefusalReason reason = RefusalReason::missing_frames;
  /// The records prove that the zone carries no fault current.
  bool is_healthy = false;
  /// The start of the window that would trip but for the zone's trip delay.
  std::optional<Tick> delayed_start{};

  bool operator==(const RuleResult&) const = default;
};

/// The fault rule; see docs/internals/fault-rule.md. Pure, in integer arithmetic, and defined for any values in
/// `records`.
RuleResult evaluate_zone(ZoneId zone, ZoneKind kind, const ZoneSettings& settings, Tick tick,
                         const RecordSummary& summary);

inline RuleResult evaluate_zone(ZoneId zone, ZoneKind kind, const ZoneSettings& settings, Tick tick,
                                ZoneRecords records) {
  return evaluate_zone(zone, kind, settings, tick, RecordSummary(records));
}

/// Returns whether the complete `records` of a branch exceed its characteristic, or that of make_reporting_settings().
bool has_reportable_mismatch(const ZoneSettings& settings, ZoneRecords records);

/// Returns whether `evidence`, which trips `zone`, is that of a breaker failure after a trip in shadow mode.
inline bool is_shadow_stage(const ZoneConfig& zone, const Evidence& evidence) {
  return zone.kind == ZoneKind::breaker_failure && !evidence.records.front().record.monitor_state.has_failure_timer;
}

/// Returns the instant from which nothing executes for `window`.
Timestamp get_window_close_time(const Window& window, const ZoneSettings& settings, const TimingSettings& timing);

/// Returns get_deferral_time() for a zone with `settings`, whose trip delay postpones its decisions and refusals alike.
constexpr Duration get_zone_deferral_time(const ZoneSettings& settings, const TimingSettings& timing) {
  return get_deferral_time(timing) + get_trip_delay(settings);
}

}  // namespace wabp
