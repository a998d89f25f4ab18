#include <gtest/gtest.h>

#include "protection/closed_loop/harness/failure_sweep.hpp"

namespace wabp {
namespace {

TEST(PairedFailureTest, IgnoresTwoCoresThatReverseTogetherUnderLoad) {
  const SweepResult result = run_failure_sweep({.first_case = 889166, .case_count = 1, .has_paired_cases = true});
  ASSERT_EQ(result.cases.at(2).case_count, 1);
  EXPECT_EQ(result.cases.at(2).healthy_trip_count, 0) << result.details;
}

SweepResult run_one_core_pair(std::uint64_t seed) {
  SweepResult result =
      run_failure_sweep({.first_case = seed, .case_count = 1, .cores = CtCores::one, .has_paired_cases = true});
  EXPECT_EQ(result.cases.at(2).case_count, 1);
  return result;
}

TEST(PairedFailureTest, TwoOneCoreCtsThatFailInAnExternalFaultTripNoBus) {
  for (const std::uint64_t seed : {581001439, 581004556, 581007504}) {
    const SweepResult result = run_one_core_pair(seed);
    EXPECT_EQ(result.cases.at(2).healthy_trip_count, 0) << result.details;
  }
}

TEST(PairedFailureTest, TwoOneCoreCtsThatReverseAtAnInceptionTripNoLine) {
  for (const std::uint64_t seed : {585006982, 588008999}) {
    const SweepResult result = run_one_core_pair(seed);
    EXPECT_EQ(result.cases.at(2).healthy_trip_count, 0) << result.details;
  }
}

TEST(PairedFailureTest, TwoOneCoreCtsThatReverseTheWaveformOfAThroughFaultTripNoLine) {
  SweepOptions options{.first_case = 590004622, .case_count = 1, .cores = CtCores::one, .has_paired_cases = true};
  options.has_fourier_filter = options.has_dc_offset = true;
  const SweepResult result = run_failure_sweep(options);
  ASSERT_EQ(result.cases.at(2).case_count, 1);
  EXPECT_EQ(result.cases.at(2).healthy_trip_count, 0) << result.details;
}

}  // namespace
}  // namespace wabp
