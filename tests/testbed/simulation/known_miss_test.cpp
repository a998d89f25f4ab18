#include <fmt/core.h>

#include "support/expected_failure.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// Simulates `text`, and expects a valid run without a violation: no healthy trip, unreported fault or second holder.
SimulatedRun simulate_checked_scenario(const std::string& text, std::chrono::milliseconds line_trip_delay = {}) {
  const Scenario scenario = parse_scenario(text, "known_miss.toml");
  Plan plan = make_plan(scenario);
  for (ZoneConfig& zone : plan.zones) {
    zone.settings.trip_delay += zone.kind == ZoneKind::line ? line_trip_delay : 0ms;
  }
  SimulatedRun run{.record = simulate_scenario(scenario, plan).record};
  run.report = check_run(run.record);
  EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  return run;
}

void expect_known_alignment_refusal(std::string_view issue, const SimulatedRun& run) {
  const FaultReport& fault = run.report.faults.at(0);
  if (fault.outcome != FaultOutcome::on_time) {
    EXPECT_EQ(fault.refusal_reason, RefusalReason::alignment_unverified);
  }
  EXPECT_THAT(fault.outcome, has_known_bug(issue, FaultOutcome::on_time, FaultOutcome::refused));
}

// See journal/bugs/restarted-substation-rejects-relayed-commands.md.
TEST(KnownMisses, RestartedSubstationExecutesTheRelayedCommandOfALoneMaster) {
  const SimulatedRun run = simulate_checked_scenario(R"(
seed = 1
duration_ms = 3000
grid.substations = 8
network.delay_ms = [2, 4]
event = [{at_ms = 100, action = "cut", target = "area0-standby", peer = "s0001", one_way = true},
         {at_ms = 200, action = "kill", target = "s0001"},
         {at_ms = 300, action = "restart", target = "s0001"},
         {at_ms = 1500, action = "kill", target = "area0-primary"},
         {at_ms = 2700, action = "fault", type = "abc", element_name = "bus s0001 138kV"}]
)");
  const FaultReport& fault = run.report.faults.at(0);
  if (fault.outcome != FaultOutcome::on_time) {
    EXPECT_EQ(fault.rejection, Verdict::unproven_epoch);
  }
  EXPECT_THAT(fault.outcome, has_known_bug("a restarted substation rejects a lone master's relayed commands",
                                           FaultOutcome::on_time, FaultOutcome::late));
}

TEST(PeerGrant, HolderStallsBrieflyBesideAFailedStandby) {
  constexpr std::string_view kScenario = R"(
seed = 1
duration_ms = 1600
grid.substations = 12
network.delay_ms = [4, 6]
event = [{{at_ms = 1430, action = "fault", type = "abc", local_clear_ms = 60}},
         {{at_ms = 1481, action = "cut", target = "standby", duration_ms = 150}},
         {{at_ms = 1494, action = "pause", target = "holder", duration_ms = 4, scope = "{}"}},
         {{at_ms = 1500, action = "fault", type = "abc", local_clear_ms = 60}}]
)";
  // A pause of the host includes the watchdog, which then revokes nothing.
  EXPECT_EQ(simulate_checked_scenario(fmt::format(kScenario, "host")).count_outcomes(FaultOutcome::on_time), 2);

  const SimulatedRun run = simulate_checked_scenario(fmt::format(kScenario, "process"));
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::on_time);
  EXPECT_EQ(run.report.faults.at(1).outcome, FaultOutcome::on_time);
}

/// The standby takes over 60 ms before a fault in a lasting undervoltage. The argument is a further event.
constexpr std::string_view kUndervoltageHandoverScenario = R"(
seed = 25
duration_ms = 700
grid = {{substations = 8, one_core_percent = 0}}
network.delay_ms = [2, 4]
event = [{{at_ms = 300, action = "shadow_on", duration_ms = 260}},
         {{at_ms = 478, action = "fault", name = "uncleared", type = "abc", resistance_ohm = 0, position = 0.02}},
         {{at_ms = 578, action = "pause", target = "holder", scope = "host", duration_ms = 30}},
         {{at_ms = 657, action = "fault", relation = "adjacent", relative_to = "uncleared"}}, {}]
)";

TEST(NewHolder, DecidesDespiteAFrameGapBeforeItsLeaderTerm) {
  constexpr std::string_view kFrameGapEvent = R"({at_ms = 500, action = "cut", target = "standby", duration_ms = 25})";
  const SimulatedRun control = simulate_checked_scenario(fmt::format(kUndervoltageHandoverScenario, ""));
  EXPECT_EQ(control.report.handovers.size(), 1);
  EXPECT_EQ(control.report.faults.at(1).outcome, FaultOutcome::on_time);

  const SimulatedRun run = simulate_checked_scenario(fmt::format(kUndervoltageHandoverScenario, kFrameGapEvent));
  EXPECT_EQ(run.report.handovers.size(), 1);
  const FaultReport& fault = run.report.faults.at(1);
  EXPECT_TRUE(fault.is_saved);
  EXPECT_EQ(fault.miss_cause, "");
  EXPECT_EQ(fault.outcome, FaultOutcome::on_time);
}

TEST(NewHolder, DecidesBeforeThePeersFirstNotice) {
  // The second fault is detected at 684 ms. The cut of the holder causes the handover and drops its notices for 30 ms.
  constexpr std::string_view kScenario = R"(
seed = 25
duration_ms = 700
grid = {{substations = 8, one_core_percent = 0}}
network.delay_ms = [2, 4]
event = [{{at_ms = 300, action = "shadow_on", duration_ms = 260}},
         {{at_ms = 478, action = "fault", name = "uncleared", type = "abc", resistance_ohm = 0, position = 0.02}},
         {{at_ms = {}, action = "cut", target = "holder", one_way = true, duration_ms = 30}},
         {{at_ms = 657, action = "fault", relation = "adjacent", relative_to = "uncleared"}}, {}]
)";
  constexpr std::string_view kFrameGapEvent = R"({at_ms = 500, action = "cut", target = "standby", duration_ms = 60})";
  constexpr std::string_view kShortGapEvent = R"({at_ms = 500, action = "cut", target = "standby", duration_ms = 25})";
  for (const std::string& control : {fmt::format(kScenario, 666, ""), fmt::format(kScenario, 645, kFrameGapEvent),
                                     fmt::format(kScenario, 657, kShortGapEvent)}) {
    EXPECT_EQ(simulate_checked_scenario(control).report.faults.at(1).outcome, FaultOutcome::on_time) << control;
  }

  const SimulatedRun run = simulate_checked_scenario(fmt::format(kScenario, 666, kFrameGapEvent));
  EXPECT_EQ(run.report.handovers.size(), 1);
  EXPECT_THAT(run.report.faults.at(1).outcome, has_known_bug("a new holder refuses before its peer's first notice",
                                                             FaultOutcome::on_time, FaultOutcome::late));
}

TEST(KnownMisses, StormOnLowBandwidthPathsCausesHandovers) {
  // The network of regressions/narrow_paths.toml, with one storm of 200 ms instead of five of 1,000 ms.
  constexpr std::string_view kScenario = R"(
seed = {}
duration_ms = 300
grid = {{substations = 60, areas = 1}}
network = {{delay_ms = [2, 9], jitter_ms = 0.2, loss_percent = 0.1, loss_burst_length = 2, bandwidth_mbit_s = {}}}
event = [{{at_ms = 100, action = "storm", count = 20, duration_ms = 200}}]
)";
  EXPECT_EQ(simulate_checked_scenario(fmt::format(kScenario, 101, 100)).count_outcomes(FaultOutcome::on_time), 20);

  // One seed can pass by chance, so the issue is fixed only if all eight have no handover.
  std::size_t handover_count = 0;
  for (int seed = 101; seed <= 108 && handover_count == 0; ++seed) {
    const SimulatedRun run = simulate_checked_scenario(fmt::format(kScenario, seed, 10));
    handover_count = run.report.handovers.size();
    EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 20) << "seed " << seed;
  }
  EXPECT_THAT(handover_count, has_known_bug("leases lapse on paths of 10 Mbit/s", 0U, testing::Gt(0U)));
}

TEST(KnownMisses, RestartedMasterRefusesAWindowFromBeforeItsStart) {
  const auto simulate_restart = [](int at_ms) {
    return simulate_checked_scenario(fmt::format(R"(
seed = 1
duration_ms = 700
grid.substations = 8
network.delay_ms = [2, 4]
event = [{{at_ms = 500, action = "fault", type = "ag"}},
         {{at_ms = {}, action = "restart", target = "standby"}},
         {{at_ms = 600, action = "cut", target = "holder", one_way = true}}]
)",
                                                 at_ms),
                                     250ms);
  };
  EXPECT_EQ(simulate_restart(100).report.faults.at(0).outcome, FaultOutcome::on_time);
  EXPECT_THAT(simulate_restart(520).report.faults.at(0).outcome,
              has_known_bug("window from before a restart", FaultOutcome::on_time, FaultOutcome::late));
}

TEST(KnownMisses, OneCoreRefusesAFaultNextToAnEndWithoutInfeed) {
  const auto simulate_fault = [](int core_count, double position) {
    return simulate_checked_scenario(fmt::format(R"(
seed = 9300391
duration_ms = 600
grid = {{substations = 7, ct_cores = {}}}
event = [{{at_ms = 600, action = "fault", element = "radial_line", type = "abc", position = {}}}]
)",
                                                 core_count, position))
        .report.faults.at(0)
        .outcome;
  };
  EXPECT_EQ(simulate_fault(2, 0.98), FaultOutcome::on_time);
  EXPECT_EQ(simulate_fault(1, 0.9), FaultOutcome::on_time);
  EXPECT_THAT(simulate_fault(1, 0.98), has_known_bug("fault next to a one-core end without infeed",
                                                     FaultOutcome::on_time, FaultOutcome::refused));
}

TEST(KnownMisses, FaultIsRefusedBesideAFailedVt) {
  constexpr std::string_view kScenario = R"(
seed = 77100
duration_ms = 1800
grid = {{areas = 2, substations = 38, one_core_percent = 0}}
network.delay_ms = [2, 6]

[[event]]
at_ms = 600
action = "fault"
name = "main"
area = 0
element = "tie_line"
type = "bc"
position = 0.0625
resistance_ohm = 10

[[event]]
at_ms = 0
action = "instrument_failure"
area = 0
kind = "vt_fuse"
target = "terminal:neighbor"
duration_ms = {}

[[event]]
at_ms = 1800
action = "fault"
name = "neighbor"
area = 0
relation = "adjacent"
relative_to = "main"
)";
  EXPECT_EQ(simulate_checked_scenario(fmt::format(kScenario, 10)).count_outcomes(FaultOutcome::on_time), 2);
  const SimulatedRun run = simulate_checked_scenario(fmt::format(kScenario, 1000));
  EXPECT_EQ(run.report.faults.at(1).outcome, FaultOutcome::on_time);
  expect_known_alignment_refusal("fault beside a failed VT", run);
}

TEST(PassiveEnd, ShortFaultOnARadialLineWithAnOpenEndTrips) {
  const std::string scenario = R"(
seed = 77193
duration_ms = 1800
grid = {areas = 1, substations = 37, one_core_percent = 0}
network = {delay_ms = [2, 9], jitter_ms = 0.25}

[[event]]
at_ms = 600
action = "fault"
name = "main"
area = 0
element = "radial_line"
type = "bcg"
position = 0.0
resistance_ohm = 0
local_clear_ms = 30
permanent = false
reclose_after_ms = 200
)";
  const std::string open_end_event = R"(
[[event]]
at_ms = 500
action = "open_end"
area = 0
target = "terminal:main"
duration_ms = 1000
)";
  EXPECT_EQ(simulate_checked_scenario(scenario).count_outcomes(FaultOutcome::on_time), 1);
  EXPECT_EQ(simulate_checked_scenario(scenario + open_end_event).count_outcomes(FaultOutcome::on_time), 1);
}

}  // namespace
}  // namespace wabp
