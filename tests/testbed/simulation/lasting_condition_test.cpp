#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// Simulates `event` at 100 ms, and ten stalls of the holder for 8 ms from `first_stall_ms` on.
RunRecord simulate_stalls_after(std::string_view event, int first_stall_ms) {
  const Scenario scenario = parse_scenario(fmt::format(R"(
duration_ms = 28000
grid.substations = 5
network.delay_ms = [2, 6]
event = [{{at_ms = 100, {}}},
         {{at_ms = {}, action = "pause", target = "holder", scope = "process", duration_ms = 8, repeat = 10, every_ms = 300}}]
)",
                                                       event, first_stall_ms),
                                           "lasting_condition.toml");
  return simulate_scenario(scenario, make_plan(scenario)).record;
}

class LastingCondition : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(Area, LastingCondition,
                         testing::Values("action = 'fault', element = 'bus', type = 'abc'",
                                         "action = 'instrument_failure', kind = 'vt_fuse'"),
                         [](const auto& test) { return test.index == 0 ? "DeadBus" : "BlownVtFuse"; });

TEST_P(LastingCondition, CausesNoHandoverAndNoFrequentCoverageEntries) {
  const RunRecord record = simulate_stalls_after(GetParam(), 3000);
  const Report report = check_run(record);
  EXPECT_THAT(format_violations(report), testing::IsEmpty());
  EXPECT_THAT(report.handovers, testing::IsEmpty());
  int entry_count = 0;
  const NodeLog& log = record.final_logs.back();
  log.for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    const auto* coverage = std::get_if<CoverageEntry>(&entry);
    if (coverage != nullptr && coverage->reporter == log.node &&
        coverage->until > record.description->started_at + 18s) {
      ++entry_count;
    }
  });
  // The entries of an area that has been quiet for 16 s are over 2 s apart.
  EXPECT_THAT(entry_count, testing::AllOf(testing::Ge(2), testing::Le(6)));
}

TEST(RecentDisturbance, StallJustAfterAFaultCausesAHandover) {
  const RunRecord record = simulate_stalls_after("action = 'fault', element = 'bus', type = 'abc'", 300);
  EXPECT_THAT(check_run(record).handovers, testing::Not(testing::IsEmpty()));
}

}  // namespace
}  // namespace wabp
