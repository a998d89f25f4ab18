#include <gmock/gmock.h>

#include "common/core/random.hpp"
#include "planning/planner/scenario_plan.hpp"
#include "support/station_examples.hpp"
#include "testbed/power/circuit.hpp"
#include "testbed/power/grid_simulator.hpp"
#include "testbed/power/network_solver.hpp"

namespace wabp {
namespace {

using testing::UnorderedElementsAreArray;

constexpr Timestamp kScenarioStart{1000s};

Plan make_mixed_plan(StationLayouts layouts = StationLayouts::mixed) {
  return make_scenario_plan({.substation_count = 40, .station_layouts = layouts}, 11, std::nullopt);
}

/// A grid of examples/stations, with its local relays only.
struct StationRun {
  StationRun(const std::string& grid, const std::vector<GridEvent>& events)
      : plan(make_scenario_plan({.case_path = get_station_example_path(grid)}, 1, std::nullopt)),
        simulator(plan, events, 1) {
    simulator.start_scenario(kScenarioStart);
  }

  void simulate_to(Duration time) {
    simulator.simulate_to(to_tick(kScenarioStart + time), [this](const StationUpdate& update) {
      const std::size_t substation = to_underlying(update.substation);
      std::size_t index = plan.substation_buses[substation].size();
      for (const TerminalId terminal : plan.substation_terminals[substation]) {
        channels[get_terminal(plan, terminal).config.name] = update.channels[index++];
      }
    });
  }

  std::vector<std::string> list_tripped_breakers() const {
    std::set<std::string> names;
    for (const BreakerOperation& operation : simulator.get_record().breaker_operations) {
      names.insert(get_terminal(plan, operation.breaker).config.name);
    }
    return {names.begin(), names.end()};
  }

  Plan plan;
  GridSimulator simulator;
  std::map<std::string, ChannelState> channels;
};

TEST(StationSimulation, LocalRelaysTripTheBreakersOfTheDiagramAndAllReturnToService) {
  for (const StationFault& fault : list_station_faults()) {
    SCOPED_TRACE(fault.grid + ": " + fault.element);
    StationRun run(fault.grid,
                   {{.action = FaultAction{.element_name = fault.element, .stuck_breaker_name = fault.stuck_breaker}}});
    run.simulate_to(400ms);
    EXPECT_THAT(run.list_tripped_breakers(), UnorderedElementsAreArray(fault.breakers));
    run.simulate_to(1500ms);
    const FaultPeriod& period = run.simulator.get_record().faults.at(0).periods.at(0);
    std::vector<std::string> expected = fault.breakers;
    // A stuck breaker with no source behind it needs no backup.
    if (period.until.value() - period.from > 400ms) {
      expected.insert(expected.end(), fault.backup_breakers.begin(), fault.backup_breakers.end());
    }
    EXPECT_THAT(run.list_tripped_breakers(), UnorderedElementsAreArray(expected));
    EXPECT_EQ(period.cleared_by, TripOrigin::backup_relay);
    for (const auto& [name, channel] : run.channels) {
      EXPECT_TRUE(channel.is_breaker_closed) << name;
    }
  }
}

TEST(StationSimulation, OpenDisconnectorSeparatesAStubFromItsLine) {
  for (const auto& [element, expected] : {std::pair<std::string, std::vector<std::string>>{"ASH_N0", {"CB01", "CB02"}},
                                          {"ASH-BEL-1", {"ASH-BEL-1 at BEL400"}}}) {
    StationRun run("breaker-and-a-half", {{.action = SwitchAction{"DS01", SwitchState::open, 50ms}},
                                          {.at = 100ms, .action = FaultAction{.element_name = element}}});
    run.simulate_to(49ms);
    EXPECT_EQ(run.channels["CB01"].open_disconnectors, 0);
    run.simulate_to(50ms);
    EXPECT_EQ(run.channels["CB01"].open_disconnectors, 1);
    run.simulate_to(1s);
    EXPECT_THAT(run.list_tripped_breakers(), UnorderedElementsAreArray(expected));
  }
}

TEST(StationSimulation, SwitchedBreakerStaysOpenThroughAFaultAndItsReclose) {
  StationRun run("ring", {{.action = SwitchAction{"RB0", SwitchState::open}},
                          {.at = 100ms, .action = FaultAction{.reclose_after = 300ms, .element_name = "BEL-CAR"}},
                          {.at = 2s, .action = SwitchAction{"RB0", SwitchState::closed}}});
  run.simulate_to(1999ms);
  EXPECT_FALSE(run.channels["RB0"].is_breaker_closed);
  EXPECT_EQ(run.channels["RB0"].get_phasor(0), Phasor{});
  EXPECT_TRUE(run.channels["RB1"].is_breaker_closed);
  EXPECT_THAT(run.list_tripped_breakers(), testing::UnorderedElementsAre("RB1", "BEL-CAR at CAR400"));
  run.simulate_to(2s);
  EXPECT_TRUE(run.channels["RB0"].is_breaker_closed);
}

struct CurrentSums {
  /// Into each end of a branch, and out of each busbar.
  std::map<std::pair<BranchIndex, std::uint32_t>, Complex> end_currents;
  std::map<VertexIndex, Complex> bus_currents;
};

CurrentSums sum_currents_by_node(const Plan& plan, const Circuit& circuit, const NetworkSolver& solver,
                                 std::size_t sequence) {
  const auto find_busbar = [&](BusIndex node) { return std::ranges::min(circuit.find_present_region(node).vertices); };
  CurrentSums sums;
  for (const PlanTerminal& terminal : plan.terminals) {
    const Complex current = solver.get_current(terminal.config.id)[sequence];
    if (terminal.element) {
      sums.end_currents[{terminal.element->branch, terminal.element->end_index}] += current;
    }
    if (!is_junction(plan, terminal.node)) {
      sums.bus_currents[find_busbar(terminal.node)] += current;
    }
    // The coupler of a double busbar has one terminal for both of its sides.
    if (terminal.switch_index) {
      const BusIndex front = plan.grid.switches[*terminal.switch_index].buses[1 - terminal.end_index];
      if (plan.bus_zones[front] == plan.bus_zones[terminal.node]) {
        sums.bus_currents[find_busbar(front)] -= current;
      }
    }
  }
  return sums;
}

/// Closed switches must act as the single bus that they replace.
TEST(StationSolver, MixedLayoutsGiveTheCurrentsOfSingleBusesAndBalanceAtEachNode) {
  const Plan single = make_mixed_plan(StationLayouts::single);
  const Plan mixed = make_mixed_plan();
  ASSERT_FALSE(mixed.grid.switches.empty());
  NetworkSolver single_solver(single, compute_operating_point(single.grid));
  NetworkSolver mixed_solver(mixed, compute_operating_point(mixed.grid));
  const Circuit circuit(mixed);
  for (BranchIndex faulted = 0; faulted < single.grid.branches.size(); ++faulted) {
    const auto type = static_cast<FaultType>(faulted % kEnumeratorCount<FaultType>);
    single_solver.solve_network({{make_branch_site(single.grid, faulted, 0, 0.3), type}});
    mixed_solver.solve_network({{make_branch_site(mixed.grid, faulted, 0, 0.3), type}});
    for (std::size_t sequence = 0; sequence < 3; ++sequence) {
      const auto [end_currents, bus_currents] = sum_currents_by_node(mixed, circuit, mixed_solver, sequence);
      for (const auto& [busbar, sum] : bus_currents) {
        ASSERT_LT(std::abs(sum), 1e-3) << mixed.grid.buses[busbar].name;
      }
      for (const auto& [end, sum] : end_currents) {
        const ZoneConfig& zone = get_branch_zone(single, end.first);
        const Complex expected = single_solver.get_current(zone.terminals[end.second].terminal)[sequence];
        ASSERT_LT(std::abs(sum - expected), 2e-3 * (1 + std::abs(expected))) << zone.name << ", fault " << faulted;
      }
    }
  }
}

TEST(StationSolver, ManyOperationsLeaveNoResidualInTheMatrix) {
  const Plan plan = make_mixed_plan();
  NetworkSolver solver(plan, compute_operating_point(plan.grid));
  NetworkSolver reference(plan, compute_operating_point(plan.grid));
  Random random(5);
  for (int round = 0; round < 1000; ++round) {
    for (SwitchIndex index = 0; index < plan.grid.switches.size(); ++index) {
      solver.set_switch_closed(index, random.draw_bernoulli(0.5));
    }
  }
  for (SwitchIndex index = 0; index < plan.grid.switches.size(); ++index) {
    reference.set_switch_closed(index, solver.is_switch_closed(index));
  }
  solver.solve_network({});
  reference.solve_network({});
  for (const PlanTerminal& terminal : plan.terminals) {
    EXPECT_LT(std::abs(solver.get_current(terminal.config.id)[1] - reference.get_current(terminal.config.id)[1]), 1e-5);
  }
}

}  // namespace
}  // namespace wabp
