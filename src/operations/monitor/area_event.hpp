#pragma once

#include "operations/history/merged_history.hpp"

namespace wabp {

/// The sequence of events ends this long after the fault.
inline constexpr auto kEventLagTime = 1500ms;

/// What an area's masters have logged around one fault: the content of an event report.
struct AreaEvent {
  FaultHistory fault;
  /// The time of the sequence of events.
  TickInterval range;
  /// The area's rows in `range`, with `fault`.
  std::vector<FaultHistory> faults;
  /// These three are in time order, and begin before `range`.
  std::vector<RecordingEntry> recordings;
  std::vector<SwitchingEntry> switchings;
  std::vector<BreakerEventEntry> breaker_events;
  std::vector<EpochEntry> epochs;
  std::vector<OperatorOrder> orders;
  /// Owns the catalogs' history, and has the errors of the reading.
  MergedHistory history;
};

/// `sources` are those of the fault's area.
AreaEvent read_area_event(const std::vector<HistorySource>& sources, const FaultHistory& fault);

/// Returns the terminals and breakers of the fault's zone.
std::set<TerminalId> list_zone_terminals(const FaultHistory& fault);

/// A terminal's recorded measurement at one tick, in primary units. A missing phasor is NaN.
struct PrimarySample {
  ThreePhase currents_a;
  /// From phase to ground.
  ThreePhase voltages_kv;
  Direction direction = Direction::none;
  std::uint8_t flags = 0;
};

/// Returns a sample for each tick of `range` that a recording of `terminal` covers.
std::map<Tick, PrimarySample> expand_recordings(const AreaEvent& event, TerminalId terminal, TickInterval range);

/// Returns the time of the fault's disturbance record, which lasts until its breakers have opened.
TickInterval find_record_range(const AreaEvent& event);

/// Returns the terminals of the fault's zone whose recordings do not cover kRecordingLeadTime and
/// kRecordingLagTime.
std::set<TerminalId> find_unrecorded_terminals(const AreaEvent& event);

}  // namespace wabp
