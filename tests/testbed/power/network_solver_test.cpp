#include "testbed/power/network_solver.hpp"

#include <gtest/gtest.h>
#include <fstream>

#include "planning/grid/grid_import.hpp"
#include "planning/planner/described_json.hpp"
#include "planning/planner/scenario_plan.hpp"
#include "support/minimal_plan.hpp"

namespace wabp {
namespace {

TerminalId get_end(const Plan& plan, BranchIndex branch, std::size_t end_index) {
  return get_branch_zone(plan, branch).terminals[end_index].terminal;
}

ThreePhase sum_currents(const NetworkSolver& solver, const ZoneConfig& zone) {
  SequenceValues sum{};
  for (const ZoneTerminal& end : zone.terminals) {
    std::ranges::transform(sum, solver.get_current(end.terminal), sum.begin(), std::plus<>());
  }
  return to_phase_values(sum);
}

class ReferenceGridTest : public testing::Test {
 protected:
  ReferenceGridTest() {
    auto grid = JsonReader(reference["grid"], "grid").decode_value<GridModel>();
    grid.substations.resize(grid.buses.size());
    plan = make_minimal_plan(grid);
  }

  /// As in IEC 60909, the grid has no load and each source is at 1 pu.
  NetworkSolver make_solver() const {
    const std::vector<Complex> no_admittances(plan.grid.buses.size());
    return {plan, {std::vector<Complex>(plan.grid.sources.size(), 1.0), no_admittances, no_admittances}};
  }

  NetworkSolver solve_case(const OrderedJson& test_case) const {
    NetworkSolver solver = make_solver();
    if (test_case.contains("open_end")) {
      solver.solve_network({});
      solver.set_breaker_closed(get_end(plan, test_case["open_end"][0], test_case["open_end"][1]), false);
    }
    std::vector<ShortCircuit> short_circuits;
    for (const OrderedJson& fault : test_case["faults"]) {
      const FaultSite site = fault.contains("bus")
                                 ? FaultSite{fault["bus"].get<BusIndex>()}
                                 : make_branch_site(plan, get_end(plan, fault["branch"], 0), fault["position"]);
      short_circuits.push_back(make_short_circuit(plan.grid, site,
                                                  parse_enum<FaultType>(test_case["type"].get<std::string>()).value(),
                                                  test_case["resistance_ohm"]));
    }
    solver.solve_network(short_circuits);
    return solver;
  }

  OrderedJson reference =
      OrderedJson::parse(std::ifstream(WABP_SOURCE_DIRECTORY "/tests/testbed/power/data/short_circuits.json"));
  Plan plan;
};

TEST_F(ReferenceGridTest, TerminalCurrentsMatchPowerGridModel) {
  double max_relative_error = 0;
  for (const OrderedJson& test_case : reference["cases"]) {
    const NetworkSolver solver = solve_case(test_case);
    const auto expected = JsonReader(test_case["currents_pu"], "").decode_value<std::vector<std::vector<Complex>>>();
    for (std::uint32_t terminal = 0; terminal < expected.size(); ++terminal) {
      const ThreePhase actual = to_phase_values(solver.get_current(TerminalId{terminal}));
      const double magnitude = get_max_magnitude(actual);
      for (std::size_t phase = 0; phase < actual.size(); ++phase) {
        const double error = std::abs(actual[phase] - expected[terminal][phase]);
        EXPECT_LE(error, std::max(reference["absolute_tolerance_pu"].get<double>(),
                                  reference["relative_tolerance"].get<double>() * magnitude))
            << test_case["type"] << test_case["resistance_ohm"] << test_case["faults"] << ", terminal " << terminal;
        max_relative_error = std::max(max_relative_error, error / std::max(magnitude, 1.0));
      }
    }
  }
  fmt::print("largest error of a current phasor: {:.3f}%\n", 100 * max_relative_error);
}

TEST_F(ReferenceGridTest, DifferentFaultsAtOneSiteEqualTheirCombination) {
  const FaultSite site = make_branch_site(plan, get_end(plan, 3, 1), 0.3);
  NetworkSolver combined = make_solver();
  combined.solve_network({{site, FaultType::ag}, {site, FaultType::bcg}});
  NetworkSolver single = make_solver();
  single.solve_network({{site, FaultType::abc}});
  for (const PlanTerminal& terminal : plan.terminals) {
    for (std::size_t sequence = 0; sequence < 3; ++sequence) {
      const TerminalId id = terminal.config.id;
      EXPECT_LT(std::abs(combined.get_current(id)[sequence] - single.get_current(id)[sequence]), 1e-2);
    }
  }
}

TEST_F(ReferenceGridTest, BoltedFaultShieldsAFartherFaultOnItsLine) {
  const TerminalId source_end = get_end(plan, 6, 0);
  for (const double far_position : {0.4, 0.9}) {
    NetworkSolver solver = make_solver();
    const auto& results = solver.solve_network({{make_branch_site(plan, source_end, 0.2), FaultType::abc},
                                                {make_branch_site(plan, source_end, far_position), FaultType::ag}});
    EXPECT_GT(get_max_magnitude(results[0].current), 5);
    EXPECT_LT(get_max_magnitude(results[1].current), 1e-3);
  }
}

TEST_F(ReferenceGridTest, FaultIsEnergizedUntilItsLastEndOpens) {
  for (const BranchIndex branch : {0, 4, 7}) {
    NetworkSolver solver = make_solver();
    const ShortCircuit fault{make_branch_site(plan, get_end(plan, branch, 0), 0.4), FaultType::ag};
    for (std::size_t end_index = plan.grid.branches[branch].buses.size(); end_index-- > 0;) {
      EXPECT_TRUE(solver.solve_network({fault})[0].is_energized);
      solver.set_breaker_closed(get_end(plan, branch, end_index), false);
    }
    EXPECT_FALSE(solver.solve_network({fault})[0].is_energized);
    EXPECT_EQ(get_max_magnitude(sum_currents(solver, get_branch_zone(plan, branch))), 0);
  }
}

/// Compares with the textbook solution for one open conductor: the three sequence networks in parallel at the break.
TEST(OpenPoleTest, CurrentsEqualThoseOfOneOpenConductor) {
  for (const StationLayouts layouts : {StationLayouts::single, StationLayouts::mixed}) {
    const Plan plan = make_scenario_plan({.substation_count = 12, .station_layouts = layouts}, 3, std::nullopt);
    for (const ZoneConfig& zone : plan.zones) {
      if (zone.kind != ZoneKind::line) {
        continue;
      }
      const TerminalId breaker = zone.breakers.front().terminal;
      NetworkSolver solver(plan, compute_operating_point(plan.grid));
      solver.solve_network({});
      const Complex load = solver.get_current(breaker)[1];
      solver.open_pole(breaker);
      solver.solve_network({});
      const auto [zero, positive, negative] = solver.get_current(breaker);
      EXPECT_LT(std::abs(zero + positive + negative), 1e-5) << zone.name;
      // The grid has no phase shifter, so its positive and negative sequence impedances at the break are equal.
      EXPECT_LT(std::abs(positive - load - negative), 1e-3 + 0.02 * std::abs(load)) << zone.name;
      EXPECT_TRUE(solver.is_breaker_closed(breaker));
      solver.set_breaker_closed(breaker, true);
      solver.solve_network({});
      EXPECT_LT(std::abs(solver.get_current(breaker)[1] - load), 1e-4) << zone.name;
    }
  }
}

void expect_plausible_operating_point(const Plan& plan) {
  NetworkSolver solver(plan, compute_operating_point(plan.grid));
  solver.solve_network({});
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    ASSERT_NEAR(get_max_magnitude(solver.get_voltage(bus)), 1.03, 0.17) << plan.grid.buses[bus].name;
    ASSERT_LT(get_max_magnitude(sum_currents(solver, get_bus_zone(plan, bus))), 1e-3) << plan.grid.buses[bus].name;
  }
  for (const Source& source : plan.grid.sources) {
    ASSERT_NEAR(get_max_magnitude(solver.get_voltage(source.bus)), source.voltage_setpoint_pu, 1e-4);
  }
}

TEST(OperatingPointTest, IsPlausibleOnGeneratedGrids) {
  for (const std::size_t substation_count : {12, 120}) {
    expect_plausible_operating_point(make_scenario_plan({.substation_count = substation_count}, 5, std::nullopt));
  }
}

TEST(OperatingPointTest, IsPlausibleOnPublicCases) {
  const std::filesystem::path directory = WABP_SOURCE_DIRECTORY "/../shared/data/grids";
  if (!std::filesystem::exists(directory)) {
    GTEST_SKIP() << directory << " is absent";
  }
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    SCOPED_TRACE(entry.path());
    expect_plausible_operating_point(make_minimal_plan(import_grid(entry.path()).grid));
  }
}

}  // namespace
}  // namespace wabp
