#include <gtest/gtest.h>

#include "protection/closed_loop/harness/failure_sweep.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

class BranchSecurityTest : public CtCoresTest {
 protected:
  static void expect_no_healthy_branch_trip(std::initializer_list<std::uint64_t> cases, SweepOptions options = {}) {
    using enum SweepFinding;
    options.case_count = 1;
    options.cores = GetParam();
    for (const std::uint64_t seed : cases) {
      options.first_case = seed;
      SweepResult result = run_failure_sweep(options);
      EXPECT_EQ(result.counts[healthy_branch_trip] + result.counts[indistinguishable_trip], 0) << result.details;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Cores, BranchSecurityTest, list_core_counts(), get_cores_name);

TEST_P(BranchSecurityTest, IgnoresAClosureOntoAnExternalFaultWithUntestedCts) {
  expect_no_healthy_branch_trip({6014022, 6019354, 20021523, 20220919, 20248543, 20218975, 21009039, 21858526});
}

TEST_P(BranchSecurityTest, IgnoresTwoCtsThatOpenAsABusFaultRaisesTheHealthyPhasesVoltage) {
  expect_no_healthy_branch_trip({6059549, 21111569});
}

TEST_P(BranchSecurityTest, IgnoresTwoCtsThatFailInTheFirstCycleOfAThroughFault) {
  expect_no_healthy_branch_trip({20024243, 21381941, 21534783, 21784486});
}

TEST_P(BranchSecurityTest, IgnoresAReversalThatASecondFailedCtCancelsInTheBusSum) {
  expect_no_healthy_branch_trip({21161735, 21524753, 21575391, 21599502, 21829011, 21865152, 30178706});
}

TEST_P(BranchSecurityTest, IgnoresTwoReversedCtsThatSaturate) { expect_no_healthy_branch_trip({22174632, 22557983}); }

TEST_P(BranchSecurityTest, IgnoresTwoCtsInSeriesWhoseSaturationCancelsInTheBusSum) {
  expect_no_healthy_branch_trip({5011067, 5040360, 8021934}, {.has_single_failures = true});
}

TEST_P(BranchSecurityTest, IgnoresTwoSaturatedCtsBehindAFailedVt) {
  expect_no_healthy_branch_trip({610040274, 611440729}, {.has_single_failures = true});
}

TEST_P(BranchSecurityTest, IgnoresAReversedCtThatFeedsAlmostHalfOfABusFault) {
  expect_no_healthy_branch_trip({600240676}, {.has_single_failures = true});
}

TEST_P(BranchSecurityTest, IgnoresAnOpenCtThatRecovers) { expect_no_healthy_branch_trip({21379989}); }

TEST_P(BranchSecurityTest, IgnoresAReversedCtThatReadsItsLoadWhileAnOpenOneHidesAFault) {
  expect_no_healthy_branch_trip({31052911});
  expect_no_healthy_branch_trip({31052911}, {.has_fourier_filter = true});
}

TEST_P(BranchSecurityTest, IgnoresAnOpenPhaseOfACtThatReadsAFaultInAnother) {
  expect_no_healthy_branch_trip({26545737});
}

TEST_P(BranchSecurityTest, IgnoresAReversedCtThatCancelsAnOpenOneAfterAnOutage) {
  expect_no_healthy_branch_trip({26845198});
}

TEST_P(BranchSecurityTest, IgnoresAFailedCtInTheTransientOfTheFourierFilter) {
  expect_no_healthy_branch_trip({23000106, 23000136, 23000279, 23000522, 23000714, 23000869, 23001209, 41084000},
                                {.has_fourier_filter = true});
}

TEST_P(BranchSecurityTest, IgnoresSaturationInTheTransientOfTheFourierFilter) {
  expect_no_healthy_branch_trip({23001890, 23002010, 23003514, 23009820, 23012949, 23013365, 23017747},
                                {.has_fourier_filter = true});
}

TEST_P(BranchSecurityTest, IgnoresAVoltageThatRecoversBeforeTheEstimatedCurrentsFall) {
  expect_no_healthy_branch_trip({24013900, 24113290, 24166520, 24320529}, {.has_fourier_filter = true});
}

TEST_P(BranchSecurityTest, IgnoresAReversedCtWhoseFaultCurrentIsStillUnderTheOtherPhasesLoad) {
  expect_no_healthy_branch_trip({110086723});
}

TEST_P(BranchSecurityTest, IgnoresABusFaultInWhichTwoSourcesReadNoCurrent) {
  expect_no_healthy_branch_trip({110064415});
  expect_no_healthy_branch_trip({2014323, 2015587, 2051439, 2063676}, {.has_paired_cases = true});
}

TEST_P(BranchSecurityTest, IgnoresReversedCtsOfOnePhaseWhileSaturationRestrainsALargerOne) {
  expect_no_healthy_branch_trip({2014823, 2057353}, {.has_paired_cases = true});
}

TEST_P(BranchSecurityTest, IgnoresOpenCtsWhoseEarlierCurrentIsInNoCheckpoint) {
  expect_no_healthy_branch_trip({2015636, 2033198, 2060495}, {.has_paired_cases = true});
}

TEST_P(BranchSecurityTest, IgnoresOpenCtsWhoseRampIsSlowBesideAnEarlierError) {
  expect_no_healthy_branch_trip({2052924, 2059575}, {.has_paired_cases = true});
}

TEST_P(BranchSecurityTest, IgnoresTwoCtsThatFailUnderLoadWithinACycleOfSwitching) {
  expect_no_healthy_branch_trip({2033469, 2047013, 2052216, 123015776, 123037688}, {.has_paired_cases = true});
}

TEST_P(BranchSecurityTest, IgnoresSaturationWhileTheThroughCurrentIsStillMostlyLoad) {
  expect_no_healthy_branch_trip({171023578}, {.has_coincident_cases = true});
}

}  // namespace
}  // namespace wabp
