#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

TEST(BothCoresRegression, OpenCoreThatIsStillInUseDoesNotConfirmAReversedOne) {
  const Scenario scenario = read_scenario(
      WABP_SOURCE_DIRECTORY "/tests/testbed/simulation/regressions/open_core_in_use_beside_reversed_core.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {});
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_THAT(report.faults, testing::Contains(testing::Field(&FaultReport::outcome, FaultOutcome::on_time)));
}

}  // namespace
}  // namespace wabp
