#include "testbed/campaign/campaign.hpp"

#include <nlohmann/json.hpp>
#include <set>

#include "support/temporary_directory.hpp"
#include "testbed/record/run_directory.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// One run on three areas of 120 substations would take longer than all other tests together.
constexpr AreaSizes kAreaSizes{{7, 20}};

class MixedCampaign : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MixedCampaign, KeepsEveryPromiseAndRecovers) {
  const CampaignRun run = execute_campaign_run({.area_sizes = kAreaSizes}, GetParam());
  EXPECT_THAT(run.failures, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedCampaign, testing::Range<std::uint64_t>(1, 13), testing::PrintToStringParamName());

TEST(Campaign, ClassicScenariosKeepEveryPromise) {
  const CampaignOptions options{.failure_class = FailureClass::classic, .area_sizes = kAreaSizes, .min_run_count = 40};
  const CampaignStatistics statistics = run_campaign(options, [](const CampaignRun& run, const auto& /*statistics*/) {
    EXPECT_THAT(run.failures, testing::IsEmpty()) << run.scenario_text;
  });
  EXPECT_GE(statistics.fault_count, options.min_run_count);
}

TEST(Campaign, PercentilesCountAMissAsOverTheDeadline) {
  CampaignRun run;
  run.report.faults.resize(9, {.outcome = FaultOutcome::refused});
  run.report.faults.resize(1000, {.outcome = FaultOutcome::on_time, .latency = 14ms});
  CampaignStatistics statistics;
  add_campaign_run(statistics, run);
  const auto latencies = make_campaign_json(statistics)["latency_ms"];
  EXPECT_EQ(latencies["count"], 1000);
  EXPECT_EQ(latencies["p99"], 14);
  EXPECT_EQ(latencies["p99.9"], kMissedLatency);
}

TEST(Campaign, GeneratesEveryAction) {
  std::set<std::size_t> grid_actions;
  std::set<InjectedAction> node_actions;
  std::set<DiskMode> disk_modes;
  std::set<OrderAction> order_actions;
  std::set<BlockScope> block_scopes;
  int grid_change_count = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    const Scenario scenario = parse_scenario(generate_mixed_scenario(seed, {}), "mixed.toml");
    grid_change_count += scenario.grid_change ? 1 : 0;
    for (const ScenarioEvent& event : scenario.events) {
      if (const auto* grid_action = std::get_if<GridAction>(&event.action)) {
        grid_actions.insert(grid_action->index());
      } else if (const auto* node_action = std::get_if<NodeAction>(&event.action)) {
        node_actions.insert(node_action->kind);
        disk_modes.insert(node_action->disk);
      } else if (const auto* order = std::get_if<OrderEvent>(&event.action)) {
        order_actions.insert(order->action);
        block_scopes.insert(order->scope);
      }
    }
  }
  // These two actions are in another class.
  for (const GridEvent& event : make_grid_events(parse_scenario(generate_stations_scenario(4, {}, true), "s.toml"))) {
    if (std::holds_alternative<SwitchAction>(event.action) || std::holds_alternative<DcLossAction>(event.action)) {
      grid_actions.insert(event.action.index());
    }
  }
  EXPECT_EQ(grid_actions.size(), std::variant_size_v<GridAction>);
  EXPECT_EQ(node_actions.size(), 11);
  EXPECT_EQ(disk_modes.size(), 5);
  EXPECT_GE(grid_change_count, 10);
  EXPECT_EQ(order_actions.size(), 4);
  EXPECT_EQ(block_scopes.size(), kEnumeratorCount<BlockScope>);
}

TEST(Campaign, DrawsOneTwoAndMixedCoresUnlessAnOptionSelectsThem) {
  const auto get_percents = [](std::optional<double> option) {
    std::set<double> percents;
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      const std::string text = add_ct_cores(generate_classic_scenario(seed, {}), seed, option);
      percents.insert(parse_scenario(text, "classic.toml").one_core_percent);
    }
    return percents;
  };
  EXPECT_THAT(get_percents({}), testing::ElementsAre(0, 25, 100));
  EXPECT_THAT(get_percents(100), testing::ElementsAre(100));
}

TEST(Campaign, ResultIsIndependentOfThreadCount) {
  const auto run_on_threads = [](std::size_t thread_count) {
    const CampaignOptions options{
        .area_sizes = kAreaSizes, .min_run_count = 2, .min_fault_count = 1, .thread_count = thread_count};
    return make_campaign_json(run_campaign(options, [](const auto&, const auto&) {}));
  };
  const nlohmann::ordered_json result = run_on_threads(1);
  EXPECT_EQ(result["run_count"], 2);
  EXPECT_EQ(result, run_on_threads(2));
}

TEST(Simulation, PlacesThreeAdjacentFaults) {
  Scenario scenario = parse_scenario(R"(duration_ms = 10
      grid = { substations = 16 }
      event = [{ at_ms = 10, action = "fault", name = "first" },
               { at_ms = 10, action = "fault", name = "second", relative_to = "first", relation = "adjacent" },
               { at_ms = 10, action = "fault", relative_to = "second", relation = "adjacent" }])",
                                     "adjacent.toml");
  for (scenario.seed = 1; scenario.seed <= 8; ++scenario.seed) {
    EXPECT_THAT(simulate_scenario(scenario, make_plan(scenario)).record.invalid_reasons, testing::IsEmpty());
  }
}

TEST(Simulation, OneSeedGivesOneRecord) {
  const auto simulate_seed = [](std::uint64_t seed) {
    Scenario scenario = read_scenario(WABP_SOURCE_DIRECTORY "/tests/fuzz/corpus/scenario/all_actions.toml");
    scenario.seed = seed;
    const TemporaryDirectory directory;
    write_run_record(directory.get_path(), "host", simulate_scenario(scenario, make_plan(scenario)).record);
    return directory.read_file("record/host.record");
  };
  const std::string record = simulate_seed(1);
  EXPECT_TRUE(record == simulate_seed(1));
  EXPECT_FALSE(record == simulate_seed(2));
}

TEST(Simulation, RecordDoesNotDependOnTheThreadCount) {
  Scenario scenario = read_scenario(WABP_SOURCE_DIRECTORY "/scenarios/demo.toml");
  scenario.grid.substation_count = 30;
  const Plan plan = make_plan(scenario);
  std::vector<Duration> progress;
  const auto simulate_record = [&](const SimulationOptions& options) {
    const TemporaryDirectory directory;
    write_run_record(directory.get_path(), "host", simulate_scenario(scenario, plan, options).record);
    return directory.read_file("record/host.record");
  };
  const auto get_thread_limit = [&] { return 2 + progress.size() / 100; };
  const auto record_progress = [&](Duration elapsed, Duration /*total*/) { progress.push_back(elapsed); };
  EXPECT_TRUE(simulate_record({}) == simulate_record({get_thread_limit, record_progress}));
  EXPECT_TRUE(std::ranges::is_sorted(progress));
  EXPECT_GE(progress.back(), scenario.duration);
}

}  // namespace
}  // namespace wabp
