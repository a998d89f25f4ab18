#include <gtest/gtest.h>

#include "closed_loop/harness/failure_sweep.hpp"

namespace wabp {
namespace {

TEST(PairedFailureTest, IgnoresTwoCoresThatReverseTogetherUnderLoad) {
  const SweepResult result = run_failure_sweep({.first_case = 889166, .case_count = 1, .has_paired_cases = true});
  ASSERT_EQ(result.cases.at(2).case_count, 1);
  EXPECT_EQ(result.cases.at(2).healthy_trip_count, 0) << result.details;
}

}  // namespace
}  // namespace wabp
