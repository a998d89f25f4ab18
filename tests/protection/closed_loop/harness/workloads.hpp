#pragma once

#include "protection/closed_loop/harness/closed_loop.hpp"

namespace wabp {

enum class WorkloadKind : std::uint8_t {
  /// 20 line faults a second.
  storm,
  /// 200 line faults a second.
  dense_storm,
  /// A storm in which 30% of the frames are lost.
  lossy_storm,
  /// A storm in which no trip executes, so that every fault lasts until local relays clear it.
  unexecuted_storm,
  /// A storm with bus faults, in which a tenth of the substations are dead.
  dead_substations,
  bus_faults,
  bus_faults_in_storm,
  /// Bus faults with up to two of: a stuck breaker, CT saturation, local clearing, a reclose, evolution, an open end,
  /// an adjacent fault, a power swing.
  complicated_bus_faults,
  transformer_faults,
  /// Stuck breakers, CT saturation, reclosing and evolving faults, during a storm.
  complications,
  /// Pairs of adjacent faults that overlap in time.
  adjacent_faults,
  /// Failed CTs and VTs, each with a fault on its own line before, during or after the failure.
  instrument_failures,
  instrument_failures_in_storm,
  /// Power swings, overloads and open line ends, during a storm.
  stressed_grid,
  /// Detected clock steps, and undetected ones of 0.4 ms, during a storm.
  clock_steps,
};
BOOST_DESCRIBE_ENUM(WorkloadKind, storm, dense_storm, lossy_storm, unexecuted_storm, dead_substations, bus_faults,
                    bus_faults_in_storm, complicated_bus_faults, transformer_faults, complications, adjacent_faults,
                    instrument_failures, instrument_failures_in_storm, stressed_grid, clock_steps)

/// Returns random events in area 0 throughout `duration`, followed by enough time for the last fault to end.
Workload make_workload(WorkloadKind kind, const Plan& plan, Duration duration, std::uint64_t seed);

}  // namespace wabp
