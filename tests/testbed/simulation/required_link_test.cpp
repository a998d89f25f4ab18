#include "support/expected_failure.hpp"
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
  EXPECT_THAT(count_healthy_refusals(10),
              has_known_bug("10 Mbit/s is too slow for a large station", 0U, testing::Gt(0U)));
}

}  // namespace
}  // namespace wabp
