#include <gtest/gtest.h>

#include "protection/closed_loop/harness/failure_sweep.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

class BusSecurityTest : public CtCoresTest {
 protected:
  static void expect_no_bus_trip(std::initializer_list<std::uint64_t> seeds, SweepOptions options) {
    using enum SweepFinding;
    options.case_count = 1;
    options.cores = GetParam();
    options.is_bus_only = true;
    for (const std::uint64_t seed : seeds) {
      options.first_case = seed;
      SweepResult result = run_failure_sweep(options);
      EXPECT_EQ(result.counts[healthy_bus_trip] + result.counts[indistinguishable_trip], 0) << result.details;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Cores, BusSecurityTest, list_core_counts(), get_cores_name);

TEST_P(BusSecurityTest, SaturationDoesNotHideAFailedCt) {
  expect_no_bus_trip({6002888, 6062842, 6132106, 6142759, 6161826, 6163060, 6159209, 6171738, 52015634, 62191230}, {});
}

TEST_P(BusSecurityTest, CtFailureAmidOverlappingFaultsTripsNoBus) {
  expect_no_bus_trip({1502,   5920,   22860,  34211,  77442,    94272,    96344,    100537,   102889,   138104,
                      175248, 175364, 195041, 244924, 43014719, 43016061, 43050866, 43098764, 53097077, 63077379},
                     {.has_coincident_cases = true});
}

TEST_P(BusSecurityTest, SaturationThatCancelsInAThroughFaultDoesNotHideAReversedCt) {
  expect_no_bus_trip({73062620}, {.has_coincident_cases = true});
}

TEST_P(BusSecurityTest, CtFailureNearASecondInceptionTripsNoBus) {
  expect_no_bus_trip({83016474, 93028697, 94028828}, {.has_coincident_cases = true});
  expect_no_bus_trip({82082138}, {});
}

TEST_P(BusSecurityTest, ImmediateSaturationAfterAnEarlierFaultDoesNotHideAReversedCt) {
  expect_no_bus_trip({94002663, 95100885}, {.has_coincident_cases = true});
  expect_no_bus_trip({2010982, 2019459, 2065725}, {.has_paired_cases = true});
  expect_no_bus_trip({134002329, 134030166, 134045474, 134069309, 134081632, 134093766, 141024720},
                     {.has_remanence_cases = true});
  expect_no_bus_trip({121022025}, {.has_coincident_cases = true, .has_fourier_filter = true, .has_dc_offset = true});
}

TEST_P(BusSecurityTest, MismatchInAnUnfaultedPhaseExemptsNoParallelCircuit) {
  expect_no_bus_trip({93002461}, {.has_coincident_cases = true});
}

TEST_P(BusSecurityTest, OpenCtDoesNotPassForALoadDuringAnotherFault) {
  expect_no_bus_trip({133053726}, {});
  expect_no_bus_trip({2050471, 2075940}, {.has_paired_cases = true});
  expect_no_bus_trip({131018423}, {.has_fourier_filter = true, .has_dc_offset = true});
  expect_no_bus_trip({111014252}, {.has_coincident_cases = true});
}

TEST_P(BusSecurityTest, UnequalCurrentsExemptNoParallelCircuit) {
  expect_no_bus_trip({154061334}, {.has_coincident_cases = true, .has_fourier_filter = true, .has_dc_offset = true});
}

TEST_P(BusSecurityTest, RecoveryOfOneOfTwoFailedCtsTripsNoBus) {
  expect_no_bus_trip({40169848, 62055470, 62145884}, {});
  expect_no_bus_trip({40169848, 62145884}, {.has_fourier_filter = true});
}

TEST_P(BusSecurityTest, OpenCtOfABranchWithASourceDoesNotPassForALoad) {
  expect_no_bus_trip({6020469, 6028028, 6113944, 6186617}, {});
}

TEST_P(BusSecurityTest, FourierFilterTransientTripsNoBus) {
  expect_no_bus_trip(
      {1010782, 1013761, 1024348, 1025176, 1027229, 2003059, 2080577, 2238728, 41008840, 41051305, 51016957},
      {.has_coincident_cases = true, .has_fourier_filter = true});
  expect_no_bus_trip({30050616, 30092219}, {.has_fourier_filter = true});
}

TEST_P(BusSecurityTest, DcOffsetDoesNotHideAFailedCt) {
  expect_no_bus_trip(
      {120000010, 120000066, 120000114, 120000206, 120000332, 120000480, 120002452, 120006938, 120009976},
      {.has_fourier_filter = true, .has_dc_offset = true});
}

TEST_P(BusSecurityTest, CtThatOpensWithItsBreakerTripsNoBus) {
  expect_no_bus_trip({131092805}, {.has_fourier_filter = true, .has_dc_offset = true});
}

TEST_P(BusSecurityTest, BusFaultsTripOnPhasorsFromWaveforms) {
  using enum SweepFinding;
  SweepResult result = run_failure_sweep({.case_count = 500,
                                          .cores = GetParam(),
                                          .has_fourier_filter = true,
                                          .has_sample_noise = GetParam() == CtCores::two,
                                          .is_bus_only = true});
  EXPECT_EQ(result.counts[healthy_bus_trip], 0) << result.details;
  EXPECT_EQ(result.counts[unreported_fault], 0) << result.details;
  expect_with_two_cores(
      GetParam(), [&] { EXPECT_GT(result.counts[tripped], 5 * result.counts[missed_bus_fault]) << result.details; });
}

TEST_P(BusSecurityTest, BusFaultsOnNoisyWaveformsTripOrAreRefused) {
  using enum SweepFinding;
  SweepResult result =
      run_failure_sweep({.case_count = 500, .cores = GetParam(), .has_fourier_filter = true, .is_bus_only = true});
  EXPECT_EQ(result.counts[healthy_bus_trip] + result.counts[unreported_fault], 0) << result.details;
  EXPECT_GT(result.counts[tripped] + result.counts[missed_bus_fault], 20);
  expect_with_two_cores(
      GetParam(), [&] { EXPECT_GT(result.counts[tripped], 2 * result.counts[missed_bus_fault]) << result.details; });
  expect_with_two_cores(
      GetParam(), [&] { EXPECT_GT(result.counts[tripped], 5 * result.counts[missed_bus_fault]) << result.details; });
}

}  // namespace
}  // namespace wabp
