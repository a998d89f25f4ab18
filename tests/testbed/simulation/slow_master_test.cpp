#include "support/expected_failure.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

// The slowdown covers a master's datagrams, blocks and records, so this also fails if a storm needs more of them.
TEST(SlowMaster, StormIsOnTimeOnACoreThatCannotEvaluateEveryRecord) {
  Scenario scenario = read_shipped_scenario("storm");
  scenario.duration = 1300ms;
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario), {.master_slowdown = 5}).record};
  run.report = check_run(run.record, {});
  EXPECT_THAT(run.report.violations, testing::IsEmpty());
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 20);
}

Report simulate_small_storm(double master_slowdown) {
  const Scenario scenario = parse_scenario(R"(
    seed = 1
    duration_ms = 900
    grid = {substations = 60, areas = 1}
    network = {delay_ms = [2, 9], jitter_ms = 0.2}
    event = [{at_ms = 100, action = "storm", count = 16, duration_ms = 800, zipf_exponent = 1.2}])",
                                           "slow.toml");
  return check_run(simulate_scenario(scenario, make_plan(scenario), {.master_slowdown = master_slowdown}).record);
}

TEST(SlowMaster, RefusesNoHealthyZoneOnACoreThatCannotDecodeEveryBlock) {
  const Report report = simulate_small_storm(16);
  EXPECT_THAT(report.invalid_reasons, testing::IsEmpty());
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_EQ(report.healthy_refusal_count, 0);
  EXPECT_EQ(report.healthy_master_refusal_count, 0);
}

TEST(SlowMaster, ReportsEachFaultButAlsoRefusesHealthyZonesOnACoreThatCannotReadItsSocket) {
  const Report report = simulate_small_storm(27);
  ASSERT_THAT(report.invalid_reasons, testing::IsEmpty());
  EXPECT_EQ(std::ranges::count(report.faults, FaultOutcome::unreported, &FaultReport::outcome), 0);
  // A master whose socket is 3 ms behind stops bidding, so the same overload can leave the area without a holder.
  const auto is_missing_holder = testing::StartsWith("P4: area 0 had no holder that could trip");
  EXPECT_THAT(std::pair(report.healthy_refusal_count, format_violations(report)),
              has_known_bug("masters that cannot read their sockets", testing::Pair(0U, testing::IsEmpty()),
                            testing::Pair(testing::Gt(0U), testing::Each(is_missing_holder))));
}

}  // namespace
}  // namespace wabp
