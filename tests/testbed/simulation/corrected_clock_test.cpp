// See journal/bugs/state-of-a-wrong-clock-outlasts-its-correction.md.

#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// `events` are inline tables, each followed by a comma. Expects a valid run without a violation.
SimulatedRun simulate_corrected_clock(int duration_ms, const std::string& events,
                                      const SimulationOptions& options = {}) {
  const Scenario scenario = parse_scenario(
      fmt::format("seed = 3\nduration_ms = {}\ngrid.substations = 6\nnetwork.delay_ms = [2, 4]\nevent = [{}]",
                  duration_ms, events),
      "corrected_clock.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario), options).record};
  run.report = check_run(run.record);
  EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  return run;
}

TEST(CorrectedClock, IsNotBlamedForALaterRefusal) {
  const auto find_refusal_reason = [](const std::string& glitch) {
    const SimulatedRun run = simulate_corrected_clock(
        6500,
        glitch +
            "{at_ms = 5000, action = 'kill', target = 'masters'},"
            "{at_ms = 5500, action = 'fault', element_name = 'bus s0001 138kV', type = 'abc', local_clear_ms = 80},"
            "{at_ms = 6500, action = 'restore_nodes'},");
    EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::refused);
    return run.report.faults.at(0).refusal_reason;
  };
  EXPECT_EQ(find_refusal_reason(""), RefusalReason::no_holder);
  EXPECT_THAT(find_refusal_reason(
                  "{at_ms = 100, action = 'clock_step', target = 's0001', offset_ms = 3600000, duration_ms = 500},"),
              RefusalReason::no_holder);
}

TEST(CorrectedClock, QuietAreaDoesNotStreamAfterABackwardStep) {
  // Streamed frames that decide nothing have the class `bulk`, which otherwise carries only log entries.
  const auto count_bulk_datagrams_of_last_second = [](const std::string& steps) {
    std::vector<Timestamp> arrivals;
    const auto add_arrival = [&](const SentDatagram& datagram, Timestamp arrival) {
      if (datagram.source == NodeId{0} && datagram.traffic_class == TrafficClass::bulk) {
        arrivals.push_back(arrival);
      }
    };
    const SimulatedRun run = simulate_corrected_clock(
        5000, "{at_ms = 500, action = 'fault', type = 'abc'}, {at_ms = 5000, action = 'restore_nodes'}," + steps,
        {.on_delivery = add_arrival});
    EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 1);
    const Timestamp start = run.record.description->started_at + 4s;
    return std::ranges::count_if(arrivals, [&](Timestamp time) { return time >= start && time < start + 1s; });
  };
  const auto is_idle = testing::Le(10);
  EXPECT_THAT(count_bulk_datagrams_of_last_second(""), is_idle);
  EXPECT_THAT(count_bulk_datagrams_of_last_second(
                  "{at_ms = 1500, action = 'clock_step', target = 'masters', offset_ms = -600000},"
                  "{at_ms = 1500, action = 'clock_step', target = 'substations', offset_ms = -600000},"),
              is_idle);
}

TEST(CorrectedClock, WitnessMayGrantARepeatedReadingToTheOtherMaster) {
  SimulatedRun run = simulate_corrected_clock(
      4500,
      "{at_ms = 0, action = 'clock_step', target = 'masters', offset_ms = 3000, duration_ms = 2000},"
      "{at_ms = 0, action = 'clock_step', target = 'substations', offset_ms = 3000, duration_ms = 2000},"
      "{at_ms = 3200, action = 'kill', target = 'holder'}, {at_ms = 4500, action = 'fault'},");
  for (GrantInterval& grant : run.record.traffic.grants) {
    grant.from -= grant.first_sent_at > run.record.description->started_at + 3200ms ? 50ms : 0ms;
  }
  EXPECT_THAT(format_violations(check_run(run.record)), testing::Contains(testing::ContainsRegex("witness .* both")));
}

SimulationResult simulate_recovery(const std::string& events) {
  const Scenario scenario = parse_scenario(
      fmt::format("seed = 3\nduration_ms = 2000\ngrid.substations = 6\nnetwork.delay_ms = [2, 4]\nevent = [{}]",
                  events),
      "corrected_clock.toml");
  return simulate_scenario(scenario, make_plan(scenario), {.checks_recovery = true});
}

// The check includes that each substation can be replaced, and that no frames are streamed.
TEST(CorrectedClock, AreaThatTrippedUnderAWrongTimeSourceRecoversWithinSeconds) {
  for (const int offset_ms : {600'000, 3000, -600'000}) {
    const SimulationResult result =
        simulate_recovery(fmt::format("{{at_ms = 0, action = 'clock_step', target = 'masters', offset_ms = {0}}},"
                                      "{{at_ms = 0, action = 'clock_step', target = 'substations', offset_ms = {0}}},"
                                      "{{at_ms = 2000, action = 'fault', type = 'abc'}}",
                                      offset_ms));
    EXPECT_THAT(result.record.grid.breaker_operations,
                testing::Contains(testing::Field(&BreakerOperation::origin, TripOrigin::wabp)));
    EXPECT_THAT(result.recovery_defects, testing::IsEmpty()) << offset_ms;
    EXPECT_THAT(result.recovery_time, testing::AllOf(testing::Ge(700ms), testing::Le(2500ms))) << offset_ms;
  }
}

TEST(RecoveryCheck, EndsEveryKindOfLastingFailure) {
  for (const char* failure :
       {"action = 'kill', target = 'masters'", "action = 'cut', target = 's0001'",
        "action = 'pause', target = 'holder', scope = 'host'", "action = 'flood', target = 's0001'",
        "action = 'disk_stall', target = 'masters'", "action = 'clock_drift', target = 'holder', drift_ppm = 5000",
        "action = 'clock_step', target = 's0001', offset_ms = 3600000"}) {
    const SimulationResult result = simulate_recovery(fmt::format("{{at_ms = 100, {}}}", failure));
    EXPECT_THAT(result.recovery_defects, testing::IsEmpty()) << failure;
    EXPECT_THAT(result.recovery_time, testing::AllOf(testing::Gt(0ms), testing::Le(3s))) << failure;
  }
}

TEST(RecoveryCheck, AcceptsUnprovenPositionsAtAClosedCouplerWithOneCore) {
  CampaignOptions options;
  options.failure_class = FailureClass::backup_duty;
  options.area_sizes = std::array{5, 8};
  EXPECT_THAT(execute_campaign_run(options, 7700018).failures, testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
