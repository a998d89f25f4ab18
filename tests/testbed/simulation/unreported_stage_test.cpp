#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

TEST(OverlappingFaults, StuckBusBreakerIsReported) {
  const Scenario scenario = read_scenario(
      WABP_SOURCE_DIRECTORY "/tests/testbed/simulation/regressions/stuck_bus_breaker_in_overlapping_faults.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  EXPECT_THAT(report.violations, testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
