#include <gtest/gtest.h>

#include "planning/planner/scenario_plan.hpp"
#include "protection/closed_loop/harness/assessment.hpp"
#include "protection/closed_loop/harness/workloads.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kSeed = 1;

Assessment assess_workload(WorkloadKind kind, CtCores cores, const GridSpecification& grid, Duration duration) {
  const Plan plan = make_scenario_plan(grid, kSeed, std::nullopt);
  Workload workload = make_workload(kind, plan, duration, kSeed);
  workload.cores = cores;
  Assessment assessment;
  assessment.add_history(plan, run_closed_loop(plan, workload, kSeed));
  return assessment;
}

void expect_no_violation(Assessment& assessment, bool has_only_one_core_bus_faults = false) {
  EXPECT_GT(assessment.counts[Finding::tripped] + assessment.counts[Finding::refused], 5);
  expect_with_two_cores(has_only_one_core_bus_faults ? CtCores::one : CtCores::two,
                        [&] { EXPECT_GT(assessment.counts[Finding::tripped], assessment.counts[Finding::refused]); });
  for (const Finding finding : {Finding::unreported, Finding::healthy_trip, Finding::second_decision,
                                Finding::trip_after_refusal, Finding::missed_breaker_failure}) {
    EXPECT_EQ(assessment.counts[finding], 0) << get_name(finding) << "\n" << assessment.details;
  }
}

TEST(WaveformStormTest, ImpulsesOfEarlierFaultsDelayNoTripSignal) {
  constexpr std::uint64_t kStormSeed = 5102;
  const Plan plan = make_scenario_plan({.substation_count = 30}, kStormSeed, std::nullopt);
  Workload workload = make_workload(WorkloadKind::storm, plan, 2s, kStormSeed);
  workload.uses_fourier_filter = true;
  workload.interlock_round_trip = 10ms;
  Assessment assessment;
  assessment.add_history(plan, run_closed_loop(plan, workload, kStormSeed));
  expect_no_violation(assessment);
  ASSERT_GT(assessment.signal_times_ms.size(), 30);
  EXPECT_LE(std::ranges::max(assessment.signal_times_ms), 25);
}

std::vector<WorkloadKind> get_workload_kinds() {
  std::vector<WorkloadKind> kinds;
  for_each_enumerator<WorkloadKind>([&](WorkloadKind kind) { kinds.push_back(kind); });
  return kinds;
}

class WorkloadTest : public testing::TestWithParam<std::tuple<WorkloadKind, CtCores>> {};

TEST_P(WorkloadTest, EveryFaultIsTrippedOnceOrRefusedAndNoHealthyZoneTrips) {
  const auto [kind, cores] = GetParam();
  Assessment assessment = assess_workload(kind, cores, {.substation_count = 80}, 4s);
  expect_no_violation(assessment, cores == CtCores::one && (kind == WorkloadKind::bus_faults ||
                                                            kind == WorkloadKind::complicated_bus_faults));
}

std::string get_workload_name(const testing::TestParamInfo<WorkloadTest::ParamType>& parameter) {
  const auto [kind, cores] = parameter.param;
  return std::string(get_name(kind)) + "_" + std::string(get_name(cores));
}

INSTANTIATE_TEST_SUITE_P(GeneratedGrid, WorkloadTest,
                         testing::Combine(testing::ValuesIn(get_workload_kinds()), list_core_counts()),
                         get_workload_name);

INSTANTIATE_TEST_SUITE_P(MixedCores, WorkloadTest,
                         testing::Combine(testing::Values(WorkloadKind::complications,
                                                          WorkloadKind::instrument_failures_in_storm),
                                          testing::Values(CtCores::mixed)),
                         get_workload_name);

using StormTest = CtCoresTest;

INSTANTIATE_TEST_SUITE_P(Cores, StormTest, list_core_counts(), get_cores_name);

TEST_P(StormTest, TripsEveryFaultInTwoAreasWithoutARefusal) {
  Assessment assessment =
      assess_workload(WorkloadKind::storm, GetParam(), {.substation_count = 80, .area_count = 2}, 10s);
  expect_no_violation(assessment);
  EXPECT_EQ(assessment.counts[Finding::tripped], 200) << assessment.details;
  EXPECT_EQ(assessment.counts[Finding::refusal_report], 0);
  EXPECT_EQ(assessment.counts[Finding::degraded_tick], 0);
}

TEST_P(StormTest, TripsEveryDetectableFaultOnPublicGrids) {
  const std::filesystem::path directory = WABP_SOURCE_DIRECTORY "/../shared/data/grids";
  if (!std::filesystem::exists(directory)) {
    GTEST_SKIP() << directory << " does not exist";
  }
  for (const char* name : {"case39.m", "case300.m", "rts-gmlc"}) {
    SCOPED_TRACE(name);
    Assessment assessment = assess_workload(WorkloadKind::storm, GetParam(), {.case_path = directory / name}, 2s);
    expect_no_violation(assessment);
    EXPECT_EQ(assessment.counts[Finding::refused], 0) << assessment.details;
  }
}

}  // namespace
}  // namespace wabp
