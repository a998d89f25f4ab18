#pragma once

#include <vector>

#include "common/core/refusal.hpp"
#include "planning/planner/plan.hpp"
#include "protection/closed_loop/harness/ct_cores.hpp"
#include "protection/rule/fault_rule.hpp"
#include "testbed/power/grid_events.hpp"
#include "testbed/record/grid_record.hpp"

namespace wabp {

struct ClockStep {
  Duration at{};
  NodeId substation{};
  Duration offset{};
  /// Whether the substation's clock supervision reports the offset.
  bool is_detected = true;
};

struct Workload {
  std::vector<GridEvent> events;
  Duration duration = 1s;
  CtCores cores = CtCores::two;
  /// Estimates the measurements from sampled waveforms, as on a process bus.
  bool uses_fourier_filter = false;
  /// Of each frame, independently for each master.
  double loss_probability = 0;
  /// Substations that neither send nor trip.
  std::vector<NodeId> dead_substations;
  std::vector<ClockStep> clock_steps;
  /// If false, no decision reaches a breaker.
  bool executes_trips = true;
  /// Passes the decisions of the first master through the interlocks too, with this round trip. That gives
  /// LoopHistory::signals, and does not change when a breaker trips.
  std::optional<std::chrono::milliseconds> interlock_round_trip;
  /// Prints this zone's records at each tick.
  std::optional<ZoneId> traced_zone;
};

struct TimedWindow {
  Window window;
  Tick tick;
};

struct TimedRefusal {
  Refusal refusal;
  Tick tick;
};

/// The records of the frames that were sent.
struct RecordCounts {
  std::size_t records = 0;
  std::size_t bytes = 0;
  /// Those with each optional or seldom nonzero part.
  std::size_t with_voltages = 0;
  std::size_t with_through_bounds = 0;
  std::size_t with_other_currents = 0;

  void add_record(const TerminalRecord& record);
};

struct LoopHistory {
  GridRecord grid;
  /// Of both masters, with the evidence tick.
  std::vector<TimedWindow> decisions;
  /// With the last trip signal, for each decision that no closed end withheld. See Workload::interlock_round_trip.
  std::optional<std::vector<TimedWindow>> signals;
  /// Of both masters, with the report time.
  std::vector<TimedRefusal> refusals;
  /// Every window that the fault rule trips on the complete records of any tick, with the first such tick.
  std::vector<TimedWindow> rule_windows;
  /// Ticks of any substation with bad quality or a failed instrument, from time 0.
  std::size_t degraded_tick_count = 0;
  RecordCounts sent_records;
};

/// Returns each terminal's direction and flags, and each differential element's current, threshold and restraint.
std::string format_zone_state(const ZoneConfig& zone, ZoneRecords records, const RuleResult& result);

/// Runs the grid simulator, every station monitor and each area's two decision engines, with fixed path delays in
/// place of a network and without authority.
LoopHistory run_closed_loop(const Plan& plan, const Workload& workload, std::uint64_t seed);

}  // namespace wabp
