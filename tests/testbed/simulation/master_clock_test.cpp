#include <fmt/core.h>

#include "support/expected_failure.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// `events` are inline tables, each followed by a comma. A line fault follows them at 3 s.
SimulatedRun simulate_events(const std::string& events) {
  const Scenario scenario =
      parse_scenario(fmt::format("seed = 1\nduration_ms = 3200\ngrid.substations = 7\nnetwork.delay_ms = [4, 5]\n"
                                 "event = [{}{{at_ms = 3000, action = 'fault', type = 'abc'}}]",
                                 events),
                     "master_clock.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record, {});
  for (const Violation& violation : run.report.violations) {
    ADD_FAILURE() << violation.detail;
  }
  return run;
}

std::string format_wrong_start(std::string_view target, double offset_ms, int duration_ms) {
  return fmt::format(
      "{{at_ms = 100, action = 'kill', target = '{0}'}},"
      "{{at_ms = 110, action = 'clock_step', target = '{0}', offset_ms = {1}, duration_ms = {2}}},"
      "{{at_ms = 120, action = 'restart', target = '{0}'}},",
      target, offset_ms, duration_ms);
}

TEST(MasterClock, CorrectionUnderAsymmetryLeavesAHolder) {
  // An asymmetry of 0.8 ms hides the error at the start.
  for (const double asymmetry_ms : {3.5, 0.8}) {
    const std::string asymmetry = fmt::format(
        "{{at_ms = 0, action = 'impair', target = 'masters', peer = 'substations', one_way = true, extra_delay_ms = "
        "{}}},",
        asymmetry_ms);
    const SimulatedRun run = simulate_events(asymmetry + format_wrong_start("masters", 0.4, 1900));
    EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 1) << asymmetry_ms << " ms";
  }
}

TEST(MasterClock, LoneMasterHoldsAgainAfterACorrectedStepAndAPause) {
  const SimulatedRun run = simulate_events(
      "{at_ms = 0, action = 'kill', target = 'area0-standby'},"
      "{at_ms = 100, action = 'clock_step', target = 'area0-primary', offset_ms = -3.7, duration_ms = 1200},"
      "{at_ms = 2500, action = 'pause', target = 'area0-primary', duration_ms = 40},");
  const Timestamp time = run.record.description->started_at + 2900ms;
  EXPECT_TRUE(std::ranges::any_of(run.record.traffic.claims, [&](const AuthorityClaim& claim) {
    return claim.from <= time && time < claim.until;
  }));
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 1);
}

TEST(MasterClock, SmallDriftOfAllSubstationsLeavesAHolder) {
  const SimulatedRun run =
      simulate_events("{at_ms = 0, action = 'clock_drift', target = 'substations', drift_ppm = 330},");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 1);
}

TEST(MasterClock, DriftOfAllSubstationsPastTheirPathDelayLeavesAHolder) {
  const SimulatedRun run = simulate_events(
      "{at_ms = 0, action = 'clock_drift', target = 'substations', drift_ppm = 4000, duration_ms = 1500},");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::unreported), 0);
  expect_known_failure("common drift of most substations",
                       [&] { EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 1); });
}

TEST(MasterClock, ErrorAtTheStartCausesNoOverlapOfLeaderTerms) {
  for (const Duration offset : {-2ms, 2ms}) {
    SCOPED_TRACE(to_milliseconds(offset));
    // A slower holder hands over at an agreed instant, which leaves the least slack.
    std::string events = format_wrong_start("standby", to_milliseconds(offset), 10'000);
    for (const int at_ms : {1000, 1010, 1020, 2000, 2010, 2020}) {
      events += fmt::format(
          "{{at_ms = {}, action = 'impair', target = 'holder', extra_delay_ms = 1, duration_ms = 700}},", at_ms);
    }
    const SimulatedRun run = simulate_events(events);
    const NodeId standby = run.record.description->topology.areas.front().masters[1];
    const auto& claims = run.record.traffic.claims;
    ASSERT_GT(std::ranges::count(claims, standby, &AuthorityClaim::master), 0);
    for (const AuthorityClaim& shifted : claims) {
      for (const AuthorityClaim& other : claims) {
        if (shifted.master == standby && other.master != standby) {
          const Duration overlap =
              std::min(shifted.until - offset, other.until) - std::max(shifted.from - offset, other.from);
          EXPECT_LE(to_milliseconds(overlap), 0);
        }
      }
    }
    EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 1);
  }
}

}  // namespace
}  // namespace wabp
