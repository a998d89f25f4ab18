// See journal/bugs/ordinary-clearings-read-wrongly.md.

#include "support/station_examples.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// Simulates faults of an example of examples/stations that main protection clears within a trip delay of 100 ms.
SimulatedRun simulate_main_clearances(const std::string& example, int fault_count, const std::string& fault_keys) {
  const Scenario scenario = parse_scenario(
      fmt::format(R"(
duration_ms = {}
grid.case = '{}'
protection.trip_delay_ms = 100
network = {{delay_ms = [1, 2], jitter_ms = 0.3}}
event = [{{at_ms = 300, action = "fault", type = "ag", local_clear_ms = 60, repeat = {}, every_ms = 1301, {}}}]
)",
                  1301 * fault_count, get_station_example_path(example).string(), fault_count, fault_keys),
      "main_clearance.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record);
  EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  EXPECT_EQ(run.report.faults.size(), fault_count);
  EXPECT_EQ(run.count_remote_trips(), 0);
  return run;
}

/// Returns the reasons for which a master's log lists the faulted zone as refused or cleared.
std::set<std::string> list_faulted_zone_reasons(const SimulatedRun& run) {
  std::set<std::string> reasons;
  run.record.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    const auto* refusal = std::get_if<RefusalEntry>(&entry);
    if (refusal != nullptr && refusal->refusal.window.zone == run.record.grid.faults.at(0).zone &&
        is_master(run.record.description->topology.areas.front(), refusal->reporter)) {
      reasons.emplace(get_name(refusal->refusal.reason));
    }
  });
  return reasons;
}

TEST(MainClearance, FaultOfABusWithoutAFeederReadsClearedByMain) {
  const auto list_reasons = [](const std::string& bus) {
    return list_faulted_zone_reasons(
        simulate_main_clearances("double-busbar", 2, "reclose_after_ms = 200, element_name = '" + bus + "'"));
  };
  EXPECT_THAT(list_reasons("BEL230"), testing::ElementsAre("cleared_by_main"));
  EXPECT_THAT(list_reasons("BEL400A"), testing::ElementsAre("cleared_by_main"));
}

TEST(MainClearance, MasterThatMissedTheInceptionDatesItsReportByTheCheckpoints) {
  const Scenario scenario = parse_scenario("grid.case = '" + get_station_example_path("ring").string() + R"('
duration_ms = 1200
protection.trip_delay_ms = 256
event = [{at_ms = 300, action = "cut", target = "Ashford", peer = "holder", duration_ms = 320},
         {at_ms = 500, action = "fault", element_name = "ASH-AT1", type = "ag", local_clear_ms = 170}]
)",
                                           "missed_inception.toml");
  const RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  EXPECT_THAT(format_violations(check_run(record)), testing::IsEmpty());
  std::vector<Tick> starts;
  record.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    const auto* refusal = std::get_if<RefusalEntry>(&entry);
    if (refusal != nullptr && refusal->refusal.reason == RefusalReason::cleared_by_main) {
      starts.push_back(refusal->refusal.window.start);
    }
  });
  ASSERT_EQ(starts.size(), 2);
  EXPECT_LE(std::chrono::abs(starts[0] - starts[1]), kCheckpointInterval);
}

TEST(MainClearance, SinglePoleDeadTimeAddsNoRefusal) {
  // The result depends on the arrival of the frames.
  const SimulatedRun run = simulate_main_clearances(
      "ring", 16, "element_name = 'GRA-HAR-IRV', position = 0.3, single_pole = true, reclose_after_ms = 500");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::cleared_by_main), 16);
  EXPECT_THAT(list_faulted_zone_reasons(run), testing::ElementsAre("cleared_by_main"));
}

}  // namespace
}  // namespace wabp
