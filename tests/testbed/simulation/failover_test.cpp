#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

class Failover : public testing::TestWithParam<std::string> {};

TEST_P(Failover, IsOnTimeAndNoFasterThanTheReportedPath) {
  Scenario scenario =
      read_scenario(WABP_SOURCE_DIRECTORY "/tests/testbed/simulation/regressions/" + GetParam() + ".toml");
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {.is_strict = true});
    EXPECT_THAT(report.violations, testing::IsEmpty());
    EXPECT_FALSE(report.faults.empty());
    for (const FaultReport& fault : report.faults) {
      ASSERT_EQ(fault.outcome, FaultOutcome::on_time) << "seed " << scenario.seed;
      EXPECT_GE(fault.latency, fault.path_delay);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Scenarios, Failover,
                         testing::Values("end_cut_without_standby", "holder_pauses_in_small_area",
                                         "holder_pauses_on_equal_long_paths", "standby_notice_is_too_slow"),
                         [](const auto& parameter) { return parameter.param; });

TEST(NeedlessHandover, DoesNotFollowAStallDuringAPowerSwing) {
  const Scenario scenario =
      read_scenario(WABP_SOURCE_DIRECTORY "/tests/testbed/simulation/regressions/stalls_during_power_swing.toml");
  EXPECT_THAT(check_run(simulate_scenario(scenario, make_plan(scenario)).record).handovers, testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
