#include "simulation/simulated_run.hpp"
#include "support/expected_failure.hpp"
#include "testbed/campaign/campaign_scenarios.hpp"

namespace wabp {
namespace {

TEST(KnownMisses, StuckBusBreakerIsReportedDuringOverlappingFaults) {
  const Scenario scenario = parse_scenario(generate_mixed_scenario(15000138, {}), "mixed.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  EXPECT_THAT(report.violations,
              testing::Each(testing::Field(&Violation::detail, testing::HasSubstr("stage of the fault on bus s0019"))));
  expect_known_failure("a stuck breaker of a bus has no row during overlapping faults",
                       [&] { EXPECT_THAT(report.violations, testing::IsEmpty()); });
}

}  // namespace
}  // namespace wabp
