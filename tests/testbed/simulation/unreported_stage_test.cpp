#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

TEST(OverlappingFaults, StuckBusBreakerIsReported) {
  const Scenario scenario = parse_scenario(generate_mixed_scenario(15000138, {}), "mixed.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  EXPECT_THAT(report.violations, testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
