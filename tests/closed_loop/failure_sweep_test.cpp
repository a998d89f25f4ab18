#include "closed_loop/harness/failure_sweep.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

TEST(FailureSweepTest, NoHealthyZoneTripsUnlessItsMeasurementsEqualThoseOfAnOrdinaryFault) {
  using enum SweepFinding;
  SweepResult result = run_failure_sweep({.case_count = 3'000});
  EXPECT_EQ(result.counts[healthy_bus_trip] + result.counts[healthy_branch_trip], 0) << result.details;
  EXPECT_LE(result.counts[indistinguishable_trip], 3) << result.details;
  EXPECT_GT(result.counts[tripped], 30 * (result.counts[missed_bus_fault] + result.counts[missed_branch_fault]));
  EXPECT_GT(result.counts[tripped_with_failure], result.counts[missed_with_failure]);
}

TEST(FailureSweepTest, RareCombinationsTripNoHealthyZone) {
  using enum SweepFinding;
  for (const std::uint64_t seed : {215322, 227739, 234112, 241084, 1010715, 1024308, 1046718, 1055362, 1117007, 1001861,
                                   2020669, 3050412, 3074134, 3088131, 4087479, 5049271, 5068910, 6050993}) {
    SweepResult result = run_failure_sweep({.first_case = seed, .case_count = 1});
    EXPECT_EQ(result.counts[healthy_bus_trip] + result.counts[healthy_branch_trip], 0) << result.details;
  }
}

}  // namespace
}  // namespace wabp
