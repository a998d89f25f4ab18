#include "support/expected_failure.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

SimulatedRun simulate_access_links(std::optional<double> master_access_mbit_s) {
  Scenario scenario = parse_scenario(R"(
    seed = 3
    duration_ms = 600
    grid = {substations = 20}
    network = {delay_ms = [2, 9]}
    event = [{at_ms = 100, action = "storm", count = 4, duration_ms = 400}])",
                                     "access.toml");
  scenario.network.master_access_mbit_s = master_access_mbit_s;
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record, {});
  return run;
}

TEST(AccessLinks, ReportCountsWhatEachMasterReceivedAndItsQueueDropped) {
  const SimulatedRun ample = simulate_access_links(std::nullopt);
  const MasterTraffic& offered = ample.report.masters.at(0);
  std::uint64_t path_datagram_count = 0;
  for (const PathTraffic& path : ample.record.traffic.paths) {
    path_datagram_count += path.destination == offered.master ? path.datagram_count : 0;
  }
  std::uint64_t load_datagram_count = 0;
  for (const MasterLoad& load : ample.record.traffic.master_loads) {
    load_datagram_count += load.master == offered.master ? load.datagram_count : 0;
  }
  EXPECT_EQ(load_datagram_count, path_datagram_count);
  EXPECT_GT(offered.datagrams_per_second, 20 * 60);
  EXPECT_GT(offered.peak_bytes_per_second, offered.bytes_per_second);
  EXPECT_EQ(offered.inbound_queue_drop_count, 0);
  EXPECT_THAT(ample.record.traffic.path_disruptions, testing::IsEmpty());

  const SimulatedRun limited = simulate_access_links(offered.bytes_per_second * 8e-6);
  const MasterTraffic& received = limited.report.masters.at(0);
  EXPECT_THAT(limited.report.invalid_reasons, testing::IsEmpty());
  EXPECT_LT(received.peak_bytes_per_second, offered.bytes_per_second);
  EXPECT_GT(received.inbound_queue_drop_count, 0);
  EXPECT_THAT(limited.record.traffic.path_disruptions, testing::Not(testing::IsEmpty()));
}

TEST(AccessLinks, StormIsOnTimeOnAccessLinksOf10And155MbitPerSecond) {
  const Scenario scenario = parse_scenario(R"(
    seed = 1
    duration_ms = 1100
    grid = {substations = 60, areas = 1}
    event = [{at_ms = 100, action = "storm", count = 20, duration_ms = 1000}]
    [network]
    delay_ms = [2, 9]
    jitter_ms = 0.2
    loss_percent = 0.1
    loss_burst_length = 2
    substation_access_mbit_s = 10
    master_access_mbit_s = 155)",
                                           "access.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record);
  EXPECT_THAT(run.report.violations, testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 20);
}

Report simulate_dense_storm(double substation_access_mbit_s) {
  Scenario scenario = parse_scenario(R"(
    seed = 2
    duration_ms = 600
    grid = {substations = 60, areas = 1}
    network = {delay_ms = [2, 9], jitter_ms = 0.2, master_access_mbit_s = 155}
    event = [{at_ms = 100, action = "storm", count = 20, duration_ms = 500, zipf_exponent = 1.2}])",
                                     "access.toml");
  scenario.network.substation_access_mbit_s = substation_access_mbit_s;
  return check_run(simulate_scenario(scenario, make_plan(scenario)).record);
}

TEST(AccessLinks, UrgentFramesThatFillALinkOf10MbitPerSecondCauseNoRefusalOfAHealthyZone) {
  const Report report = simulate_dense_storm(10);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_EQ(std::ranges::count(report.faults, FaultOutcome::on_time, &FaultReport::outcome), 20);
  EXPECT_EQ(report.healthy_refusal_count, 0);
  EXPECT_EQ(report.healthy_master_refusal_count, 0);
}

TEST(AccessLinks, LinksOf2MbitPerSecondHideNoFaultButCauseRefusalsOfHealthyZones) {
  const Report report = simulate_dense_storm(2);
  ASSERT_THAT(report.invalid_reasons, testing::IsEmpty());
  EXPECT_EQ(std::ranges::count(report.faults, FaultOutcome::unreported, &FaultReport::outcome), 0);
  EXPECT_THAT(format_violations(report), testing::IsEmpty());
  EXPECT_THAT(report.healthy_refusal_count, has_known_bug("access links under 10 Mbit/s", 0U, testing::Gt(0U)));
}

}  // namespace
}  // namespace wabp
