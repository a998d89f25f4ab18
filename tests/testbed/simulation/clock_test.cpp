#include "support/expected_failure.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

SimulatedRun simulate_unchecked_clock_case(const std::string& name,
                                           const std::function<void(Scenario&)>& alter_scenario) {
  Scenario scenario = read_scenario(WABP_SOURCE_DIRECTORY "/tests/testbed/simulation/regressions/" + name + ".toml");
  alter_scenario(scenario);
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record, {});
  return run;
}

SimulatedRun simulate_clock_case(const std::string& name, const std::function<void(Scenario&)>& alter_scenario) {
  SimulatedRun run = simulate_unchecked_clock_case(name, alter_scenario);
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

TEST(SteppedClocks, RefuseTheFaultsOfTheRepeatedSecondAndTripAllOthers) {
  const SimulatedRun run = simulate_clock_case("all_clocks_step_back");
  ASSERT_EQ(run.report.faults.size(), 19);
  for (std::size_t index = 0; index < run.report.faults.size(); ++index) {
    const Duration inception = run.record.grid.faults[index].periods.front().from - run.record.description->started_at;
    const bool is_unmeasured = inception >= 1s && inception < 2s;
    EXPECT_EQ(run.report.faults[index].outcome, is_unmeasured ? FaultOutcome::refused : FaultOutcome::on_time) << index;
  }
}

class StaggeredSteps : public testing::TestWithParam<std::uint64_t> {};

TEST_P(StaggeredSteps, CauseNoWrongDecisionAndNoConflict) {
  const CampaignRun run = execute_campaign_run({.failure_class = FailureClass::staggered_steps}, GetParam());
  EXPECT_THAT(run.failures, testing::IsEmpty()) << run.scenario_text;
  EXPECT_EQ(run.report.unexecuted_wrong_decision_count, 0);
}

// Release 0.6.0 tripped a refused fault with the first two seeds, lowered the epoch with the next two, and tripped a
// healthy zone with the next five. The last two have a refused window in skipped time, and a command with newer
// evidence in repeated time.
INSTANTIATE_TEST_SUITE_P(Seeds, StaggeredSteps,
                         testing::Values(21, 72, 137, 178, 47, 53, 113, 139, 192, 52000157, 52000179),
                         testing::PrintToStringParamName());

TEST(SteppedClocks, RefuseNoFaultOnceALargeStepIsTrusted) {
  const SimulatedRun run = simulate_unchecked_clock_case("all_clocks_step_back", [](Scenario& scenario) {
    for (ScenarioEvent& event : scenario.events) {
      if (auto* step = std::get_if<NodeAction>(&event.action)) {
        step->clock_offset = -3s;
      }
    }
  });
  // One line is faulted at 500 ms, and again when the clocks repeat that time. Both faults have the same window.
  EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
  EXPECT_GE(run.count_remote_trips(), 13);
  // This fault begins 1.1 s after the step.
  EXPECT_THAT(run.report.faults.at(10).outcome,
              has_known_bug("faults in repeated time may be refused", FaultOutcome::on_time, FaultOutcome::refused));
}

/// The parameter is the offset of all clocks in milliseconds. They are corrected at 3.1 s, and trusted 0.7 s later.
class CorrectedClocks : public testing::TestWithParam<int> {};

TEST_P(CorrectedClocks, TripNothingHealthyAndMissNoLaterFault) {
  const std::chrono::milliseconds offset{GetParam()};
  const SimulatedRun run = simulate_clock_case("whole_area_clocks_ahead_in_storm", [&](Scenario& scenario) {
    for (ScenarioEvent& event : scenario.events) {
      if (auto* step = std::get_if<NodeAction>(&event.action)) {
        step->clock_offset = offset;
      }
    }
  });
  const Timestamp corrected_at = std::ranges::max(run.record.events, {}, &InjectedEvent::at).at;
  const Timestamp protected_from = corrected_at + 1100ms;
  std::size_t later_count = 0;
  for (std::size_t index = 0; index < run.report.faults.size(); ++index) {
    if (run.record.grid.faults[index].periods.front().from >= protected_from) {
      ++later_count;
      EXPECT_EQ(run.report.faults[index].outcome, FaultOutcome::on_time) << index;
    }
  }
  EXPECT_GT(later_count, 80);
}

INSTANTIATE_TEST_SUITE_P(Offsets, CorrectedClocks, testing::Values(1000, 1500, 2500, 600'000, 3'600'000));

TEST(GoodClocks, AsymmetryAndQueueingDelayNoFault) {
  EXPECT_EQ(simulate_clock_case("asymmetry_with_good_clocks").count_outcomes(FaultOutcome::on_time), 100);
  const SimulatedRun run = simulate_clock_case("narrow_paths");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 100);
  for (const FaultReport& fault : run.report.faults) {
    EXPECT_NE(fault.rejection, Verdict::bad_clock);
  }
}

}  // namespace
}  // namespace wabp
