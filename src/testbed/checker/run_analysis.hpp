#pragma once

#include <fmt/core.h>

#include "testbed/checker/frame_index.hpp"
#include "testbed/checker/leader_terms.hpp"
#include "testbed/checker/plant_history.hpp"
#include "testbed/checker/window_index.hpp"

namespace wabp {

/// The phasor filter shows a fault for one cycle after it has ended; this is one cycle at 50 Hz and one tick.
inline constexpr Duration kFilterMemory = 21ms;

/// One occasion on which a zone had to trip: a fault, a reclose onto it, or the failure of its breaker.
struct Demand {
  std::size_t fault_index = 0;
  DemandKind kind = DemandKind::fault;
  ZoneId zone{};
  TimeSpan span;
  std::vector<TerminalId> necessary_breakers;
  bool is_detectable = true;
  /// See FaultPeriod.
  Duration masked_duration{};
  /// The decided windows whose evidence lies in `span`.
  std::vector<const IndexedWindow*> windows;
};

/// A run record with the indexes that the checks of all promises share.
struct RunAnalysis : RunFacts {
  explicit RunAnalysis(const RunRecord& run_record);

  /// Returns whether a majority granted `master` any instant of `span`.
  bool is_holder(NodeId master, TimeSpan span) const;
  /// Returns whether `entry` names a mismatch of its zone while a grid change removes or restores one of its terminals.
  bool is_revised(const RefusalEntry& entry) const;
  std::string format_demand(const Demand& demand) const;
  std::string format_execution(const Window& window, const CommandResult& execution) const;

  WindowIndex windows;
  FrameIndex frames;
  LeaderTermIndex leader_terms;
  /// The union of each master's leader terms.
  std::map<NodeId, TimeSet> held_times;
  PlantHistory plant;
  /// In the order of the faults. Each fault's first demand has the kind `fault`.
  std::vector<Demand> demands;
  /// Decided windows that belong to no demand.
  std::vector<const IndexedWindow*> unmatched_windows;
};

template <class... Arguments>
void add_violation(Report& report, Promise promise, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  report.violations.push_back({promise, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace wabp
