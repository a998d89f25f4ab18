#include <gtest/gtest.h>

#include "protection/closed_loop/harness/failure_sweep.hpp"

// Each case tripped a healthy zone under an earlier form of the two-core rule; see journal/two-core-rule.md.

namespace wabp {
namespace {

const SweepOptions kEarlySaturation{.has_single_failures = true, .min_time_to_saturate_ms = 0};

void expect_secure_cases(std::initializer_list<std::uint64_t> cases, SweepOptions options) {
  using enum SweepFinding;
  options.case_count = 1;
  options.cores = CtCores::two;
  for (const std::uint64_t seed : cases) {
    options.first_case = seed;
    SweepResult result = run_failure_sweep(options);
    EXPECT_EQ(
        result.counts[healthy_branch_trip] + result.counts[healthy_bus_trip] + result.counts[indistinguishable_trip], 0)
        << result.details;
  }
}

TEST(TwoCoreSecurityTest, IgnoresCoresInSeriesThatSaturateAlike) { expect_secure_cases({5748, 5924, 6017, 13133}, {}); }

TEST(TwoCoreSecurityTest, IgnoresSaturationAtTheOnsetOfASecondFault) {
  expect_secure_cases({101341}, kEarlySaturation);
}

TEST(TwoCoreSecurityTest, IgnoresSaturationWhileAThroughFaultClears) {
  expect_secure_cases({107202, 111609, 112255}, kEarlySaturation);
}

TEST(TwoCoreSecurityTest, DoesNotCombineErrorsOfDifferentPhases) { expect_secure_cases({110825}, kEarlySaturation); }

TEST(TwoCoreSecurityTest, IgnoresTheErrorsOfADcOffset) {
  expect_secure_cases({1014325, 1200344, 1374155, 1398295, 1521183}, {.has_coincident_cases = true});
}

TEST(TwoCoreSecurityTest, IgnoresSaturationDuringABusFault) {
  expect_secure_cases({1066181, 1211398}, kEarlySaturation);
}

TEST(TwoCoreSecurityTest, CorrectsTheDirectionOfAnOnset) {
  expect_secure_cases({3054168, 3152799, 3390255, 3574127}, kEarlySaturation);
}

TEST(TwoCoreSecurityTest, IgnoresACoreThatAnOffsetBlocks) { expect_secure_cases({3051059, 3153905}, kEarlySaturation); }

TEST(TwoCoreSecurityTest, IgnoresABlockedCoreThatStillReadsALittle) {
  expect_secure_cases({1314330}, {.has_coincident_cases = true});
  SweepOptions waveforms = kEarlySaturation;
  waveforms.has_coincident_cases = waveforms.has_fourier_filter = waveforms.has_dc_offset = true;
  expect_secure_cases({510031673, 530062759, 530094634}, waveforms);
}

TEST(TwoCoreSecurityTest, BoundsAThroughCurrentThatBeginsWhileAnotherPhaseClears) {
  expect_secure_cases({5257079}, {.has_coincident_cases = true});
}

TEST(TwoCoreSecurityTest, KeepsTheImpulseBoundAtAnUnbalancedBus) {
  SweepOptions waveforms;
  waveforms.has_coincident_cases = waveforms.has_fourier_filter = waveforms.has_dc_offset = true;
  expect_secure_cases({9400955}, waveforms);
}

TEST(TwoCoreSecurityTest, ReportsALineFaultThatBeginsDuringABoltedFaultOfItsBus) {
  SweepOptions waveforms{.first_case = 9601971, .case_count = 1};
  waveforms.has_coincident_cases = waveforms.has_fourier_filter = waveforms.has_dc_offset = true;
  SweepResult result = run_failure_sweep(waveforms);
  EXPECT_EQ(result.counts[SweepFinding::unreported_fault], 0) << result.details;
}

TEST(TwoCoreSecurityTest, CopiesNoDirectionFromAnOpenCore) {
  SweepOptions waveforms = kEarlySaturation;
  waveforms.has_fourier_filter = waveforms.has_dc_offset = true;
  expect_secure_cases({604010042}, waveforms);
}

TEST(TwoCoreSecurityTest, ReadmitsASaturatedCoreWhenTheOtherOpens) {
  expect_secure_cases({601203514}, kEarlySaturation);
}

TEST(TwoCoreSecurityTest, KeepsTheHealthyCoreWhenTheLoadEndsWhileTheOtherOpens) {
  expect_secure_cases({714908207}, kEarlySaturation);
}

TEST(TwoCoreSecurityTest, KeepsTheExternalLatchWhileAnOffsetMayBlockACore) {
  SweepOptions waveforms{.has_single_failures = true};
  waveforms.has_coincident_cases = waveforms.has_fourier_filter = waveforms.has_dc_offset = true;
  expect_secure_cases({715405687}, waveforms);
}

TEST(TwoCoreSecurityTest, IgnoresAFailedCoreInEachSetWhileCtsSaturate) {
  for (const std::uint64_t seed : {174, 611, 809, 1029, 1040, 1581, 2708, 2811}) {
    const SweepResult result = run_failure_sweep({.first_case = seed, .case_count = 1, .has_paired_cases = true});
    EXPECT_EQ(result.cases.at(2).case_count, 1) << seed;
    EXPECT_EQ(result.cases.at(2).healthy_trip_count, 0) << result.details;
  }
}

TEST(TwoCoreSecurityTest, RefutesNoCoreBeforeTheCurrentsHaveSettled) { expect_secure_cases({1246, 4837, 14070}, {}); }

}  // namespace
}  // namespace wabp
