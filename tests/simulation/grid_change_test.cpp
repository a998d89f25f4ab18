#include "testbed/simulation/grid_change.hpp"

#include "catalog/catalog.hpp"
#include "simulation/simulated_run.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/power/grid_simulator.hpp"

namespace wabp {
namespace {

Scenario read_grid_change(const std::string& name) {
  return read_scenario(WABP_SOURCE_DIRECTORY "/tests/simulation/grid_changes/" + name + ".toml");
}

std::vector<CatalogEntry> read_catalog_parts(const NodeLog& log) {
  std::vector<CatalogEntry> parts;
  log.for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    if (const auto* part = std::get_if<CatalogEntry>(&entry)) {
      parts.push_back(*part);
    }
  });
  return parts;
}

std::set<Promise> find_violated_promises(const RunRecord& record) {
  std::set<Promise> promises;
  for (const Violation& violation : check_run(record, {.is_strict = true}).violations) {
    promises.insert(violation.promise);
  }
  return promises;
}

class GridChangeRollout : public testing::TestWithParam<const char*> {};

TEST_P(GridChangeRollout, MissesNoFaultAndKeepsEveryPromise) {
  const Scenario scenario = read_grid_change(GetParam());
  const RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  const Report report = check_run(record, {.is_strict = true});
  for (const Violation& violation : report.violations) {
    ADD_FAILURE() << get_name(violation.promise) << ": " << violation.detail;
  }
  EXPECT_GE(report.faults.size(), 60);
  for (const FaultReport& fault : report.faults) {
    EXPECT_TRUE(!is_eligible(fault) || fault.outcome == FaultOutcome::on_time) << fault.miss_cause;
  }
  EXPECT_GE(join_catalog_parts(read_catalog_parts(record.final_logs.back())).size(), 2);
}

INSTANTIATE_TEST_SUITE_P(Elements, GridChangeRollout, testing::Values("line", "substation"),
                         [](const auto& test) { return test.param; });

TEST(GridChange, ReplacementWithOtherTerminalsProtectsTheRemainingOnesAtOnce) {
  const Scenario scenario = read_grid_change("fault_after_replacement");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {.is_strict = true});
  EXPECT_EQ(std::ranges::count(report.faults, FaultOutcome::on_time, &FaultReport::outcome), 8);
}

/// The checker knows only the whole grid. It therefore reports the changed bus's misses under P4, and its trips without
/// the removed terminal under P1.
TEST(GridChange, FaultsOfAChangedBusGetNoConflictingDecisionAndTripNothingHealthy) {
  Scenario scenario = read_grid_change("line");
  const Plan plan = make_plan(scenario);
  const FaultAction first{.element = FaultElement::bus, .name = "first"};
  const FaultAction repeated{.element = FaultElement::bus, .relative_to = "first"};
  scenario.events = {{.at = 900ms, .action = first},
                     {.at = 1470ms, .repeat_count = 11, .repeat_interval = 570ms, .action = repeated}};
  const auto is_changed_bus_faulted = [&] {
    const TerminalId faulted =
        GridSimulator(plan, make_grid_events(scenario), scenario.seed).find_fault_terminal("first", 900ms).value();
    return std::ranges::any_of(
        plan_grid_change(*scenario.grid_change, plan, scenario.seed).terminals,
        [&](TerminalId end) { return get_terminal(plan, end).config.bus == get_terminal(plan, faulted).config.bus; });
  };
  while (!is_changed_bus_faulted()) {
    ++scenario.seed;
  }
  const RunRecord record = simulate_scenario(scenario, plan).record;
  ASSERT_GE(record.grid.faults.size(), 8);
  EXPECT_THAT(find_violated_promises(record), testing::ElementsAre(Promise::p1, Promise::p4));
}

TEST(GridChange, CheckerFindsAnIdThatMeansOtherPlantAndAMissingCatalog) {
  const Scenario scenario = parse_scenario("duration_ms = 10\ngrid.substations = 8\n", "idle.toml");
  const RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  ASSERT_THAT(find_violated_promises(record), testing::IsEmpty());

  RunRecord swapped = record;
  Catalog catalog{.zones = record.description->topology.zones};
  std::swap(catalog.zones[0].id, catalog.zones[1].id);
  for (const CatalogEntry& part : make_log_catalog(catalog, "").parts) {
    swapped.final_logs.front().append_entry(part);
  }
  EXPECT_THAT(find_violated_promises(swapped), testing::ElementsAre(Promise::p7));

  RunRecord incomplete = record;
  incomplete.final_logs.front().append_entry(CatalogUseEntry{});
  EXPECT_THAT(find_violated_promises(incomplete), testing::ElementsAre(Promise::p7));
}

TEST(GridChange, CampaignKeepsEveryPromise) {
  const CampaignOptions options{
      .failure_class = FailureClass::grid_change, .area_sizes = AreaSizes{{10, 12}}, .min_run_count = 2};
  run_campaign(options, [](const CampaignRun& run, const auto& /*statistics*/) {
    EXPECT_THAT(run.failures, testing::IsEmpty()) << run.scenario_text;
  });
}

}  // namespace
}  // namespace wabp
