#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;

/// Also expects that every order is confirmed.
SimulatedRun simulate_order_scenario(const std::string& name) {
  SimulatedRun run = simulate_shipped_scenario("orders/" + name);
  EXPECT_GT(run.report.order_count, 0);
  EXPECT_EQ(run.report.confirmed_order_count, run.report.order_count);
  return run;
}

TEST(OrderScenarios, BlockHoldsBehindACut) {
  for (const char* name : {"block_on_detour", "block_during_cut"}) {
    SCOPED_TRACE(name);
    const SimulatedRun run = simulate_order_scenario(name);
    EXPECT_EQ(run.report.faults.at(0).inhibition, Verdict::blocked);
    EXPECT_EQ(run.count_remote_trips(), 0);
  }
}

TEST(OrderScenarios, BlockSurvivesTheOnlyMasterThatAcceptedItAndTheSubstationsDisk) {
  const SimulatedRun run = simulate_order_scenario("block_after_lost_disk");
  const TerminalId blocked_breaker{run.record.orders.at(0).order.target};
  EXPECT_THAT(run.report.faults.at(0).tripped_breakers, testing::ElementsAre(testing::Ne(blocked_breaker)));
  EXPECT_EQ(run.report.faults.at(1).outcome, FaultOutcome::on_time);
}

TEST(OrderScenarios, MinorityWithEmptyDisksTripsNothingUntilTheOthersReturn) {
  const SimulatedRun run = simulate_order_scenario("minority_returns");
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::late);
  EXPECT_THAT(run.report.faults.at(0).tripped_breakers, IsEmpty());
  EXPECT_EQ(run.report.faults.at(1).outcome, FaultOutcome::on_time);
}

TEST(OrderScenarios, BlockThatNoSubstationHasSyncedIsNotConfirmed) {
  const SimulatedRun run = simulate_shipped_scenario("orders/unsynced_block");
  EXPECT_EQ(run.report.confirmed_order_count, 0);
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::on_time);
}

TEST(OrderScenarios, BreakerOfATieLineIsBlockedInBothAreas) {
  const SimulatedRun run = simulate_order_scenario("tie_line_breaker");
  EXPECT_NE(run.record.orders.at(0).order.area, run.record.orders.at(1).order.area);
  EXPECT_EQ(run.report.faults.at(0).inhibition, Verdict::blocked);
  EXPECT_EQ(run.count_remote_trips(), 1);
}

TEST(OrderScenarios, BlockedBreakerFailureStageLeavesTheFirstStage) {
  const SimulatedRun run = simulate_order_scenario("breaker_failure_stage");
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::on_time);
  EXPECT_EQ(run.report.faults.at(0).later_stages.at(0).outcome, FaultOutcome::refused);
  EXPECT_EQ(run.count_remote_trips(), 2);
}

TEST(OrderScenarios, BlockedBreakerStartsNoBreakerFailureStage) {
  Scenario scenario = read_shipped_scenario("orders/breaker_failure_stage");
  std::get<OrderEvent>(scenario.events.at(0).action).scope = BlockScope::breaker;
  const SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  EXPECT_THAT(check_run(run.record, {.is_strict = true}).faults.at(0).later_stages, IsEmpty());
  EXPECT_EQ(run.count_remote_trips(), 1);
}

TEST(OrderScenarios, ShadowModeShowsAMissAtOneEnd) {
  const SimulatedRun run = simulate_order_scenario("shadow_mode");
  EXPECT_EQ(run.report.faults.at(0).inhibition, Verdict::shadow);
  EXPECT_EQ(run.report.faults.at(1).outcome, FaultOutcome::late);
  EXPECT_EQ(run.report.faults.at(2).outcome, FaultOutcome::on_time);
  EXPECT_EQ(run.count_remote_trips(), 2);
}

TEST(OrderScenarios, OrdersHoldAmidFailures) {
  Scenario scenario = read_shipped_scenario("orders/orders_amid_failures");
  for (ScenarioEvent& event : scenario.events) {
    event.repeat_count = 2;
  }
  scenario.duration = 8s;
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {.is_strict = true});
  EXPECT_EQ(get_exit_status(report), 0);
  EXPECT_EQ(report.confirmed_order_count, 20);
}

}  // namespace
}  // namespace wabp
