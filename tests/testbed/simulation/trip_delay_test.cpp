#include <fmt/core.h>

#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// One fault in a grid whose zones wait for main protection.
class TripDelay : public testing::TestWithParam<std::tuple<std::string, int>> {
 protected:
  void simulate_fault(const std::string& keys) {
    const auto& [element, delay_ms] = GetParam();
    const Scenario scenario =
        parse_scenario(fmt::format("seed = 4\nduration_ms = 1500\ngrid.substations = 8\nprotection.trip_delay_ms = {}\n"
                                   "event = [{{at_ms = 300, action = 'fault', element = '{}'{}}}]",
                                   delay_ms, element, keys),
                       "delay.toml");
    run.record = simulate_scenario(scenario, make_plan(scenario)).record;
    run.report = check_run(run.record, {.is_strict = true});
    EXPECT_THAT(run.report.violations, testing::IsEmpty());
  }

  Tick get_inception() const { return to_tick(run.record.grid.faults.at(0).periods.at(0).from); }

  template <class Entry>
  std::vector<Entry> read_entries() const {
    std::vector<Entry> entries;
    run.record.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      if (const auto* match = std::get_if<Entry>(&entry)) {
        entries.push_back(*match);
      }
    });
    return entries;
  }

  SimulatedRun run;
};

TEST_P(TripDelay, ClearanceByMainProtectionIsTheOnlyEntryOfEachMaster) {
  simulate_fault(", local_clear_ms = 70");
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::cleared_by_main);
  EXPECT_EQ(run.count_remote_trips(), 0);
  const std::vector<RefusalEntry> entries = read_entries<RefusalEntry>();
  ASSERT_EQ(entries.size(), 2);
  for (const RefusalEntry& entry : entries) {
    EXPECT_EQ(entry.refusal.reason, RefusalReason::cleared_by_main);
    EXPECT_LE(std::chrono::abs(entry.refusal.window.start - get_inception()), 5ms);
  }
}

TEST_P(TripDelay, FaultThatOutlastsTheDelayIsTripped) {
  simulate_fault("");
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::on_time);
  EXPECT_THAT(read_entries<RefusalEntry>(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Zones, TripDelay,
                         testing::Combine(testing::Values("line", "transformer", "bus"), testing::Values(100, 256)));

}  // namespace
}  // namespace wabp
