#include "planning/planner/assessment/assessment.hpp"
#include "support/hub_grid.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

// See journal/bugs/large-stations-exceed-fixed-capacities.md.
TEST(RequiredLink, CarriesAStormOfStationsWithListedSwitches) {
  const auto count_healthy_refusals = [](std::optional<double> substation_access_mbit_s) {
    Scenario scenario = parse_scenario(R"(
seed = 1
duration_ms = 2100
grid = {substations = 14, station_layouts = "mixed"}
network = {delay_ms = [2, 9], jitter_ms = 0.2, master_access_mbit_s = 155}
event = [{at_ms = 100, action = "storm", count = 10, repeat = 2, every_ms = 1000}]
)",
                                       "required_link.toml");
    scenario.network.substation_access_mbit_s = substation_access_mbit_s;
    SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
    run.report = check_run(run.record);
    EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
    EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
    EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 20);
    return run.report.healthy_refusal_count;
  };
  EXPECT_EQ(count_healthy_refusals(std::nullopt), 0);
  EXPECT_EQ(count_healthy_refusals(10), 0);
}

TEST(RequiredLink, CarriesTheFaultsOfABusWithTheMostTerminals) {
  const TemporaryDirectory directory;
  const Scenario scenario = parse_scenario(R"(
seed = 1
duration_ms = 1700
network = {delay_ms = [2, 9], jitter_ms = 0.2, master_access_mbit_s = 155, substation_access_mbit_s = 10}
event = [{at_ms = 100, action = "fault", element_name = "L0", type = "abc", position = 0.03, reclose_after_ms = 200},
         {at_ms = 503, action = "fault", element_name = "L7", type = "ag", position = 0.5, reclose_after_ms = 200},
         {at_ms = 906, action = "fault", element_name = "L9", type = "bc", position = 0.97, reclose_after_ms = 200},
         {at_ms = 1309, action = "fault", element_name = "Hub0", type = "ag", reclose_after_ms = 200}]
)" + write_hub_grid(directory, kMaxZoneTerminals - 1),
                                           "hub.toml");
  Plan plan = make_plan(scenario);
  // A witness has a link of twice the rate.
  std::vector<NodeId> others = plan.areas.at(0).substations;
  std::erase(others, find_node(plan, "Hub").value());
  plan.areas.at(0).witnesses.assign(others.begin(), others.begin() + kMaxWitnesses);
  SimulatedRun run{.record = simulate_scenario(scenario, plan).record};
  run.report = check_run(run.record);
  EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 4);
  EXPECT_EQ(run.report.healthy_refusal_count, 0);
}

TEST(RequiredLink, PlannerNamesAStationThatNeedsAFasterOne) {
  const auto list_warnings = [](int bus_count) {
    const TemporaryDirectory directory;
    const std::string grid = write_hub_grid(directory, kMaxZoneTerminals - 1, bus_count);
    return assess_plan(make_plan(parse_scenario("duration_ms = 1\n" + grid, "hub.toml"))).warnings;
  };
  EXPECT_THAT(list_warnings(1), testing::Each(testing::Not(testing::HasSubstr("access link"))));
  EXPECT_THAT(list_warnings(2),
              testing::Contains("Hub has 128 terminals, so its access link needs 20 Mbit/s instead of 10"));
}

}  // namespace
}  // namespace wabp
