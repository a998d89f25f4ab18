#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

// The slowdown covers a master's datagrams, blocks and records, so this also fails if a storm needs more of them.
TEST(SlowMaster, StormIsOnTimeOnACoreThatCannotEvaluateEveryRecord) {
  Scenario scenario = read_shipped_scenario("storm");
  scenario.duration = 1300ms;
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario), {.master_slowdown = 5}).record};
  run.report = check_run(run.record, {});
  EXPECT_THAT(run.report.violations, testing::IsEmpty());
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 20);
}

}  // namespace
}  // namespace wabp
