#include <gtest/gtest.h>

#include "protection/closed_loop/harness/assessment.hpp"
#include "protection/closed_loop/harness/failure_sweep.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

using BusDependabilityTest = CtCoresTest;

INSTANTIATE_TEST_SUITE_P(Cores, BusDependabilityTest, list_core_counts(), get_cores_name);

constexpr std::array<std::uint64_t, 4> kHiddenOnsetSeeds{111001289, 111002749, 111008328, 111016696};

SweepResult run_coincident_bus_case(std::uint64_t seed, CtCores cores) {
  return run_failure_sweep(
      {.first_case = seed, .case_count = 1, .cores = cores, .has_coincident_cases = true, .is_bus_only = true});
}

TEST_P(BusDependabilityTest, ConstantBusFaultTripsAlthoughAnotherFaultHidesItsOnset) {
  for (const std::uint64_t seed : kHiddenOnsetSeeds) {
    SweepResult result = run_coincident_bus_case(seed, GetParam());
    expect_with_two_cores(GetParam(), [&] { EXPECT_EQ(result.counts[SweepFinding::tripped], 1) << result.details; });
  }
}

TEST_P(BusDependabilityTest, ConstantBusFaultWithAHiddenOnsetIsTrippedOrRefused) {
  using enum SweepFinding;
  for (const std::uint64_t seed : kHiddenOnsetSeeds) {
    SweepResult result = run_coincident_bus_case(seed, GetParam());
    EXPECT_EQ(result.counts[tripped] + result.counts[missed_bus_fault], 1) << seed;
    EXPECT_EQ(result.counts[unreported_fault], 0) << result.details;
    EXPECT_EQ(result.cases[0].healthy_trip_count, 0) << result.details;
  }
}

TEST_P(BusDependabilityTest, RecloseOntoABoltedFaultTripsAfterADeadTimeOfOneCycle) {
  constexpr std::uint64_t kSeedCount = 5;
  const FaultAction fault{
      .element = FaultElement::bus, .type = FaultType::abc, .reclose_after = 20ms, .permanent = true};
  Workload workload;
  workload.duration = 1s;
  workload.cores = GetParam();
  workload.events.push_back({.at = 50ms, .action = fault});
  Assessment assessment;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const Plan plan = make_scenario_plan({.substation_count = 16}, seed, std::nullopt);
    assessment.add_history(plan, run_closed_loop(plan, workload, seed));
  }
  EXPECT_EQ(assessment.counts[Finding::tripped] + assessment.counts[Finding::refused], 2 * kSeedCount)
      << assessment.details;
  expect_with_two_cores(GetParam(),
                        [&] { EXPECT_EQ(assessment.counts[Finding::tripped], 2 * kSeedCount) << assessment.details; });
}

}  // namespace
}  // namespace wabp
