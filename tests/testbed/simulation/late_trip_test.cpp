#include <fmt/core.h>

#include "support/expected_failure.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// Simulates `text`, and expects every promise to hold, so that each miss is reported and authority stays exclusive.
SimulatedRun simulate_late_trips(const std::string& text) {
  const Scenario scenario = parse_scenario(text, "late_trips.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record);
  EXPECT_THAT(run.report.violations, testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  EXPECT_FALSE(run.report.faults.empty());
  return run;
}

double compute_on_time_share(const std::string& text) {
  const SimulatedRun run = simulate_late_trips(text);
  return static_cast<double>(run.count_outcomes(FaultOutcome::on_time)) / static_cast<double>(run.report.faults.size());
}

/// Runs 12 faults on `network`, without and with the event `failure` at the holder in each decision.
/// Expects `min_share` on time without it, and returns the share with it.
double compute_failover_share(std::string_view network, std::string_view failure, double min_share) {
  constexpr std::string_view kRepetition = "repeat = 12, every_ms = 1000";
  const auto make_text = [&](const std::string& events) {
    return fmt::format(
        "seed = 5\nduration_ms = 12200\ngrid.substations = 24\nnetwork = {{{}}}\n"
        "event = [{}{{at_ms = 600, action = 'fault', {}}}]\n",
        network, events, kRepetition);
  };
  EXPECT_GE(compute_on_time_share(make_text("")), min_share);
  return compute_on_time_share(
      make_text(fmt::format("{{at_ms = 600, {0}, target = 'holder', on = 'decision', timeout_ms = 100, {1}}},"
                            "{{at_ms = 850, action = 'restore_nodes', {1}}},",
                            failure, kRepetition)));
}

void expect_timely_failover(std::string_view network, std::string_view failure, double min_share) {
  EXPECT_GE(compute_failover_share(network, failure, min_share), min_share);
}

void expect_late_failover(std::string_view issue, std::string_view network, std::string_view failure,
                          double min_share) {
  const double share = compute_failover_share(network, failure, min_share);
  expect_known_failure(issue, [&] { EXPECT_GE(share, min_share); });
}

TEST(PeerGrant, MostWitnessesAreCutOffFromBothMasters) {
  const SimulatedRun run = simulate_late_trips(R"(
seed = 3
duration_ms = 1200
grid.substations = 60
network.delay_ms = [2, 9]
event = [{at_ms = 500, action = "cut", target = "witnesses:3", peer = "masters"},
         {at_ms = 500, action = "storm", count = 20, duration_ms = 500}]
)");
  // The rest allows for the lines that end at those three substations.
  EXPECT_GE(run.count_outcomes(FaultOutcome::on_time), 14);
  ASSERT_EQ(run.report.handovers.size(), 1);
  EXPECT_EQ(run.report.handovers[0].cause, HandoverCause::witnesses_lost);
  EXPECT_LT(run.report.handovers[0].gap, 20ms);
}

TEST(PeerGrant, LostWitnessesExcuseAMissOnlyIfTheMastersAreNotConnected) {
  SimulatedRun run = simulate_late_trips(R"(
seed = 3
duration_ms = 500
grid.substations = 30
network.delay_ms = [2, 6]
event = [{at_ms = 0, action = "cut", target = "holder", peer = "standby"},
         {at_ms = 300, action = "cut", target = "witnesses:3", peer = "masters"},
         {at_ms = 350, action = "fault", type = "abc"}]
)");
  ASSERT_EQ(run.report.faults.at(0).outcome, FaultOutcome::late);
  EXPECT_THAT(run.report.faults[0].miss_cause, testing::HasSubstr("did not reach a majority of the witnesses"));
  const AreaConfig& area = run.record.description->topology.areas.front();
  for (PathTraffic& path : run.record.traffic.paths) {
    for (PathSegment& segment : path.segments) {
      segment.conditions.is_cut &= !is_master(area, path.source) || !is_master(area, path.destination);
    }
  }
  EXPECT_EQ(check_run(run.record).faults.at(0).miss_cause, "");
}

TEST(PeerGrant, HolderCrashesOnLongPaths) {
  expect_timely_failover("delay_ms = [8, 9]", "action = 'kill', scope = 'process'", 0.99);
}

TEST(PeerGrant, HolderCrashesWithJitter) {
  expect_timely_failover("delay_ms = [2, 9], jitter_ms = 3", "action = 'kill', scope = 'process'", 0.99);
}

TEST(PeerGrant, HolderStallsWithJitter) {
  expect_timely_failover("delay_ms = [2, 9], jitter_ms = 4", "action = 'pause', scope = 'process', duration_ms = 200",
                         0.8);
}

TEST(PeerGrant, RevokedHolderResumesWhileTheWitnessesStillGrantIt) {
  SimulatedRun run = simulate_shipped_scenario("failures/holder_stalls_briefly");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 1);
  ASSERT_EQ(run.record.traffic.peer_grants.size(), 1);
  const auto has_p5_violation = testing::Contains(testing::Field(&Violation::promise, Promise::p5));
  run.record.traffic.peer_grants[0].from -= 2ms;
  EXPECT_THAT(check_run(run.record).violations, has_p5_violation);
  run.record.traffic.peer_grants.clear();
  EXPECT_THAT(check_run(run.record).violations, has_p5_violation);
}

/// Expects a fault at `control_ms` to be on time despite `events`, and one at `fault_ms` to be a known miss.
/// `events` are inline tables, each followed by a comma.
void expect_protection_lapse(std::string_view issue, std::string_view events, int fault_ms, int control_ms) {
  constexpr std::string_view kScenario = R"(
seed = 4
duration_ms = {2}
grid = {{substations = 30, one_core_percent = 0}}
network.delay_ms = [2, 9]
event = [{0} {{at_ms = {1}, action = "fault", name = "probe", element = "bus", type = "abc", local_clear_ms = 60}}]
)";
  EXPECT_EQ(compute_on_time_share(fmt::format(kScenario, events, control_ms, control_ms)), 1);
  const double share = compute_on_time_share(fmt::format(kScenario, events, fault_ms, control_ms));
  expect_known_failure(issue, [&] { EXPECT_EQ(share, 1); });
}

TEST(KnownLateTrips, WitnessesAreCutOffDuringADecision) {
  expect_protection_lapse("no holder until the peer grant",
                          "{at_ms = 300, action = 'cut', target = 'witnesses:3', peer = 'masters'},", 300, 325);
}

TEST(KnownLateTrips, WitnessesAreCutOffFromSeparatedMasters) {
  expect_protection_lapse("no holder until the witnesses are replaced",
                          "{at_ms = 0, action = 'cut', target = 'holder', peer = 'standby'},"
                          "{at_ms = 300, action = 'cut', target = 'witnesses:3', peer = 'masters'},",
                          400, 900);
}

TEST(KnownLateTrips, FaultDuringASubstationsRestart) {
  expect_protection_lapse("plain restart",
                          "{at_ms = 300, action = 'kill', target = 'terminal:probe'},"
                          "{at_ms = 400, action = 'restore_nodes'},",
                          305, 700);
}

TEST(KnownLateTrips, LoneMasterReturnsBeforeMostSubstations) {
  expect_protection_lapse("outage of the whole area",
                          "{at_ms = 100, action = 'kill', target = 'masters'},"
                          "{at_ms = 100, action = 'kill', target = 'substations'},"
                          "{at_ms = 200, action = 'restart', target = 'area0-primary'},"
                          "{at_ms = 200, action = 'restart', target = 'terminal:probe'},"
                          "{at_ms = 1500, action = 'restore_nodes'},",
                          1000, 2300);
}

TEST(KnownLateTrips, HolderPausesBesideASlowStandby) {
  constexpr std::string_view kScenario = R"(
seed = 4
duration_ms = 3250
grid = {{substations = 10, one_core_percent = 0}}
network.delay_ms = [2, 9]
event = [{{at_ms = 500, action = "fault", {0}}},
         {{at_ms = 0, action = "impair", target = "standby", extra_delay_ms = {1}, duration_ms = 650, {0}}},
         {{at_ms = 500, {2}, target = "holder", on = "decision", duration_ms = 12, timeout_ms = 50, {0}}}]
)";
  constexpr std::string_view kRepetition = "repeat = 5, every_ms = 650";
  for (const std::string_view failure : {"action = 'pause', scope = 'host'", "action = 'cut'"}) {
    EXPECT_EQ(compute_on_time_share(fmt::format(kScenario, kRepetition, 0.1, failure)), 1) << failure;
    const double share = compute_on_time_share(fmt::format(kScenario, kRepetition, 6, failure));
    expect_known_failure("holder fails beside a slow standby", [&] { EXPECT_EQ(share, 1); });
  }
}

TEST(KnownLateTrips, HostCrashesOnLongPaths) {
  expect_late_failover("host failure during a decision", "delay_ms = [8, 9]", "action = 'kill', scope = 'host'", 0.99);
}

TEST(KnownLateTrips, HostCrashesWithJitter) {
  expect_late_failover("host failure during a decision", "delay_ms = [2, 9], jitter_ms = 3",
                       "action = 'kill', scope = 'host'", 0.99);
}

TEST(KnownLateTrips, HostStallsWithJitter) {
  expect_late_failover("host failure during a decision", "delay_ms = [2, 9], jitter_ms = 4",
                       "action = 'pause', scope = 'host', duration_ms = 200", 0.8);
}

TEST(KnownLateTrips, HolderIsCutOffOnLongPaths) {
  expect_late_failover("holder cut off during a decision", "delay_ms = [8, 9]", "action = 'cut', duration_ms = 200",
                       0.99);
}

TEST(KnownLateTrips, HolderStallsAsItsStandbyFails) {
  constexpr std::string_view kScenario = R"(
seed = 1
duration_ms = 600
grid.substations = 12
network.delay_ms = [7, 9]
event = [{{at_ms = 430, action = "fault", type = "abc", local_clear_ms = 60}},
         {{at_ms = 500, action = "fault", type = "abc", local_clear_ms = 60}},
         {{at_ms = 505, action = "cut", target = "standby"}},
         {{at_ms = 506, action = "pause", target = "holder", duration_ms = 4, scope = "{}"}}]
)";
  EXPECT_EQ(compute_on_time_share(fmt::format(kScenario, "host")), 1);
  const double share = compute_on_time_share(fmt::format(kScenario, "process"));
  expect_known_failure("stall just as the standby fails", [&] { EXPECT_EQ(share, 1); });
}

TEST(KnownLateTrips, BothHostsStallRepeatedly) {
  constexpr std::string_view kScenario = R"(
seed = 1
duration_ms = 3200
grid.substations = 16
network = {{delay_ms = [2, 9], jitter_ms = 3}}
event = [{{at_ms = 100, action = "storm", count = 50, duration_ms = 3000}},
         {{at_ms = 100, action = "pause", scope = "host", target = "area0-primary", duration_ms = {0}, repeat = 63, every_ms = 47}},
         {{at_ms = 100, action = "pause", scope = "host", target = "area0-standby", duration_ms = {0}, repeat = 49, every_ms = 61}}]
)";
  EXPECT_GE(compute_on_time_share(fmt::format(kScenario, 1)), 0.98);
  const double share = compute_on_time_share(fmt::format(kScenario, 16));
  expect_known_failure("stalls of both hosts", [&] { EXPECT_GE(share, 0.98); });
}

TEST(KnownLateTrips, LoneMasterReachesHalfOfItsSubstations) {
  constexpr std::string_view kScenario = R"(
seed = 3
duration_ms = 3700
grid.substations = 40
network.delay_ms = [2, 9]
event = [{{at_ms = 100, action = "kill", target = "{}"}},
         {{at_ms = 200, action = "cut", target = "random_substations:20"}},
         {{at_ms = 1500, action = "storm", count = 40, duration_ms = 2000}}]
)";
  // About a quarter of the lines have both ends connected.
  EXPECT_GE(compute_on_time_share(fmt::format(kScenario, "area0-standby")), 0.1);
  const double share = compute_on_time_share(fmt::format(kScenario, "area0-primary"));
  expect_known_failure("lone standby without a majority", [&] { EXPECT_GE(share, 0.1); });
}

}  // namespace
}  // namespace wabp
