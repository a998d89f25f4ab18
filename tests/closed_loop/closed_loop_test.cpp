#include <gtest/gtest.h>

#include "closed_loop/harness/assessment.hpp"
#include "closed_loop/harness/workloads.hpp"
#include "planner/scenario_plan.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kSeed = 1;

Assessment assess_workload(WorkloadKind kind, const GridSpecification& grid, Duration duration) {
  const Plan plan = make_scenario_plan(grid, kSeed, std::nullopt);
  Assessment assessment;
  assessment.add_history(plan, run_closed_loop(plan, make_workload(kind, plan, duration, kSeed), kSeed));
  return assessment;
}

void expect_no_violation(Assessment& assessment) {
  EXPECT_GT(assessment.counts[Finding::tripped] + assessment.counts[Finding::refused], 5);
  EXPECT_GT(assessment.counts[Finding::tripped], assessment.counts[Finding::refused]);
  for (const Finding finding : {Finding::unreported, Finding::healthy_trip, Finding::second_decision,
                                Finding::trip_after_refusal, Finding::missed_breaker_failure}) {
    EXPECT_EQ(assessment.counts[finding], 0) << get_name(finding) << "\n" << assessment.details;
  }
}

std::vector<WorkloadKind> get_workload_kinds() {
  std::vector<WorkloadKind> kinds;
  for_each_enumerator<WorkloadKind>([&](WorkloadKind kind) { kinds.push_back(kind); });
  return kinds;
}

class WorkloadTest : public testing::TestWithParam<WorkloadKind> {};

TEST_P(WorkloadTest, EveryFaultIsTrippedOnceOrRefusedAndNoHealthyZoneTrips) {
  Assessment assessment = assess_workload(GetParam(), {.substation_count = 80}, 4s);
  expect_no_violation(assessment);
}

INSTANTIATE_TEST_SUITE_P(GeneratedGrid, WorkloadTest, testing::ValuesIn(get_workload_kinds()),
                         [](const auto& parameter) { return std::string(get_name(parameter.param)); });

TEST(StormTest, TripsEveryFaultInTwoAreasWithoutARefusal) {
  Assessment assessment = assess_workload(WorkloadKind::storm, {.substation_count = 80, .area_count = 2}, 10s);
  expect_no_violation(assessment);
  EXPECT_EQ(assessment.counts[Finding::tripped], 200) << assessment.details;
  EXPECT_EQ(assessment.counts[Finding::refusal_report], 0);
  EXPECT_EQ(assessment.counts[Finding::degraded_tick], 0);
}

TEST(StormTest, TripsEveryDetectableFaultOnPublicGrids) {
  const std::filesystem::path directory = WABP_SOURCE_DIRECTORY "/../shared/data/grids";
  if (!std::filesystem::exists(directory)) {
    GTEST_SKIP() << directory << " does not exist";
  }
  for (const char* name : {"case39.m", "case300.m", "rts-gmlc"}) {
    SCOPED_TRACE(name);
    Assessment assessment = assess_workload(WorkloadKind::storm, {.case_path = directory / name}, 2s);
    expect_no_violation(assessment);
    EXPECT_EQ(assessment.counts[Finding::refused], 0) << assessment.details;
  }
}

}  // namespace
}  // namespace wabp
