#include <fmt/core.h>

#include "support/station_examples.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class BackupDuty : public testing::TestWithParam<std::string> {
 protected:
  /// Adds a ground fault named `f` with `fault_keys` at 500 ms to `events`.
  void simulate_fault(int delay_ms, const std::string& fault_keys, const std::string& events = "") {
    const Scenario scenario =
        parse_scenario(fmt::format("seed = 4\nduration_ms = 900\ngrid = {{substations = 8, station_layouts = '{}'}}\n"
                                   "network.delay_ms = [2, 9]\nprotection.trip_delay_ms = {}\n"
                                   "event = [{{at_ms = 500, action = 'fault', name = 'f', type = 'ag', {}}}, {}]",
                                   GetParam(), delay_ms, fault_keys, events),
                       "backup.toml");
    run.record = simulate_scenario(scenario, make_plan(scenario)).record;
    run.report = check_run(run.record);
    for (const Violation& violation : run.report.violations) {
      ADD_FAILURE() << violation.detail;
    }
    EXPECT_THAT(run.report.invalid_reasons, IsEmpty());
  }

  static std::string format_input_failure(std::string_view kind, int at_ms, int duration_ms = 2000) {
    return fmt::format(
        "{{at_ms = {}, action = 'instrument_failure', kind = '{}', target = 'terminal:f', duration_ms = {}}},", at_ms,
        kind, duration_ms);
  }

  const FaultReport& get_fault() const { return run.report.faults.at(0); }

  double get_clearing_time_ms() const {
    const FaultPeriod& period = run.record.grid.faults.at(0).periods.at(0);
    return to_milliseconds(period.until.value() - period.from);
  }

  std::vector<DecisionEntry> read_failure_decisions() const {
    std::vector<DecisionEntry> entries;
    run.record.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      if (const auto* decision = std::get_if<DecisionEntry>(&entry); decision && decision->decision.window.stage == 2) {
        entries.push_back(*decision);
      }
    });
    return entries;
  }

  SimulatedRun run;
};

TEST_P(BackupDuty, TripInputStartsTheFailureTimer) {
  for (const std::string element : {"line", "bus", "transformer"}) {
    simulate_fault(256, "local_clear_ms = 70, stuck_breaker = true, element = '" + element + "'");
    EXPECT_EQ(get_fault().outcome, FaultOutcome::cleared_by_main) << element;
    EXPECT_EQ(get_fault().later_stages.at(0).outcome, FaultOutcome::on_time) << element;
    // The relay's 20 ms, the timeout, the two paths and the breaker.
    EXPECT_THAT(get_clearing_time_ms(), testing::AllOf(testing::Gt(20 + 120 + 33), testing::Lt(20 + 120 + 20 + 50)));
    EXPECT_TRUE(read_failure_decisions().at(0).evidence.records[0].record.monitor_state.is_from_trip_input);
  }
}

TEST_P(BackupDuty, TimerStartsAtTheOwnTripWithoutAValidInput) {
  simulate_fault(100, "local_clear_ms = 70, stuck_breaker = true", format_input_failure("trip_input_lost", 0));
  EXPECT_EQ(get_fault().later_stages.at(0).outcome, FaultOutcome::on_time);
  EXPECT_GT(get_clearing_time_ms(), 100 + 120 + 33);
}

TEST_P(BackupDuty, InputThatWasStuckBeforeTheFaultStartsNoTimer) {
  simulate_fault(256, "position = 0.5", format_input_failure("trip_input_stuck", 480));
  EXPECT_EQ(get_fault().outcome, FaultOutcome::on_time);
  EXPECT_THAT(read_failure_decisions(), IsEmpty());
}

TEST_P(BackupDuty, SpuriousPulseDuringTheFaultStartsNoTimer) {
  simulate_fault(256, "position = 0.5", format_input_failure("trip_input_stuck", 520, 60));
  EXPECT_THAT(read_failure_decisions(), IsEmpty());
}

TEST_P(BackupDuty, InputThatSticksDuringTheFaultStartsNoStage) {
  for (const auto& [delay_ms, keys] : std::vector<std::pair<int, std::string>>{
           {100, "position = 0.5"}, {200, "position = 0.5"}, {256, "element = 'bus'"}, {256, "local_clear_ms = 130"}}) {
    simulate_fault(delay_ms, keys, format_input_failure("trip_input_stuck", 510));
    EXPECT_THAT(read_failure_decisions(), IsEmpty()) << delay_ms << " ms, " << keys;
  }
}

TEST_P(BackupDuty, SpuriousInputDoesNotAdvanceTheStageOfAStuckBreaker) {
  const std::string keys = "local_clear_ms = 120, stuck_breaker = true";
  simulate_fault(256, keys);
  const double expected_time_ms = get_clearing_time_ms();
  for (const int at_ms : {495, 510, 540}) {
    simulate_fault(256, keys, format_input_failure("trip_input_stuck", at_ms));
    EXPECT_NEAR(get_clearing_time_ms(), expected_time_ms, 2) << at_ms;
  }
}

TEST_P(BackupDuty, SpuriousInputsBesideALastingFaultStartNoTimer) {
  simulate_fault(256, "position = 0.5",
                 "{at_ms = 510, action = 'instrument_failure', kind = 'trip_input_stuck', repeat = 60, every_ms = 0}");
  EXPECT_EQ(get_fault().outcome, FaultOutcome::on_time);
  EXPECT_THAT(read_failure_decisions(), IsEmpty());
}

TEST_P(BackupDuty, BlockOfTheZoneOrBreakerDisablesTheInput) {
  for (const std::string scope : {"zone", "breaker"}) {
    simulate_fault(256, "local_clear_ms = 70, stuck_breaker = true",
                   "{at_ms = 0, action = 'block', target = 'terminal:f', scope = '" + scope + "'}");
    EXPECT_THAT(read_failure_decisions(), IsEmpty()) << scope;
  }
}

TEST_P(BackupDuty, LockoutBlocksTheRecloseAfterItsOwnTripOnly) {
  const std::string keys = "reclose_after_ms = 300, permanent = true, obeys_lockout = true";
  simulate_fault(100, keys);
  EXPECT_EQ(run.record.grid.faults[0].locked_out_breakers, get_fault().necessary_breakers);
  EXPECT_THAT(run.record.grid.faults[0].periods, SizeIs(1));
  run.record.grid.faults[0].locked_out_breakers.pop_back();
  EXPECT_THAT(check_run(run.record).violations.at(0).detail, testing::HasSubstr("reclosed without a lockout"));
  simulate_fault(100, keys + ", local_clear_ms = 70");
  EXPECT_THAT(run.record.grid.faults[0].locked_out_breakers, IsEmpty());
  EXPECT_THAT(run.record.grid.faults[0].periods, SizeIs(2));
}

TEST_P(BackupDuty, CheckerRejectsAFailureStageWithinItsTimeout) {
  simulate_fault(256, "local_clear_ms = 70, stuck_breaker = true");
  for (BreakerOperation& operation : run.record.grid.breaker_operations) {
    operation.tripped_at += operation.origin == TripOrigin::primary_relay ? 30ms : 0ms;
  }
  EXPECT_THAT(check_run(run.record).violations.at(0).detail, testing::HasSubstr("less than a breaker-failure timeout"));
}

TEST_P(BackupDuty, ShadowModeEvaluatesTheFailureStageAndTripsNothing) {
  const std::string zone_order = "{at_ms = 0, action = 'shadow_on', target = 'terminal:f'},";
  for (const std::string& events : {std::string("{at_ms = 0, action = 'shadow_on'}"), zone_order,
                                    zone_order + format_input_failure("trip_input_lost", 0)}) {
    simulate_fault(0, "local_clear_ms = 60, stuck_breaker = true", events);
    EXPECT_EQ(get_fault().inhibition, Verdict::shadow) << events;
    EXPECT_EQ(get_fault().later_stages.at(0).inhibition, Verdict::shadow) << events;
    EXPECT_EQ(run.count_remote_trips(), 0) << events;
  }
}

TEST_P(BackupDuty, ShadowTripStartsTheTimerBesideAStuckInput) {
  for (const int delay_ms : {0, 100, 256}) {
    simulate_fault(
        delay_ms, "local_clear_ms = 60, stuck_breaker = true",
        format_input_failure("trip_input_stuck", 100) + "{at_ms = 0, action = 'shadow_on', target = 'terminal:f'}");
    EXPECT_THAT(read_failure_decisions(), testing::Not(IsEmpty())) << delay_ms;
    EXPECT_EQ(run.count_remote_trips(), 0) << delay_ms;
  }
}

TEST_P(BackupDuty, ShadowModeTakesNoSlowRelayForAFailedBreakerWithATripDelay) {
  simulate_fault(100, "position = 0.5", "{at_ms = 0, action = 'shadow_on', target = 'terminal:f'}");
  EXPECT_THAT(read_failure_decisions(), IsEmpty());
}

TEST_P(BackupDuty, ShadowModeTakesNoSlowRelayForAFailedBreaker) {
  simulate_fault(0, "position = 0.5", "{at_ms = 0, action = 'shadow_on', target = 'terminal:f'}");
  EXPECT_THAT(read_failure_decisions(), IsEmpty());
}

TEST_P(BackupDuty, TimerOfAShadowTripStaysInhibitedAfterShadowModeEnds) {
  simulate_fault(0, "position = 0.5",
                 "{at_ms = 0, action = 'shadow_on', duration_ms = 600}," + format_input_failure("trip_input_lost", 0));
  EXPECT_THAT(read_failure_decisions(), testing::Not(IsEmpty()));
  EXPECT_EQ(run.count_remote_trips(), 0);
}

TEST_P(BackupDuty, ShadowModeOfOneZoneLeavesTheOthersArmed) {
  simulate_fault(0, "local_clear_ms = 60",
                 "{at_ms = 0, action = 'shadow_on', target = 'terminal:f'}, {at_ms = 100, action = 'shadow_off'},"
                 "{at_ms = 800, action = 'fault', element = 'bus'}");
  EXPECT_EQ(get_fault().inhibition, Verdict::shadow);
  EXPECT_EQ(run.report.faults.at(1).outcome, FaultOutcome::on_time);
}

INSTANTIATE_TEST_SUITE_P(Layouts, BackupDuty, testing::Values("single", "mixed"));

TEST(StuckTripInput, IsNotConfirmedByABayThatOpensForItsOwnFault) {
  const std::string text = R"(
seed = 4
duration_ms = 900
grid.substations = 8
network.delay_ms = [2, 9]
protection.trip_delay_ms = 256
event = [{at_ms = 500, action = "fault", name = "f", type = "ag", element_name = "bus s0000 138kV", resistance_ohm = 5},
         {at_ms = 510, action = "instrument_failure", kind = "trip_input_stuck", target = "terminal:f", duration_ms = 2000},
         {at_ms = 505, action = "fault", type = "bc", element_name = "line s0000-s0003 138kV #1", local_clear_ms = 70}]
)";
  const Scenario scenario = parse_scenario(text, "stuck_input.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::on_time);
}

TEST(StuckTripInput, StartsNoStageWhileOnlyTheOtherEndOpens) {
  const std::string text = fmt::format(R"(
duration_ms = 1000
grid.case = '{}'
protection.trip_delay_ms = 256
event = [{{at_ms = 500, action = "fault", type = "ag", element_name = "EAS-FEN", position = 0.5}},
         {{at_ms = 510, action = "instrument_failure", kind = "trip_input_stuck", target = "EAS-FEN at EAS230"}},
         {{at_ms = 550, action = "open_end", target = "EAS-FEN at FEN230", duration_ms = 400}}]
)",
                                       get_station_example_path("ring").string());
  const Scenario scenario = parse_scenario(text, "stuck_input.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_THAT(report.invalid_reasons, IsEmpty());
  EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::on_time);
}

TEST(SinglePoleClearing, ReturnOfAnAdjacentLineIsNoBreakerFailure) {
  const std::string text = R"(
seed = 8016
duration_ms = 3500
grid = {substations = 16, areas = 1, station_layouts = "mixed"}
network = {delay_ms = [2, 9], jitter_ms = 0.2, loss_percent = 0.1}
protection.trip_delay_ms = 100
event = [{action = 'fault', at_ms = 2926, local_clear_ms = 114, resistance_ohm = 2, element_name = 'line s0000-s0001 230kV #1', type = 'ag'},
         {action = 'fault', at_ms = 3176, local_clear_ms = 97, reclose_after_ms = 473, resistance_ohm = 18, single_pole = true, element_name = 'line s0001-s0002 230kV #1', type = 'ag'}]
)";
  const Scenario scenario = parse_scenario(text, "single_pole.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_EQ(report.faults.at(1).outcome, FaultOutcome::cleared_by_main);
}

/// Main protection trips a busbar of the double-busbar example, and its coupler does not open.
SimulatedRun simulate_stuck_coupler(int delay_ms, const std::string& events = "") {
  const Scenario scenario = parse_scenario(
      fmt::format("duration_ms = 1300\ngrid.case = '{}'\nprotection.trip_delay_ms = {}\n"
                  "event = [{{at_ms = 500, action = 'fault', element = 'bus', element_name = 'BEL400B', type = 'ag', "
                  "local_clear_ms = 70, stuck_breaker_name = 'BC'}}, {}]",
                  get_station_example_path("double-busbar").string(), delay_ms, events),
      "stuck_coupler.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record);
  EXPECT_THAT(format_violations(run.report), IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, IsEmpty());
  return run;
}

TEST(StuckCoupler, TripInputsStartTheFailureTimer) {
  const SimulatedRun run = simulate_stuck_coupler(256);
  EXPECT_EQ(run.report.faults.at(0).later_stages.at(0).outcome, FaultOutcome::on_time);
  const FaultPeriod& period = run.record.grid.faults.at(0).periods.at(0);
  // The relay's 20 ms, the timeout, the two paths and the breaker.
  EXPECT_THAT(to_milliseconds(period.until.value() - period.from),
              testing::AllOf(testing::Gt(20 + 120 + 33), testing::Lt(20 + 120 + 20 + 50)));
}

TEST(StuckCoupler, HasAnInhibitedStageInShadowMode) {
  const std::string order = "{at_ms = 0, action = 'shadow_on'},";
  const std::string lost_input = "{at_ms = 0, action = 'instrument_failure', kind = 'trip_input_lost', target = 'BC'}";
  for (const auto& [delay_ms, events] : {std::pair(0, order), {100, order}, {0, order + lost_input}}) {
    const SimulatedRun run = simulate_stuck_coupler(delay_ms, events);
    EXPECT_EQ(run.report.faults.at(0).later_stages.at(0).inhibition, Verdict::shadow) << delay_ms << events;
    EXPECT_EQ(run.count_remote_trips(), 0) << delay_ms << events;
  }
}

/// Two lines of the breaker-and-a-half example share the breaker CB02.
Report simulate_shared_breaker(const std::string& first_keys, const std::string& second_keys) {
  const Scenario scenario = parse_scenario(
      fmt::format("duration_ms = 1200\ngrid.case = '{}'\nprotection.trip_delay_ms = 256\n"
                  "event = [{{at_ms = 300, action = 'fault', element_name = 'ASH-BEL-1', type = 'ag', position = 0.3, "
                  "single_pole = true, {}}}, {{action = 'fault', element_name = 'ASH-CAR', position = 0.2, {}}}]",
                  get_station_example_path("breaker-and-a-half").string(), first_keys, second_keys),
      "shared_breaker.toml");
  Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_THAT(report.invalid_reasons, IsEmpty());
  return report;
}

TEST(SharedBreaker, SinglePoleTripForOneLineStartsNoTimerForTheOther) {
  const Report report =
      simulate_shared_breaker("local_clear_ms = 70, reclose_after_ms = 800", "at_ms = 300, type = 'bc'");
  EXPECT_EQ(report.faults.at(1).outcome, FaultOutcome::on_time);
}

TEST(SharedBreaker, RecloseForOneLineJustAfterATripForTheOtherIsNoFailure) {
  const Report report = simulate_shared_breaker("local_clear_ms = 70, reclose_after_ms = 200, permanent = true",
                                                "at_ms = 450, type = 'bc', local_clear_ms = 80");
  EXPECT_EQ(report.faults.at(1).outcome, FaultOutcome::cleared_by_main);
}

TEST(BackupDutyRegression, LockoutOfABreakerThatAnotherRecloserHasClosedIsNotRequired) {
  const CampaignOptions options{.failure_class = FailureClass::backup_duty, .one_core_percent = 0};
  EXPECT_THAT(execute_campaign_run(options, 840187).failures, IsEmpty());
}

TEST(BackupDutyRegression, MaskedFaultsAreJudgedFromTheirPickupAndAWeakStuckEndIsNoClearance) {
  const CampaignOptions options{
      .failure_class = FailureClass::backup_duty, .area_sizes = std::array{5, 8}, .one_core_percent = 100};
  for (const std::uint64_t seed : {850000, 850105}) {
    EXPECT_THAT(execute_campaign_run(options, seed).failures, IsEmpty()) << seed;
  }
}

TEST(BackupDutyRegression, EndOfAMaskedOrDecayingFaultIsNoClearanceWithinTheDelay) {
  const CampaignOptions options{
      .failure_class = FailureClass::backup_duty, .area_sizes = std::array{5, 8}, .one_core_percent = 100};
  for (const std::uint64_t seed : {850201, 850441, 850513}) {
    EXPECT_THAT(execute_campaign_run(options, seed).failures, IsEmpty()) << seed;
  }
}

TEST(BackupDutyRegression, StuckBreakerMayFailAfterTheStageOfItsNeighbor) {
  const CampaignOptions options{.failure_class = FailureClass::backup_duty, .one_core_percent = 0};
  EXPECT_THAT(execute_campaign_run(options, 840291).failures, IsEmpty());
}

TEST(BackupDutyRegression, WeakFaultThatOutlastsTheDelayIsNotClearedByMain) {
  const CampaignOptions options{.failure_class = FailureClass::backup_duty, .one_core_percent = 0};
  EXPECT_THAT(execute_campaign_run(options, 9026).failures, IsEmpty());
}

TEST(BackupDutyRegression, FaultWhoseOnsetARestartedMasterMissedIsNotClearedByMain) {
  const CampaignOptions options{.failure_class = FailureClass::backup_duty, .one_core_percent = 25};
  EXPECT_THAT(execute_campaign_run(options, 830099).failures, IsEmpty());
}

}  // namespace
}  // namespace wabp
