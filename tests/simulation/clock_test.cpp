#include "simulation/simulated_run.hpp"

namespace wabp {
namespace {

SimulatedRun simulate_clock_case(const std::string& name, const std::function<void(Scenario&)>& alter_scenario) {
  Scenario scenario = read_scenario(WABP_SOURCE_DIRECTORY "/tests/simulation/regressions/" + name + ".toml");
  alter_scenario(scenario);
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record, {});
  for (const Violation& violation : run.report.violations) {
    ADD_FAILURE() << get_name(violation.promise) << ": " << violation.detail;
  }
  return run;
}

SimulatedRun simulate_clock_case(const std::string& name) {
  return simulate_clock_case(name, [](Scenario& /*scenario*/) {});
}

class WrongClock : public testing::TestWithParam<std::tuple<std::string, int>> {};

TEST_P(WrongClock, TripsNoHealthyLineAndDisablesOnlyItsOwnLines) {
  const SimulatedRun run = simulate_clock_case(
      std::get<0>(GetParam()), [](Scenario& scenario) { scenario.one_core_percent = std::get<1>(GetParam()); });
  const NodeId wrong_node =
      std::ranges::find(run.record.events, InjectedAction::clock_drift, &InjectedEvent::action)->targets.at(0);
  for (std::size_t index = 0; index < run.report.faults.size(); ++index) {
    const ZoneConfig& zone = run.record.description->topology.zones[to_underlying(run.record.grid.faults[index].zone)];
    if (std::ranges::count(zone.terminals, wrong_node, &ZoneTerminal::substation) == 0) {
      EXPECT_EQ(run.report.faults[index].outcome, FaultOutcome::on_time) << zone.name;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Scenarios, WrongClock,
                         testing::Combine(testing::Values("clock_drift_in_storm", "clock_error_hidden_by_asymmetry",
                                                          "clock_tolerance_raised"),
                                          testing::Values(0, 100)));

TEST(SteppedClocks, ProtectAgainAfterTheRepeatedSecond) {
  EXPECT_GE(simulate_clock_case("all_clocks_step_back").count_outcomes(FaultOutcome::on_time), 16);
}

TEST(GoodClocks, AsymmetryAndQueueingDelayNoFault) {
  for (const char* name : {"asymmetry_with_good_clocks", "narrow_paths"}) {
    EXPECT_EQ(simulate_clock_case(name).count_outcomes(FaultOutcome::on_time), 100) << name;
  }
}

}  // namespace
}  // namespace wabp
