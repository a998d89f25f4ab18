#pragma once

#include <bitset>

#include "common/core/decision.hpp"
#include "protection/rule/differential.hpp"

namespace wabp {

/// A through current can grow to this multiple of what a CT read before it saturated.
inline constexpr int kMaxThroughGrowth = 5;

/// Returns whether a branch's differential current has flowed with one sign for three ticks up to that of `records`,
/// and also flowed 7 to 9 ticks earlier. No single pulse does both, and the error of a CT that an external fault has
/// saturated counts at neither time. No record may be missing.
bool is_differential_persistent(const ZoneSettings& settings, ZoneRecords records);

/// The largest instantaneous currents of a branch over some ticks.
struct CurrentPeaks {
  /// Of InstantCurrents::get_through_current() and ::get_minor_current().
  PhaseBounds through{};
  PhaseBounds minor{};
  /// Like `through`, but halved in about 14 ticks.
  PhaseBounds recent_through{};
  /// For each terminal, its own part of `through` at the instants at which it did not feed the differential.
  std::array<PhaseBounds, kMaxBranchTerminals> terminal_through{};
  /// Every CT was linear at the first tick, and the records hold each sample since.
  std::bitset<kPhaseCount> observed_phases;
  /// In those phases, the sign of the differential at the last tick at which each CT was linear or fed it, unless it
  /// has changed since; otherwise 0. A CT that this infeed has saturated must leave saturation to pass an outflow.
  std::array<int, kPhaseCount> infeed_signs{};
  /// Since the last tick with records, or nothing before the first.
  std::optional<std::size_t> missing_tick_count;

  /// Call once for each tick, with no records if any is missing.
  void add_records(ZoneRecords records);
};

/// A branch's records of a tick after the evidence of a decision.
struct LaterRecords {
  std::chrono::milliseconds delay{};
  ZoneRecords records;
  /// Those of kLatestTickCount ticks earlier. Empty if any is missing.
  ZoneRecords preceding_records;
  /// Of the evidence, and of all records from it to these.
  CurrentPeaks peaks;
};

/// Returns whether the differential of `later` is persistent, or is sustained after any pulse in `evidence` has ended.
bool has_differential_outlasted_pulse(const ZoneSettings& settings, ZoneRecords evidence, const LaterRecords& later);

inline StaticVector<const TerminalRecord*, kMaxZoneTerminals> list_records(const Evidence& evidence) {
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> records;
  for (const TaggedRecord& tagged : evidence.records) {
    records.push_back(&tagged.record);
  }
  return records;
}

inline bool is_differential_persistent(const ZoneSettings& settings, const Evidence& evidence) {
  return is_differential_persistent(settings, as_span(list_records(evidence)));
}

/// Returns whether the instantaneous sum of `records` exceeds twice the default pickup, and has begun within 7 ticks.
bool has_new_differential(ZoneRecords records);

/// Returns whether a branch's differential may be that of a pulse which has ended. No record may be missing.
bool may_be_ended_pulse(ZoneRecords records);

}  // namespace wabp
