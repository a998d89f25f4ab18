#pragma once

#include "testbed/power/state_publisher.hpp"
#include "testbed/power/switchgear.hpp"

namespace wabp {

/// The state on which the scenario's faults and disturbances act.
struct PowerSystem {
  PowerSystem(const Plan& grid_plan, std::uint64_t seed)
      : plan(grid_plan),
        random(seed, kRandomStream),
        core_random(seed, kRandomStream + 1),
        circuit(plan),
        solver(plan, compute_operating_point(plan.grid)),
        switchgear(plan, circuit, timeline, solver, record.breaker_operations, disturbances, random),
        publisher(plan, solver) {
    solver.solve_network({});
    for (const PlanTerminal& terminal : plan.terminals) {
      load_currents_pu.push_back(solver.get_max_phase_current(terminal.config.id));
    }
  }

  static constexpr std::uint64_t kRandomStream = 0x67726964;

  const Plan& plan;
  Random random;
  /// Draws the core of a CT that fails.
  Random core_random;
  Timeline timeline;
  GridRecord record;
  std::vector<GridDisturbance>& disturbances = record.disturbances.emplace();
  Circuit circuit;
  NetworkSolver solver;
  Switchgear switchgear;
  StatePublisher publisher;
  StatePublisher::DistortionId next_distortion = 0;
  /// Of each terminal, at the operating point.
  std::vector<double> load_currents_pu;
};

}  // namespace wabp
