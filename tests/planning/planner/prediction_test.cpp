#include <fmt/core.h>
#include <gtest/gtest.h>

#include "planning/planner/assessment/latency_prediction.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/simulation/simulation.hpp"

namespace wabp {
namespace {

constexpr std::string_view kKillEvent =
    R"({at_ms = 190, action = "kill", scope = "host", target = "holder", on = "decision"},)";

/// Simulates `events` and one bolted fault, and compares the fault's latency with the member `prediction`.
void expect_agreement(std::string_view events, double ZonePrediction::*prediction, bool is_upper_bound = false,
                      std::string_view delay_range_ms = "2, 8") {
  for (int seed = 0; seed < 10; ++seed) {
    const std::string text = fmt::format(R"(seed = {}
duration_ms = 400
grid.substations = 30
network = {{delay_ms = [{}], jitter_ms = 0, loss_percent = 0}}
event = [{} {{at_ms = 200, action = "fault", type = "abc"}}])",
                                         seed, delay_range_ms, events);
    const Scenario scenario = parse_scenario(text, "prediction.toml");
    const Plan plan = make_plan(scenario);
    const RunRecord record = simulate_scenario(scenario, plan).record;
    const ZonePrediction zone =
        predict_latencies(plan, CutAnalysis(plan.communication))[to_underlying(record.grid.faults.at(0).zone)];
    const double latency_ms = to_milliseconds(check_run(record).faults.at(0).latency.value());
    EXPECT_NEAR(is_upper_bound ? std::max(latency_ms, zone.*prediction) : latency_ms, zone.*prediction, 0.5) << seed;
  }
}

TEST(LatencyPrediction, MatchesTheSimulatorNormally) { expect_agreement("", &ZonePrediction::normal_ms); }

TEST(LatencyPrediction, MatchesTheSimulatorThroughACrash) {
  expect_agreement(kKillEvent, &ZonePrediction::holder_crash_ms);
}

TEST(LatencyPrediction, IncludesTheInterlockThroughACrashOnShortPaths) {
  expect_agreement(kKillEvent, &ZonePrediction::holder_crash_ms, /*is_upper_bound=*/false, "0.3, 1");
}

TEST(LatencyPrediction, MatchesTheSimulatorWithASlowStandby) {
  expect_agreement(
      fmt::format(R"({{at_ms = 0, action = "impair", target = "standby", extra_delay_ms = 6}}, {})", kKillEvent),
      &ZonePrediction::slow_standby_ms);
}

TEST(LatencyPrediction, BoundsTheLatencyThroughACrashOfTheProcess) {
  const std::string kill_event =
      R"({at_ms = 190, action = "kill", scope = "process", target = "holder", on = "decision"},)";
  expect_agreement(kill_event, &ZonePrediction::holder_crash_ms, /*is_upper_bound=*/true);
  expect_agreement(R"({at_ms = 0, action = "impair", target = "standby", extra_delay_ms = 6},)" + kill_event,
                   &ZonePrediction::slow_standby_ms, /*is_upper_bound=*/true);
}

}  // namespace
}  // namespace wabp
