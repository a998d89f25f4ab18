#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

TEST(PartlyBlockedTrip, ReportListsTheBreakersThatTripped) {
  const Scenario scenario = parse_scenario(
      "seed = 1\nduration_ms = 1400\ngrid.substations = 5\nevent = ["
      "{at_ms = 100, action = 'block', scope = 'breaker', target = 'terminal:f'},"
      "{at_ms = 600, action = 'fault', element = 'bus', name = 'f', type = 'abc'}]",
      "partly_blocked.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record, {});
  EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
  ASSERT_GE(run.count_remote_trips(), 3);
  EXPECT_THAT(run.report.faults.at(0).tripped_breakers, testing::SizeIs(3));
}

}  // namespace
}  // namespace wabp
