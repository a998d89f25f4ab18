#include <gmock/gmock.h>

#include "protection/replay/core_failure_case.hpp"

namespace wabp {
namespace {

/// Expects that only `faulted_zone` trips, and that it is tripped or refused within `fault_duration_ms`.
void expect_selective_report(RadialGridOutcome outcome, const std::string& faulted_zone, double fault_duration_ms) {
  using testing::AllOf;
  EXPECT_THAT(outcome.trips, testing::Each(faulted_zone));
  std::ranges::copy(outcome.refusals, std::back_inserter(outcome.trips));
  const auto is_in_fault =
      testing::Field(&ZoneEvent::delay_ms, AllOf(testing::Gt(-90), testing::Lt(fault_duration_ms)));
  if (!faulted_zone.empty()) {
    EXPECT_THAT(outcome.trips, testing::Contains(AllOf(faulted_zone, is_in_fault)));
  }
}

/// Returns whether the fault of the case `seed` has tripped.
bool check_core_failure_case(std::uint64_t seed) {
  const CoreFailureCase drawn = draw_core_failure_case(seed);
  SCOPED_TRACE(drawn.description);
  const RadialGridOutcome outcome = replay_radial_grid(add_core_failure(drawn.grid, drawn.failure));
  expect_selective_report(outcome, drawn.faulted_zone, drawn.fault_duration_ms);
  return !outcome.trips.empty();
}

/// Expects that the fault of `zone` is reported with `failure` in either core.
void check_core_failure(const RadialGridCase& grid, CoreFailure failure, const std::string& zone) {
  for (failure.core_index = 0; failure.core_index < 2; ++failure.core_index) {
    SCOPED_TRACE(testing::Message() << "core " << failure.core_index);
    expect_selective_report(replay_radial_grid(add_core_failure(grid, failure)), zone,
                            grid.clearing_ms - grid.inception_ms);
  }
}

void set_network_waveforms(const RecloseNetwork& network, RadialGridCase& grid) {
  grid.distort_samples = [waveforms = simulate_network(network, grid)](const std::string& instrument, std::size_t,
                                                                       double time_ms, PhaseSamples& samples) {
    samples = waveforms.at(instrument).at(std::lround(4 * time_ms));
  };
}

TEST(CoreFailureReplayTest, CoreThatOpenedUnderLightLoadDoesNotTripTheLineThatFeedsABusFault) {
  check_core_failure({.loads_pu = {1, 0.1}, .fault_position = 2, .inception_ms = 1400, .duration_ms = 1700},
                     {.instrument = "BC@C", .start_ms = 200}, "C 220kV");
}

TEST(CoreFailureReplayTest, OpenCoreDoesNotTripTheLineThatFeedsALastingBusFault) {
  check_core_failure(
      {.loads_pu = {1, 0}, .fault_position = 2, .fault_resistance_pu = 0.5, .clearing_ms = 1700, .duration_ms = 1900},
      {.instrument = "BC@C"}, "C 220kV");
}

TEST(CoreFailureReplayTest, OpenCoreDoesNotHideABusFaultThatLeavesTheVoltageUndisturbed) {
  check_core_failure({.loads_pu = {1, 0},
                      .source_impedance_pu = {0.001, 0.01},
                      .line_impedance_pu = {0.0005, 0.005},
                      .fault_position = 2,
                      .fault_resistance_pu = 1.5,
                      .rise_time_ms = 1200,
                      .clearing_ms = 1700,
                      .duration_ms = 1900},
                     {.instrument = "BC@C"}, "C 220kV");
}

TEST(CoreFailureReplayTest, SpuriousCurrentDoesNotTripTheBusBesideABoltedLineFault) {
  check_core_failure({.loads_pu = {1, 1}, .fault_position = 1.5, .faulted_phase_count = 3, .clearing_ms = 500},
                     {.instrument = "feeder@C", .phases = 7, .gain = 1, .spurious_current_pu = 2, .start_ms = 400},
                     "BC");
}

TEST(CoreFailureReplayTest, LargeSpuriousCurrentDoesNotTripTheBusBesideALastingLineFault) {
  RadialGridCase grid{.faulted_phase_count = 0, .clearing_ms = 700, .duration_ms = 800};
  RecloseNetwork network{
      .feeders = {{{1, {0.002, 0.03}, 1}, {0, 0, 1}, {0, 0, 1}}}, .faulted_line = "BC", .fault_resistance = 0.001};
  network.fault_closures.fill({{grid.inception_ms, grid.clearing_ms}});
  set_network_waveforms(network, grid);
  check_core_failure(
      grid, {.instrument = "feeder@C", .phases = 7, .gain = 1, .spurious_current_pu = 8, .start_ms = 410}, "BC");
}

TEST(CoreFailureReplayTest, FaultRecordInjectedIntoOneCoreDoesNotTripADeadBus) {
  RadialGridCase grid{.faulted_phase_count = 0, .clearing_ms = 700, .duration_ms = 800};
  RecloseNetwork network{.faulted_line = "BC", .fault_resistance = 0.001};
  network.feeders = {{{1, {0.002, 0.03}, 1}, {0, 0, 1}, {0, 0, 1}}};
  network.fault_closures.fill({{grid.inception_ms, grid.clearing_ms}});
  grid.distort_samples = [waveforms = simulate_network(network, grid)](const std::string& instrument, std::size_t core,
                                                                       double time_ms, PhaseSamples& samples) {
    const bool is_injected = instrument == "feeder@C" && core == 0 && time_ms >= 400;
    samples = waveforms.at(is_injected ? "AB@B" : instrument).at(std::lround(4 * time_ms));
  };
  const RadialGridOutcome outcome = replay_radial_grid(grid);
  ASSERT_THAT(outcome.trips, testing::Each(testing::AnyOf(testing::Eq("BC"), testing::Eq("C 220kV"))));
  EXPECT_THAT(outcome.trips, testing::Each("BC"));
}

TEST(CoreFailureReplayTest, FaultsTripThroughACoreThatHasAlwaysBeenWrongUnderLoad) {
  for (const double gain : {0.0, -1.0, 2.0}) {
    for (const auto& [position, zone] : {std::pair(1.0, "B 220kV"), std::pair(1.5, "BC")}) {
      const RadialGridCase grid{
          .loads_pu = {1, 1}, .fault_position = position, .inception_ms = 1200, .duration_ms = 1300};
      for (const char* ct : {"AB@B", "BC@B"}) {
        EXPECT_THAT(replay_radial_grid(add_core_failure(grid, {.instrument = ct, .gain = gain})).trips,
                    testing::ElementsAre(zone))
            << ct << ", gain " << gain;
      }
    }
  }
}

TEST(CoreFailureReplayTest, OpenCoreDoesNotHideABusFaultJustAfterAThroughFault) { check_core_failure_case(3509); }

TEST(CoreFailureReplayTest, ReversedCoreBesideAnUnmeteredFeederDoesNotHideALineFault) {
  RadialGridCase grid{.is_feeder_b_metered = false, .faulted_phase_count = 0};
  // Both ends feed the same current.
  const RecloseNetwork network{.feeders = {{{1, {0.002, 0.03}, 0.01}, {0, 0, 0.01}, {1, {0.007, 0.08}, 0.01}}},
                               .faulted_line = "BC",
                               .fault_resistance = 0.3,
                               .fault_closures = {{{{grid.inception_ms, grid.clearing_ms}}}}};
  set_network_waveforms(network, grid);
  EXPECT_THAT(replay_radial_grid(grid).trips, testing::ElementsAre("BC"));
  check_core_failure(grid, {.instrument = "BC@B", .gain = -1}, "BC");
}

TEST(CoreFailureReplayTest, ErrorsOfSaturatedCtsDoNotConfirmASpuriousCurrentInAnOpenBreaker) {
  EXPECT_TRUE(check_core_failure_case(2323));
}

TEST(CoreFailureReplayTest, SaturationByAGradualThroughFaultTripsNoBus) { EXPECT_TRUE(check_core_failure_case(3164)); }

TEST(CoreFailureReplayTest, RandomFailuresTripNoHealthyZoneAndHideNoFault) {
  int trip_count = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    trip_count += check_core_failure_case(seed) ? 1 : 0;
  }
  EXPECT_GE(trip_count, 16);
}

}  // namespace
}  // namespace wabp
