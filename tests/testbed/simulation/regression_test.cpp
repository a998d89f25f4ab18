#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

Scenario read_regression(const std::string& name) {
  return read_scenario(WABP_SOURCE_DIRECTORY "/tests/testbed/simulation/regressions/" + name + ".toml");
}

Report simulate_regression(const std::string& name, CtCores cores, const CheckOptions& options = {}) {
  Scenario scenario = read_regression(name);
  scenario.one_core_percent = get_one_core_percent(cores);
  Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, options);
  EXPECT_FALSE(report.faults.empty());
  return report;
}

class ProtectionRegression : public testing::TestWithParam<std::tuple<std::string, CtCores>> {};

TEST_P(ProtectionRegression, KeepsEveryPromise) {
  const auto& [name, cores] = GetParam();
  const Report report = simulate_regression(name, cores);
  EXPECT_THAT(report.invalid_reasons, testing::IsEmpty());
  for (const Violation& violation : report.violations) {
    ADD_FAILURE() << get_name(violation.promise) << ": " << violation.detail;
  }
}

std::string get_regression_name(const testing::TestParamInfo<ProtectionRegression::ParamType>& parameter) {
  const auto& [name, cores] = parameter.param;
  return name + "_" + std::string(get_name(cores));
}

INSTANTIATE_TEST_SUITE_P(
    Scenarios, ProtectionRegression,
    testing::Combine(testing::Values("line_fault_refused_during_bus_fault", "line_fault_outlasts_bus_fault",
                                     "line_fault_begins_with_bus_fault", "standby_clock_steps_forward",
                                     "drift_begins_during_pause", "reversed_ct_near_fault",
                                     "reversed_ct_at_bolted_fault", "open_ct_at_resistive_fault",
                                     "open_ct_near_bolted_fault", "ct_saturated_twice", "open_ct_before_bus_fault",
                                     "reclose_onto_bus_with_open_ct", "clocks_step_back_after_a_trip",
                                     "leap_second_after_a_trip", "restart_repeats_ticks", "slow_clock_dates_a_new_log"),
                     list_core_counts()),
    get_regression_name);

INSTANTIATE_TEST_SUITE_P(
    UnreportedFaults, ProtectionRegression,
    testing::Combine(testing::Values("fault_under_through_current", "masters_restart_during_area_outage",
                                     "open_ct_hides_line_fault", "fast_reclose_onto_bus_fault",
                                     "fast_reclose_with_open_end", "fast_reclose_without_checkpoint",
                                     "fast_reclose_with_stuck_breaker", "all_nodes_crash_before_logging",
                                     "stuck_breaker_without_current", "reclose_after_one_tick",
                                     "last_master_restarts_during_area_outage",
                                     "substations_restart_long_after_masters"),
                     list_core_counts()),
    get_regression_name);

// These scenarios are a campaign's, so some of their events find no target.
TEST(CampaignRegression, StuckBreakerThatFeedsADeadBusGivesOneWindow) {
  EXPECT_TRUE(simulate_regression("stuck_breaker_feeds_dead_bus", CtCores::two).violations.empty());
}

TEST(CampaignRegression, SimultaneousRestartsWithANewDiskLoseNoDurableEntry) {
  EXPECT_TRUE(simulate_regression("simultaneous_restarts_replace_a_disk", CtCores::one).violations.empty());
}

TEST(CampaignRegression, PickupBeforeTheFirstMeasuredTickCoversNoEarlierTime) {
  const Scenario scenario = read_regression("pickup_before_first_measured_tick");
  EXPECT_THAT(check_run(simulate_scenario(scenario, make_plan(scenario)).record, {}).violations, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(CoverageGaps, ProtectionRegression,
                         testing::Combine(testing::Values("masters_down_during_a_fault", "lone_master_loses_its_disk",
                                                          "lone_master_has_a_corrupt_disk", "full_disks_lose_a_refusal",
                                                          "reclose_beside_a_dead_substation",
                                                          "crash_while_standby_is_cut", "all_clocks_step_back",
                                                          "fault_lost_with_three_empty_disks"),
                                          list_core_counts()),
                         get_regression_name);

TEST(FalseRefusalRegression, ImpairedDisksRestartsAndBackupClearingCauseNoRefusal) {
  const std::map<std::string, FaultOutcome> outcomes{{"both_disks_full", FaultOutcome::on_time},
                                                     {"both_disks_stalled", FaultOutcome::on_time},
                                                     {"restarts_around_two_faults", FaultOutcome::on_time},
                                                     {"backup_relays_clear_late_faults", FaultOutcome::late}};
  for (const auto& [name, outcome] : outcomes) {
    const Scenario scenario = read_regression(name);
    const RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
    const Report report = check_run(record, {});
    EXPECT_THAT(report.violations, testing::IsEmpty()) << name;
    EXPECT_THAT(report.faults, testing::Each(testing::Field(&FaultReport::outcome, outcome))) << name;
    std::size_t refusal_count = 0;
    for (const NodeLog& log : record.final_logs) {
      log.for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
        refusal_count += std::holds_alternative<RefusalEntry>(entry) ? 1 : 0;
      });
    }
    EXPECT_EQ(refusal_count, 0) << name;
  }
}

TEST(EpochRegression, WitnessThatBootsAnHourAheadMakesNoTripStale) {
  const Report report = simulate_regression("epoch_falls", CtCores::two);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_EQ(std::ranges::count(report.faults, FaultOutcome::on_time, &FaultReport::outcome), 9);
}

TEST(EpochRegression, AreaWhoseClocksWereAllAheadTripsAgainUnderAHigherEpoch) {
  for (const char* name : {"whole_area_clocks_ahead", "whole_area_clocks_ahead_without_restart"}) {
    const Report report = simulate_regression(name, CtCores::two);
    EXPECT_THAT(report.violations, testing::IsEmpty()) << name;
    EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::on_time) << name;
  }
}

TEST(FinalRefusalRegression, PendingRefusalOfAnEarlierDisturbanceWaitsForTheTrip) {
  const Scenario scenario = read_regression("bus_trip_during_an_earlier_candidate");
  EXPECT_THAT(check_run(simulate_scenario(scenario, make_plan(scenario)).record, {}).violations, testing::IsEmpty());
}

// The campaign generated the next four scenarios, so some of their events have no valid target.
using ErrorBoundRegression = CtCoresTest;

INSTANTIATE_TEST_SUITE_P(Cores, ErrorBoundRegression, list_core_counts(), get_cores_name);

TEST_P(ErrorBoundRegression, SaturatedCtsDoNotHideAReversedCt) {
  EXPECT_THAT(simulate_regression("reversed_and_saturated_cts", GetParam()).violations, testing::IsEmpty());
}

using BusRegression = CtCoresTest;

INSTANTIATE_TEST_SUITE_P(Cores, BusRegression, list_core_counts(), get_cores_name);

TEST_P(BusRegression, SteadySaturationErrorIsNotABusFault) {
  EXPECT_THAT(simulate_regression("steady_saturation_error", GetParam()).violations, testing::IsEmpty());
}

TEST_P(BusRegression, ReversedCtAmidLineFaultsIsNotABusFault) {
  EXPECT_THAT(simulate_regression("reversed_ct_amid_line_faults", GetParam()).violations, testing::IsEmpty());
}

TEST_P(BusRegression, SaturationOfAThroughCurrentIsNotABusFault) {
  EXPECT_THAT(simulate_regression("saturation_with_remote_opening", GetParam()).violations, testing::IsEmpty());
}

TEST_P(BusRegression, SmallMismatchOfTwoOpenCtsDoesNotTripOnALaterLineFault) {
  EXPECT_THAT(simulate_regression("line_fault_after_two_open_cts", GetParam()).violations, testing::IsEmpty());
}

TEST_P(BusRegression, RecloseTripsWhileTheStuckBreakersLineIsOpenEnded) {
  EXPECT_THAT(simulate_regression("bus_reclose_after_stuck_breaker", GetParam()).violations, testing::IsEmpty());
  expect_with_two_cores(GetParam(), [&] {
    EXPECT_THAT(simulate_regression("bus_reclose_after_stuck_breaker", GetParam(), {.is_strict = true}).violations,
                testing::IsEmpty());
  });
}

using CtEvidenceRegression = CtCoresTest;

INSTANTIATE_TEST_SUITE_P(Cores, CtEvidenceRegression, list_core_counts(), get_cores_name);

TEST_P(CtEvidenceRegression, FaultNextToAnEndThatFeedsHalfOfItTrips) {
  const auto expect_no_violation = [](const CheckOptions& options) {
    for (const char* name :
         {"end_fault_after_closure", "end_fault_during_external_fault", "end_fault_with_unverified_ct"}) {
      EXPECT_THAT(simulate_regression(name, GetParam(), options).violations, testing::IsEmpty()) << name;
    }
  };
  expect_no_violation({});
  expect_with_two_cores(GetParam(), [&] { expect_no_violation({.is_strict = true}); });
}

TEST_P(BusRegression, FaultAtWhichACtOpensIsTrippedOrRefused) {
  const Report report = simulate_regression("bus_fault_not_reported", GetParam());
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_THAT(report.faults.at(0).outcome, testing::AnyOf(FaultOutcome::on_time, FaultOutcome::refused));
}

TEST(TwoCoreRegression, CtThatFailsAtTheInceptionTripsOnlyTheFaultedZone) {
  for (const char* name : {"ct_opens_at_line_fault", "bus_fault_not_reported"}) {
    const Report report = simulate_regression(name, CtCores::two, {.is_strict = true});
    EXPECT_THAT(report.violations, testing::IsEmpty()) << name;
    EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::on_time) << name;
  }
}

TEST(TwoCoreRegression, CombinedErrorsTripNoHealthyZone) {
  for (const char* name : {"series_cts_saturate_alike", "drift_with_saturated_phases",
                           "saturation_late_in_through_fault", "both_cores_of_one_ct_fail"}) {
    EXPECT_THAT(simulate_regression(name, CtCores::two).violations, testing::IsEmpty()) << name;
  }
}

// The terminal feeds half of the fault, so its other core measures a fault just in front of it instead.
TEST(TwoCoreRegression, BusFaultThatAReversedCoreMakesAmbiguousIsRefused) {
  const Report report = simulate_regression("ct_reverses_at_bus_fault", CtCores::two, {.is_strict = true});
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::refused);
}

using DirectionRegression = CtCoresTest;

INSTANTIATE_TEST_SUITE_P(Cores, DirectionRegression, list_core_counts(), get_cores_name);

TEST_P(DirectionRegression, FaultTripsWhileAnEarlierFaultIsInTheReference) {
  EXPECT_THAT(simulate_regression("earlier_fault_in_reference", GetParam()).faults,
              testing::Each(testing::Field(&FaultReport::outcome, FaultOutcome::on_time)));
}

}  // namespace
}  // namespace wabp
