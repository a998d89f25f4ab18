#include "protection/closed_loop/harness/failure_sweep.hpp"

#include <gtest/gtest.h>
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

using FailureSweepTest = CtCoresTest;

INSTANTIATE_TEST_SUITE_P(Cores, FailureSweepTest, list_core_counts(), get_cores_name);

TEST_P(FailureSweepTest, NoHealthyZoneTrips) {
  using enum SweepFinding;
  SweepResult result = run_failure_sweep({.case_count = 3'000, .cores = GetParam()});
  EXPECT_EQ(result.counts[healthy_bus_trip] + result.counts[healthy_branch_trip], 0) << result.details;
  EXPECT_EQ(result.counts[indistinguishable_trip], 0) << result.details;
  EXPECT_EQ(result.counts[unreported_fault], 0) << result.details;
  EXPECT_GT(result.counts[tripped], 3 * result.counts[missed_branch_fault]);
  EXPECT_GT(3 * result.counts[tripped_with_failure], result.counts[missed_with_failure]);
  expect_with_two_cores(GetParam(), [&] {
    EXPECT_GT(result.counts[tripped], 30 * (result.counts[missed_bus_fault] + result.counts[missed_branch_fault]));
    EXPECT_GT(result.counts[tripped_with_failure], result.counts[missed_with_failure]);
  });
}

SweepResult run_single_failure(std::uint64_t seed, CtCores cores) {
  return run_failure_sweep({.first_case = seed, .case_count = 1, .cores = cores, .has_single_failures = true});
}

TEST(OneCoreSweepTest, BusFaultThatCancelsTheErrorOfACtTripsNoBranch) {
  // Two CTs open in a bolted fault of a radial bus. The third reverses, and feeds half of the fault.
  for (const std::uint64_t seed : {600540551, 605140594, 715533771}) {
    const SweepResult result = run_single_failure(seed, CtCores::one);
    EXPECT_EQ(result.cases.at(1).case_count, 1);
    EXPECT_EQ(result.cases.at(1).healthy_trip_count, 0) << result.details;
  }
}

TEST(OneCoreSweepTest, SecondCoreThatBalancesAOneCoreBusBlocksItsTrip) {
  const SweepResult result = run_single_failure(9101817, CtCores::mixed);
  EXPECT_EQ(result.cases.at(1).case_count, 1);
  EXPECT_EQ(result.cases.at(1).healthy_trip_count, 0) << result.details;
}

TEST(CoincidentSweepTest, BusFaultAmongFourOverlappingFaultsIsReported) {
  SweepResult result = run_failure_sweep({.first_case = 7121705,
                                          .case_count = 1,
                                          .has_coincident_cases = true,
                                          .has_fourier_filter = true,
                                          .has_dc_offset = true});
  ASSERT_EQ(result.cases.at(0).case_count, 1);
  EXPECT_EQ(result.counts[SweepFinding::missed_bus_fault], 1);
  EXPECT_EQ(result.counts[SweepFinding::unreported_fault], 0);
}

TEST(SweepTallyTest, SingleFailuresAreCountedApartFromDoubleOnes) {
  const SweepResult all = run_failure_sweep({.case_count = 100, .is_bus_only = true});
  const SweepResult single = run_failure_sweep({.case_count = 100, .has_single_failures = true, .is_bus_only = true});
  EXPECT_EQ(all.cases[0].case_count + all.cases[1].case_count + all.cases[2].case_count, 100);
  EXPECT_GT(all.cases[2].case_count, 0);
  EXPECT_EQ(single.cases[0].case_count + single.cases[2].case_count, 0);
  EXPECT_EQ(single.cases[1].case_count, all.cases[1].case_count + all.cases[2].case_count);
  EXPECT_GT(single.faults_at_failed_ct.fault_count, 0);
  EXPECT_LT(single.faults_during_ct_failure.fault_count, single.cases[1].faults.fault_count);
}

TEST_P(FailureSweepTest, RareCombinationsTripNoHealthyZone) {
  using enum SweepFinding;
  for (const std::uint64_t seed : {215322, 227739, 234112, 241084, 1010715, 1024308, 1046718, 1055362, 1117007, 1001861,
                                   2020669, 3050412, 3074134, 3088131, 4087479, 5049271, 5068910, 6050993}) {
    SweepResult result = run_failure_sweep({.first_case = seed, .case_count = 1, .cores = GetParam()});
    EXPECT_EQ(result.counts[healthy_bus_trip] + result.counts[healthy_branch_trip], 0) << result.details;
  }
}

}  // namespace
}  // namespace wabp
