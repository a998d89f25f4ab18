#include <fmt/core.h>

#include "operations/history/area_coverage.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

struct RefusalCounts {
  int logged = 0;
  int superseded = 0;
};

/// Simulates ten faults from 0.3 s on beside `events`, expects a report of each, and counts the substations' refusals.
RefusalCounts count_substation_refusals(const std::string& events) {
  const Scenario scenario =
      parse_scenario(fmt::format("seed = 1\nduration_ms = 3000\ngrid.substations = 16\nnetwork.delay_ms = [2, 9]\n"
                                 "event = [{{at_ms = 300, action = 'storm', count = 10, duration_ms = 800}}, {}]",
                                 events),
                     "unconfirmed.toml");
  const RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  EXPECT_THAT(check_run(record).violations, testing::IsEmpty());
  std::vector<CoverageEntry> coverage_entries;
  std::vector<RefusalEntry> refusals;
  const NodeLog& master_log = record.final_logs.back();
  master_log.for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    if (const auto* coverage = std::get_if<CoverageEntry>(&entry)) {
      coverage_entries.push_back(*coverage);
    } else if (const auto* refusal = std::get_if<RefusalEntry>(&entry)) {
      refusals.push_back(*refusal);
    }
  });
  AreaCoverage coverage;
  coverage.add_entries(coverage_entries, master_log.node, Tick{});
  RefusalCounts counts;
  for (const auto& [reporter, refusal, time] : refusals) {
    if (refusal.reason == RefusalReason::no_holder) {
      const Tick start = refusal.window.start;
      ++counts.logged;
      counts.superseded += coverage.is_covered_by_masters(reporter, {start, start + 90ms}) ? 1 : 0;
    }
  }
  return counts;
}

TEST(UnconfirmedPickup, IsSupersededAfterAStallOfBothMasters) {
  const RefusalCounts counts = count_substation_refusals(
      "{at_ms = 700, action = 'pause', target = 'masters', scope = 'host', duration_ms = 130}");
  EXPECT_GT(counts.logged, 0);
  EXPECT_EQ(counts.superseded, counts.logged);
}

TEST(UnconfirmedPickup, IsSupersededIfOnlyTheMastersDatagramsAreLost) {
  const RefusalCounts counts = count_substation_refusals(
      "{at_ms = 500, action = 'cut', target = 'masters', peer = 's0003', one_way = true, duration_ms = 1000}");
  EXPECT_GT(counts.logged, 0);
  EXPECT_EQ(counts.superseded, counts.logged);
}

TEST(UnconfirmedPickup, StandsIfNoMasterRan) {
  const RefusalCounts counts = count_substation_refusals(
      "{at_ms = 100, action = 'kill', target = 'masters'}, {at_ms = 1800, action = 'restart', target = 'masters'}");
  EXPECT_GT(counts.logged, 0);
  EXPECT_EQ(counts.superseded, 0);
}

TEST(UnconfirmedPickup, RecloseJustAfterAnExecutionIsRefusedWhileNoMasterRuns) {
  for (const std::string_view element : {"line", "bus", "transformer"}) {
    for (const int dead_time_ms : {25, 60, 100}) {
      const Scenario scenario = parse_scenario(fmt::format(R"(
duration_ms = 2500
grid.substations = 8
network.delay_ms = [2, 6]
event = [{{at_ms = 500, action = "fault", element = "{}", type = "abc", local_clear_ms = 60, reclose_after_ms = {}, permanent = true}},
         {{at_ms = 540, action = "kill", target = "masters"}}, {{at_ms = 1500, action = "restart", target = "masters"}}]
)",
                                                           element, dead_time_ms),
                                               "reclose.toml");
      const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
      EXPECT_THAT(report.violations, testing::IsEmpty()) << element << " " << dead_time_ms;
      EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::on_time);
      EXPECT_EQ(report.faults.at(0).later_stages.at(0).refusal_reason, RefusalReason::no_holder);
    }
  }
}

}  // namespace
}  // namespace wabp
