#include <gmock/gmock.h>

#include "support/expected_failure.hpp"
#include "support/station_examples.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

TEST(FalseRefusalCampaign, OneCoreBusHasNoRefusalLongAfterTheTripOfItsLine) {
  const CampaignRun run = execute_campaign_run(
      {.failure_class = FailureClass::backup_duty, .area_sizes = std::array{5, 8}, .one_core_percent = 100}, 850195);
  std::vector<std::string> failures = run.failures;
  // The bug depends on the events' phase in the 50 ms after which ticks and cycles repeat.
  Scenario scenario = parse_scenario(run.scenario_text, "backup_duty.toml");
  const Plan plan = make_plan(scenario);
  for (int step = 1; step < 10; ++step) {
    std::ranges::for_each(scenario.events, [](ScenarioEvent& event) { event.at += 5ms; });
    scenario.duration += 5ms;
    std::ranges::copy(format_violations(check_run(simulate_scenario(scenario, plan).record, {})),
                      std::back_inserter(failures));
  }
  EXPECT_THAT(failures, testing::IsEmpty());
}

std::vector<std::string> list_small_area_failures(FailureClass failure_class, std::uint64_t seed) {
  const CampaignOptions options{.failure_class = failure_class, .area_sizes = std::array{5, 8}, .one_core_percent = 0};
  return execute_campaign_run(options, seed).failures;
}

TEST(BackupDutyCampaign, WeakFaultUnderTheClassErrorOfAThroughFaultHasARow) {
  EXPECT_THAT(list_small_area_failures(FailureClass::backup_duty, 32010027), testing::IsEmpty());
}

TEST(BackupDutyCampaign, ShortWeakFaultDuringTwoOthersHasARow) {
  const CampaignRun run =
      execute_campaign_run({.failure_class = FailureClass::backup_duty, .one_core_percent = 0}, 910157);
  EXPECT_THAT(run.failures, testing::IsEmpty());
}

TEST(BackupDutyCampaign, FaultThatPicksUpLateAndOutlastsItsDelayIsNoClearance) {
  EXPECT_THAT(list_small_area_failures(FailureClass::backup_duty, 32010026), testing::IsEmpty());
}

TEST(BackupDutyCampaign, ClosureOntoABusThatBackupRelaysHaveJustClearedIsNoClearance) {
  EXPECT_THAT(list_small_area_failures(FailureClass::backup_duty, 32010163), testing::IsEmpty());
}

TEST(ConsecutiveFaultsCampaign, FaultThatBeginsBetweenIdleFramesOfADeadTimeHasItsOwnRow) {
  EXPECT_THAT(list_small_area_failures(FailureClass::consecutive_faults, 33020036), testing::IsEmpty());
}

TEST(BackupDutyCampaign, WeakFaultOnAnOpenEndedLineHasARow) {
  const CampaignRun run = execute_campaign_run(
      {.failure_class = FailureClass::backup_duty, .area_sizes = std::array{5, 8}, .one_core_percent = 100}, 850673);
  EXPECT_THAT(run.failures, testing::IsEmpty());
}

// See journal/bugs/reclose-shares-a-refusal-for-bad-quality.md.
TEST(KnownViolations, RecloseWithinAWindowThatIsRefusedForBadQualityHasItsOwnRow) {
  const CampaignRun run =
      execute_campaign_run({.failure_class = FailureClass::consecutive_faults, .area_sizes = std::array{7, 8}}, 480007);
  EXPECT_THAT(run.failures, has_known_bug("a reclose shares the refusal of its fault", testing::IsEmpty(),
                                          testing::ElementsAre(
                                              "P4: the reclose stage of the fault on bus s0002 138kV at 10094.000 ms "
                                              "was neither decided nor refused")));
}

TEST(BackupDutyCampaign, ReturnOfAFaultWhoseBeginningAMasterMissedIsNoClearance) {
  CampaignOptions options{.failure_class = FailureClass::backup_duty, .area_sizes = std::array{5, 8}};
  EXPECT_THAT(execute_campaign_run(options, 870054).failures, testing::IsEmpty());
  options.one_core_percent = 100;
  EXPECT_THAT(execute_campaign_run(options, 850505).failures, testing::IsEmpty());
}

TEST(KnownViolations, CutOffStationIsNotTrippedByOverlappingFaultsOfItsTwoBusbars) {
  const std::string text = "grid.case = '" + get_station_example_path("breaker-and-a-half").string() + R"('
duration_ms = 1300
protection.dead_station_delay_ms = 250
event = [{at_ms = 100, action = "cut", target = "Ashford"},
         {at_ms = 500, action = "fault", element_name = "ASH400", type = "abc", local_clear_ms = 200},
         {at_ms = 650, action = "fault", element_name = "ASH400B", type = "abc", local_clear_ms = 200}]
)";
  const Scenario scenario = parse_scenario(text, "two_busbars.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  ASSERT_EQ(report.faults.size(), 2);
  EXPECT_THAT(report.invalid_reasons, testing::IsEmpty());
  EXPECT_THAT(
      format_violations(report),
      has_known_bug(
          "the dead-station stage takes two overlapping faults at one electrical point for one", testing::IsEmpty(),
          testing::Each(testing::MatchesRegex(
              "P6: [A-Za-z]+ executed dead station Ashford .*, but no fault of that station had lasted for 250 ms"))));
}

TEST(KnownViolations, DeadStationStageTripsAFarEndWhoseCurrentIsUnderItsCtErrors) {
  EXPECT_THAT(
      list_small_area_failures(FailureClass::dead_station, 33030013),
      has_known_bug("the dead-station stage omits a closed disconnector that passes almost no current",
                    testing::IsEmpty(),
                    testing::Each(testing::MatchesRegex(
                        "P4: .* dead station s0001 .* without breaker s0000 230kV CB[12], which is at a far end.*"))));
}

TEST(KnownViolations, ResistiveBusFaultBesideABoltedFaultOfItsTransformerHasARow) {
  EXPECT_THAT(list_small_area_failures(FailureClass::backup_duty, 44010001),
              has_known_bug("a bus fault at the low voltage of a bolted fault beside it has no row", testing::IsEmpty(),
                            testing::ElementsAre(
                                "P4: the fault on bus s0000 230kV at 9385.000 ms was neither decided nor refused")));
}

// See journal/bugs/outages-latch-a-failed-ct-pair.md.
TEST(KnownViolations, OneCoreTransformerTripsSecondsAfterOverlappingBusOutages) {
  const auto simulate_transformer_fault = [](const std::string& earlier_events) {
    const Scenario scenario = parse_scenario(
        "seed = 7700023\nduration_ms = 5001\ngrid = {substations = 6, one_core_percent = 100}\n"
        "protection.trip_delay_ms = 100\nevent = [" +
            earlier_events + "{at_ms = 5000, action = 'fault', element_name = 'transformer s0000 230kV', type = 'ag'}]",
        "bus_outages.toml");
    const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
    EXPECT_THAT(report.invalid_reasons, testing::IsEmpty());
    EXPECT_THAT(format_violations(report), testing::IsEmpty());
    const FaultReport& fault = report.faults.at(report.faults.size() - 1);
    return std::pair(fault.outcome, fault.refusal_reason);
  };
  const auto is_on_time = testing::Pair(FaultOutcome::on_time, testing::_);
  EXPECT_THAT(simulate_transformer_fault(""), is_on_time);
  EXPECT_THAT(
      simulate_transformer_fault(
          "{at_ms = 900, action = 'fault', element_name = 'bus s0001 138kV', type = 'ag', local_clear_ms = 70},"
          "{at_ms = 1100, action = 'fault', element_name = 'bus s0000 230kV', type = 'ag', local_clear_ms = 70},"
          "{at_ms = 1400, action = 'fault', element_name = 'bus s0000 138kV', type = 'ag', local_clear_ms = 70},"),
      has_known_bug("outages make healthy CTs of one core count as a failed pair", is_on_time,
                    testing::Pair(FaultOutcome::refused, RefusalReason::bad_quality)));
}

// See journal/bugs/split-clocks-raise-the-epoch-lead-twice.md.
TEST(KnownViolations, EpochLeadRisesOnceWhileHalfAnAreaIsTwoCyclesAhead) {
  const Scenario scenario = parse_scenario(R"(seed = 2
duration_ms = 2000
grid.substations = 6
network.delay_ms = [2, 4]
event = [{at_ms = 300, action = "clock_step", offset_ms = 37.311, target = "s0001"},
         {at_ms = 300, action = "clock_step", offset_ms = 37.311, target = "s0003"},
         {at_ms = 300, action = "clock_step", offset_ms = 37.311, target = "s0004"},
         {at_ms = 300, action = "clock_step", offset_ms = 37.311, target = "area0-primary"},
         {at_ms = 308, action = "fault", local_clear_ms = 80, reclose_after_ms = 150, repeat = 4, every_ms = 450}]
)",
                                           "split_clocks.toml");
  const RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  const Report report = check_run(record);
  EXPECT_THAT(report.invalid_reasons, testing::IsEmpty());
  EXPECT_THAT(format_violations(report),
              has_known_bug("masters whose clocks differ raise the epoch lead twice", testing::IsEmpty(),
                            testing::Each(testing::MatchesRegex(
                                "P5: area0-[a-z]+ claimed epoch [0-9]+ at [0-9.]+ ms, which is ahead of its clock"))));
  // An epoch is twice the microseconds of the instant of its selection, plus the index of its master.
  for (const AuthorityClaim& claim : record.traffic.claims) {
    const Timestamp selected_at{static_cast<std::int64_t>(to_underlying(claim.epoch) / 2) * 1us};
    EXPECT_LT(selected_at - claim.from, 2100ms);
  }
}

TEST(StationsCampaign, StuckBusBreakerBesideASecondBusFaultHasARow) {
  EXPECT_THAT(list_small_area_failures(FailureClass::stations, 8400074), testing::IsEmpty());
}

TEST(StationsCampaign, StuckCouplerWithAnOpenAndASaturatedCoreSparesTheOtherBusbar) {
  EXPECT_THAT(list_small_area_failures(FailureClass::station_failures, 31010138), testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
