#include <gmock/gmock.h>

#include "support/expected_failure.hpp"
#include "support/station_examples.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

TEST(KnownViolations, OneCoreBusHasNoRefusalLongAfterTheTripOfItsLine) {
  const CampaignRun run = execute_campaign_run(
      {.failure_class = FailureClass::backup_duty, .area_sizes = std::array{5, 8}, .one_core_percent = 100}, 850195);
  expect_known_failure("a one-core bus can be refused for 0.4 s after the trip of its line",
                       [&] { EXPECT_THAT(run.failures, testing::IsEmpty()); });
}

TEST(KnownViolations, ShortWeakFaultDuringTwoOthersHasARowWithATripDelay) {
  const CampaignRun run =
      execute_campaign_run({.failure_class = FailureClass::backup_duty, .one_core_percent = 0}, 910157);
  expect_known_failure("with a trip delay, the third of three overlapping faults can have no row",
                       [&] { EXPECT_THAT(run.failures, testing::IsEmpty()); });
}

TEST(KnownViolations, CutOffStationIsNotTrippedByOverlappingFaultsOfItsTwoBusbars) {
  const std::string text = "grid.case = '" + get_station_example_path("breaker-and-a-half").string() + R"('
duration_ms = 1300
protection.dead_station_delay_ms = 250
event = [{at_ms = 100, action = "cut", target = "Ashford"},
         {at_ms = 500, action = "fault", element_name = "ASH400", type = "abc", local_clear_ms = 200},
         {at_ms = 650, action = "fault", element_name = "ASH400B", type = "abc", local_clear_ms = 200}]
)";
  const Scenario scenario = parse_scenario(text, "two_busbars.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  ASSERT_EQ(report.faults.size(), 2);
  expect_known_failure("the dead-station stage takes two overlapping faults at one electrical point for one",
                       [&] { EXPECT_THAT(report.violations, testing::IsEmpty()); });
}

TEST(KnownViolations, RecloseAfterADeadTimeOf20MsHasItsOwnTripDelay) {
  const std::string text = R"(
duration_ms = 15000
grid.substations = 6
network.delay_ms = [2, 9]
protection.trip_delay_ms = 60
event = [{at_ms = 500, action = "fault", reclose_after_ms = 20, permanent = true, repeat = 20, every_ms = 701}]
)";
  // About one reclose in 40 trips early.
  Report report;
  for (int seed = 2; seed <= 6 && report.violations.empty(); ++seed) {
    const Scenario scenario = parse_scenario("seed = " + std::to_string(seed) + text, "short_dead_time.toml");
    report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  }
  expect_known_failure("a reclose after a very short dead time can trip before its delay",
                       [&] { EXPECT_THAT(report.violations, testing::IsEmpty()); });
}

}  // namespace
}  // namespace wabp
