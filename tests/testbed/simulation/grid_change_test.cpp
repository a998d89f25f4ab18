#include "testbed/simulation/grid_change.hpp"

#include "operations/history/repeated_coverage.hpp"
#include "platform/catalog/catalog.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/power/grid_simulator.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

Scenario read_grid_change(const std::string& name) {
  return read_scenario(WABP_SOURCE_DIRECTORY "/tests/testbed/simulation/grid_changes/" + name + ".toml");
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
  std::vector<CoverageEntry> coverage;
  record.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    if (const auto* match = std::get_if<CoverageEntry>(&entry)) {
      coverage.push_back(*match);
    }
  });
  EXPECT_THAT(find_overwritten_restarts(coverage), testing::IsEmpty()) << "a replacement is no restart";
}

INSTANTIATE_TEST_SUITE_P(Elements, GridChangeRollout, testing::Values("line", "substation"),
                         [](const auto& test) { return test.param; });

TEST(GridChange, ReplacementWithOtherTerminalsProtectsTheRemainingOnesAtOnce) {
  const Scenario scenario = read_grid_change("fault_after_replacement");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {.is_strict = true});
  EXPECT_EQ(std::ranges::count(report.faults, FaultOutcome::on_time, &FaultReport::outcome), 8);
}

/// The changed bus is unprotected while its substation and the masters differ, which the strict check reports under P4.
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
  RunRecord record = simulate_scenario(scenario, plan).record;
  ASSERT_GE(record.grid.faults.size(), 8);
  EXPECT_THAT(find_violated_promises(record), testing::ElementsAre(Promise::p4));
  for (RemovedTerminal& terminal : record.removed_terminals) {
    terminal.until = terminal.from;
  }
  EXPECT_THAT(find_violated_promises(record), testing::ElementsAre(Promise::p1, Promise::p4))
      << "the bus tripped without a record of the removed terminal";
}

/// The snapshot holds measurements from before the clock's correction.
TEST(GridChange, ReplacementSoonAfterABackwardClockStepIsProtected) {
  const Scenario scenario = read_grid_change("replacement_after_clock_step");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {.is_strict = true});
  EXPECT_EQ(std::ranges::count(report.faults, FaultOutcome::on_time, &FaultReport::outcome), 16);
}

TEST(GridChange, ReplacementWhileBothMastersAreDownLeavesNoGap) {
  const Scenario scenario = read_grid_change("replacement_without_masters");
  EXPECT_THAT(find_violated_promises(simulate_scenario(scenario, make_plan(scenario)).record), testing::IsEmpty());
}

TEST(GridChange, MasterOfAQuietAreaLogsItsCoverageWhenItIsStopped) {
  const Scenario scenario = parse_scenario(
      "duration_ms = 8000\ngrid.substations = 8\ngrid_change = {at_ms = 500, duration_ms = 7000}\n", "quiet.toml");
  const RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  ASSERT_EQ(record.archived_logs.size(), 4);
  for (const ArchivedLog& archive : record.archived_logs) {
    Tick covered_until;
    archive.log.for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      if (const auto* coverage = std::get_if<CoverageEntry>(&entry);
          coverage != nullptr && coverage->reporter == archive.log.node) {
        covered_until = std::max(covered_until, coverage->until);
      }
    });
    EXPECT_LT(to_milliseconds(archive.at - covered_until), 450);
  }
}

TEST(GridChange, AnyElementDrawsLinesAndSubstations) {
  const Plan plan = make_plan(read_grid_change("substation"));
  std::set<std::size_t> node_counts;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    node_counts.insert(plan_grid_change({.element = GridChangeElement::any}, plan, seed).reduced.nodes.size());
  }
  EXPECT_THAT(node_counts, testing::ElementsAre(plan.nodes.size() - 1, plan.nodes.size()));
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

TEST(GridChange, CheckerRequiresADamagedCatalogOnlyOnceItCouldBeCopiedBack) {
  const Scenario scenario = parse_scenario(R"(duration_ms = 2000
grid.substations = 8
event = [{at_ms = 100, action = "restart", target = "standby", disk = "empty"},
         {at_ms = 900, action = "restart", target = "standby"}])",
                                           "restarts.toml");
  RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  const LogCatalog former = make_log_catalog({.zones = {record.description->topology.zones.at(0)}}, "");
  const auto append_parts = [&](NodeLog& log) {
    std::ranges::for_each(former.parts, [&](const CatalogEntry& part) { log.append_entry(part); });
  };
  const auto has_p7_violation = [&] { return find_violated_promises(record).contains(Promise::p7); };
  const CatalogUseEntry use{.hash = former.parts.at(0).hash};
  record.archived_logs.at(1).log.append_entry(use);
  EXPECT_TRUE(has_p7_violation()) << "no disk fault removed the catalog";
  append_parts(record.archived_logs.at(0).log);
  const NodeId standby = record.archived_logs[0].log.node;
  record.final_logs.at(to_underlying(standby)).append_entry(use);
  EXPECT_FALSE(has_p7_violation());
  append_parts(record.final_logs.at(to_underlying(get_peer_master(record.description->topology.areas[0], standby))));
  EXPECT_TRUE(has_p7_violation()) << "the peer holds the catalog at the end";
}

TEST(GridChange, CheckerRecognizesADamagedCatalogThatWasRefilledBeforeTheNextRestart) {
  const Scenario scenario = parse_scenario(R"(duration_ms = 2000
grid.substations = 8
event = [{at_ms = 100, action = "restart", target = "area0-standby", disk = "empty"},
         {at_ms = 900, action = "restart", target = "area0-primary"}])",
                                           "restarts.toml");
  const RunRecord original = simulate_scenario(scenario, make_plan(scenario)).record;
  const LogCatalog former = make_log_catalog({.zones = {original.description->topology.zones.at(0)}}, "");
  ASSERT_EQ(former.parts.size(), 1);
  const LogEntry part = former.parts[0];
  const LogEntry use = CatalogUseEntry{.hash = former.parts[0].hash};
  for (const bool was_refilled : {false, true}) {
    RunRecord record = original;
    record.archived_logs.at(0).log.append_entry(part);
    record.archived_logs.at(1).log.append_entry(use);
    NodeLog& standby_log = record.final_logs.at(to_underlying(record.archived_logs[0].log.node));
    standby_log.append_entry(was_refilled ? use : part);
    standby_log.append_entry(was_refilled ? part : use);
    EXPECT_EQ(find_violated_promises(record).contains(Promise::p7), !was_refilled);
  }
}

TEST(GridChange, DiskFaultExcusesNoCatalogThatThePeerLackedBefore) {
  const Scenario scenario = parse_scenario(R"(duration_ms = 2000
grid.substations = 8
event = [{at_ms = 100, action = "restart", target = "area0-primary"},
         {at_ms = 900, action = "restart", target = "area0-standby", disk = "empty"}])",
                                           "restarts.toml");
  RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  const LogCatalog former = make_log_catalog({.zones = {record.description->topology.zones.at(0)}}, "");
  for (const CatalogEntry& part : former.parts) {
    record.archived_logs.at(1).log.append_entry(part);
  }
  const CatalogUseEntry use{.hash = former.parts.at(0).hash};
  for (ArchivedLog& archive : record.archived_logs) {
    archive.log.append_entry(use);
    record.final_logs.at(to_underlying(archive.log.node)).append_entry(use);
  }
  const auto is_about_primary =
      testing::Field(&Violation::detail, testing::HasSubstr("the log of area0-primary lacks"));
  EXPECT_THAT(check_run(record, {}).violations, testing::ElementsAre(is_about_primary, is_about_primary));
}

TEST(GridChange, CheckerAcceptsALostCatalogOnlyIfDiskFaultsRemovedBothCopies) {
  // The primary's logs hold the catalog, then nothing, and finally a reference that was merged from the standby.
  const auto find_violations = [](const std::string& primary_disk, bool is_catalog_copied_back) {
    const Scenario scenario = parse_scenario(R"(duration_ms = 2000
grid.substations = 8
event = [{at_ms = 100, action = "restart", target = "area0-primary", disk = ")" +
                                                 primary_disk + R"("},
         {at_ms = 110, action = "restart", target = "area0-standby", disk = "corrupt"},
         {at_ms = 900, action = "restart", target = "area0-primary"}])",
                                             "restarts.toml");
    RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
    const LogCatalog former = make_log_catalog({.zones = {record.description->topology.zones.at(0)}}, "");
    for (const CatalogEntry& part : former.parts) {
      record.archived_logs.at(0).log.append_entry(part);
      record.archived_logs.at(1).log.append_entry(part);
      if (is_catalog_copied_back) {
        record.archived_logs.at(2).log.append_entry(part);
      }
    }
    for (const NodeId master : {record.archived_logs.at(0).log.node, record.archived_logs.at(1).log.node}) {
      record.final_logs.at(to_underlying(master)).append_entry(CatalogUseEntry{.hash = former.parts.at(0).hash});
    }
    return check_run(record, {}).violations;
  };
  // A copy that disappears without a disk fault also violates P3.
  const auto reports_primary_loss = testing::ElementsAre(
      testing::Field(&Violation::promise, Promise::p3),
      testing::Field(&Violation::detail, testing::HasSubstr("the log of area0-primary lacks 1 catalogs")));
  EXPECT_THAT(find_violations("empty", false), testing::IsEmpty());
  EXPECT_THAT(find_violations("keep", false), reports_primary_loss);
  EXPECT_THAT(find_violations("empty", true), reports_primary_loss);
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
