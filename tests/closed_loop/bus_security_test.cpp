#include <gtest/gtest.h>

#include "closed_loop/harness/failure_sweep.hpp"

namespace wabp {
namespace {

void expect_no_bus_trip(std::initializer_list<std::uint64_t> seeds, bool has_coincident_cases) {
  using enum SweepFinding;
  for (const std::uint64_t seed : seeds) {
    SweepResult result = run_failure_sweep(
        {.first_case = seed, .case_count = 1, .has_coincident_cases = has_coincident_cases, .is_bus_only = true});
    EXPECT_EQ(result.counts[healthy_bus_trip] + result.counts[indistinguishable_trip], 0) << result.details;
  }
}

TEST(BusSecurityTest, SaturationDoesNotHideAFailedCt) {
  expect_no_bus_trip({6002888, 6062842, 6132106, 6142759, 6161826, 6163060, 6159209, 6171738}, false);
}

TEST(BusSecurityTest, CtFailureAmidOverlappingFaultsTripsNoBus) {
  expect_no_bus_trip(
      {1502, 5920, 22860, 34211, 77442, 94272, 96344, 100537, 102889, 138104, 175248, 175364, 195041, 244924}, true);
}

TEST(BusSecurityTest, OpenCtOfABranchWithASourceDoesNotPassForALoad) {
  expect_no_bus_trip({6020469, 6028028, 6113944, 6186617}, false);
}

}  // namespace
}  // namespace wabp
