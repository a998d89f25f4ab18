#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// Simulates one fault, 5 ms after the cut that `cut_keys` describe.
Report simulate_cuts(int network_count, std::string_view cut_keys) {
  const Scenario scenario = parse_scenario(fmt::format(R"(
        seed = 2
        duration_ms = 1000
        grid = {{substations = 12}}
        network = {{delay_ms = [2, 5], network_count = {0}}}
        event = [{{at_ms = 100, action = "fault", name = "f", type = "ag"}},
                 {{at_ms = 95, duration_ms = 200, {1}}}])",
                                                       network_count, cut_keys),
                                           "cuts.toml");
  Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {});
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_THAT(report.invalid_reasons, testing::IsEmpty());
  return report;
}

TEST(TwoNetworks, CutJustBeforeAFaultCostsNoReroute) {
  for (const char* cut_keys :
       {R"(action = "cut_link", target = "terminal:f")", R"(action = "cut_network", network = 0)"}) {
    SCOPED_TRACE(cut_keys);
    const FaultReport fault = simulate_cuts(2, cut_keys).faults.at(0);
    EXPECT_EQ(fault.outcome, FaultOutcome::on_time);
    EXPECT_LT(fault.inception_latency.value_or(1s), 25ms);
    EXPECT_GT(simulate_cuts(1, cut_keys).faults.at(0).inception_latency.value_or(1s), 25ms);
  }
}

TEST(TwoNetworks, SecondNetworkCannotBeCutInAScenarioWithOne) {
  EXPECT_THROW(simulate_cuts(1, R"(action = "cut_network", network = 1)"), InputError);
}

TEST(TwoNetworks, MixedFailuresBreakNoPromise) {
  for (const std::uint64_t seed : {1, 2}) {
    const CampaignRun run =
        execute_campaign_run({.failure_class = FailureClass::two_networks, .area_sizes = std::array{7, 8}}, seed);
    EXPECT_THAT(run.failures, testing::IsEmpty()) << run.scenario_text;
  }
}

}  // namespace
}  // namespace wabp
