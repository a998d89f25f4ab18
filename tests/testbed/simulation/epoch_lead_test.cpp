#include <fmt/core.h>

#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// All clocks step back by `step_ms` at 2.5 s, about 0.4 s after an epoch has started.
Report simulate_backward_step(int step_ms, std::string_view extra_events) {
  constexpr std::string_view kScenario = R"(
seed = 1
duration_ms = 6500
grid.substations = 6
network.delay_ms = [2, 4]
event = [{{at_ms = 2000, action = "restart", target = "masters"}},
         {{at_ms = 2500, action = "clock_step", target = "masters", offset_ms = -{0}}},
         {{at_ms = 2500, action = "clock_step", target = "substations", offset_ms = -{0}}}, {1}]
)";
  const Scenario scenario = parse_scenario(fmt::format(kScenario, step_ms, extra_events), "backward_step.toml");
  Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  EXPECT_THAT(report.invalid_reasons, testing::IsEmpty());
  return report;
}

std::string format_restart(int at_ms, std::string_view target, std::string_view disk = "keep") {
  return fmt::format("{{at_ms = {}, action = 'restart', target = '{}', disk = '{}'}},", at_ms, target, disk);
}

/// The parameter is the step in milliseconds.
class BackwardStep : public testing::TestWithParam<int> {};

TEST_P(BackwardStep, LowersNoEpochWhileAnyGroupOfNodesKeepsRunning) {
  for (const std::string& restarts :
       {std::string(), format_restart(2600, "standby"), format_restart(2600, "holder"), format_restart(3500, "standby"),
        format_restart(2600, "masters"), format_restart(2600, "substations"),
        format_restart(2600, "substations") + format_restart(3600, "masters")}) {
    SCOPED_TRACE(restarts);
    const Report report = simulate_backward_step(GetParam(), restarts + "{at_ms = 4500, action = 'fault'}");
    EXPECT_THAT(report.violations, testing::IsEmpty());
    EXPECT_GE(report.handovers.size(), 2);
    EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::on_time);
  }
}

INSTANTIATE_TEST_SUITE_P(Steps, BackwardStep, testing::Values(1800, 3'600'000));

TEST(EpochFall, DoesNotFollowARestartOfEveryNodeWhileAnyGroupKeepsItsLogs) {
  for (const std::string& restarts :
       {format_restart(2600, "masters", "power_loss") + format_restart(2600, "substations", "power_loss"),
        format_restart(2600, "masters", "empty") + format_restart(2600, "substations"),
        format_restart(2600, "masters") + format_restart(2600, "substations", "empty"),
        format_restart(2600, "holder", "empty") + format_restart(2600, "standby") +
            format_restart(2600, "substations", "empty"),
        "{at_ms = 2550, action = 'disk_full', target = 'masters', duration_ms = 1000}," +
            format_restart(2600, "masters") + format_restart(2600, "substations", "empty"),
        format_restart(3600, "masters") + format_restart(3600, "substations")}) {
    SCOPED_TRACE(restarts);
    const Report report = simulate_backward_step(3'600'000, restarts + "{at_ms = 5500, action = 'fault'}");
    EXPECT_THAT(report.violations, testing::IsEmpty());
    EXPECT_GE(report.handovers.size(), 2);
    EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::on_time);
  }
}

TEST(EpochFall, FollowsTheLossOfEveryLogAndIsReported) {
  const Report report = simulate_backward_step(3'600'000, format_restart(2600, "masters", "empty") +
                                                              format_restart(2600, "substations", "empty") +
                                                              "{at_ms = 4500, action = 'fault'}");
  EXPECT_THAT(report.violations,
              testing::ElementsAre(testing::Field(&Violation::detail, testing::HasSubstr("after the higher epoch"))));
  EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::on_time);
}

}  // namespace
}  // namespace wabp
