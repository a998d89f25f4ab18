#include <gmock/gmock.h>
#include <cmath>
#include <numbers>

#include "protection/replay/open_pole_case.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

TEST(OneCoreSwitchingTest, SpuriousCurrentInAnOpenPoleTripsNothing) {
  const auto replay_opening = [](double opening_ms, double spurious_current_pu) {
    RadialGridCase grid{.core_count = 1, .is_feeder_b_metered = false, .faulted_phase_count = 0};
    RecloseNetwork network;
    network.feeders = {{{1, {0.002, 0.03}, 0}, {std::polar(1.0, 0.1), {0.002, 0.03}, 1}, {0, {0.002, 0.03}, 0.2}}};
    PoleClosures& poles = network.breaker_closures["AB@B"];
    poles.fill({ContactClosure{}});
    poles[0][0].part_ms = opening_ms;
    set_position_inputs(network, 5, grid);
    const InstrumentWaveforms waveforms = simulate_network(network, grid);
    grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
      samples = waveforms.at(instrument).at(std::lround(4 * time_ms));
      if (instrument == "AB@B" && time_ms > grid.inception_ms) {
        samples[0] += spurious_current_pu * std::numbers::sqrt2 * std::sin(time_ms * std::numbers::pi / 10 + 5);
      }
    };
    return replay_radial_grid(grid);
  };
  EXPECT_THAT(replay_opening(RadialGridCase::kNeverMs, 0.5).trips, testing::IsEmpty());
  EXPECT_THAT(replay_opening(355, 0).trips, testing::IsEmpty());
  const RadialGridOutcome outcome = replay_opening(355, 0.5);
  EXPECT_THAT(outcome.trips, testing::IsEmpty());
}

TEST(OneCoreSwitchingTest, OpenCtThatClosesOntoABusFaultAfterAnEarlierPickupTripsNothing) {
  const auto replay_closure = [](double energization_ms) {
    RadialGridCase grid{.core_count = 1, .faulted_phase_count = 0};
    RecloseNetwork network;
    network.feeders = {{{1, {0.001, 0.015}, 0}, {0, {0.002, 0.03}, 1}, {0, {0.002, 0.03}, 0.01}}};
    network.faulted_bus_index = 2;
    network.fault_resistance = 0.5;
    network.fault_closures.fill({{.close_ms = 0}});
    network.breaker_closures["BC@B"].fill({{.close_ms = energization_ms}});
    network.breaker_closures["BC@C"].fill({{grid.inception_ms, grid.inception_ms + 80}});
    grid.line_susceptance_pu = 0.08;
    set_position_inputs(network, 27, grid);
    const InstrumentWaveforms waveforms = simulate_network(network, grid);
    grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
      samples = instrument == "BC@C" ? PhaseSamples{} : waveforms.at(instrument).at(std::lround(4 * time_ms));
    };
    return replay_radial_grid(grid);
  };
  EXPECT_THAT(replay_closure(-RadialGridCase::kNeverMs).trips, testing::IsEmpty());
  const RadialGridOutcome outcome = replay_closure(339);
  EXPECT_THAT(outcome.trips, testing::IsEmpty());
}

TEST(OneCoreSwitchingTest, BusFaultThroughAnOpenCtWithAnOpenPositionTripsNothing) {
  for (const std::uint64_t seed : {14, 40, 117, 233, 325, 10295, 12967, 20789}) {
    const RadialGridOutcome outcome = replay_radial_grid(draw_open_position_case(seed, false));
    EXPECT_THAT(outcome.trips, testing::IsEmpty()) << "seed " << seed;
    EXPECT_THAT(outcome.refusals, testing::Contains("BC")) << "seed " << seed;
  }
}

TEST(OneCoreSwitchingTest, SpuriousCurrentWhilePolesOpenOrRecloseTripsNothing) {
  for (const std::uint64_t seed :
       {10, 20, 24, 26, 43, 51, 74, 106, 108, 223, 341, 10577, 11010, 11804, 12255, 20202, 21835, 22100}) {
    EXPECT_THAT(replay_radial_grid(draw_open_pole_case(seed, false)).trips, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(OneCoreSwitchingTest, SpuriousCurrentThatBeginsWithABusFaultAsAPoleOpensTripsNothing) {
  for (const std::uint64_t seed :
       {22292, 502755, 505875, 516707, 605668, 618565, 623118, 627891, 629274, 714304, 728465}) {
    EXPECT_THAT(replay_radial_grid(draw_open_pole_case(seed, false)).trips, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(OneCoreSwitchingTest, OpenCtWithAnOpenPositionAnOpenPoleAndAWrongImpedanceTripsNothing) {
  const RadialGridCase grid = draw_open_position_case(31149, false);
  // The position input has failed too, so the case is outside the conditions of P6.
  ASSERT_FALSE(grid.is_breaker_closed("BC@C", grid.inception_ms + 45));
  const RadialGridOutcome outcome = replay_radial_grid(grid);
  ASSERT_THAT(outcome.trips, testing::Each("BC"));
  expect_known_failure("an open pole and a wrong zero-sequence impedance let an open CT trip its line",
                       [&] { EXPECT_THAT(outcome.trips, testing::IsEmpty()); });
}

TEST(OneCoreSwitchingTest, LineFaultsInTheSameGridsAreTrippedOrRefused) {
  for (const auto draw_case : {draw_open_position_case, draw_open_pole_case}) {
    int trip_count = 0;
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
      const RadialGridOutcome outcome = replay_radial_grid(draw_case(seed, true));
      EXPECT_THAT(outcome.trips, testing::Each("BC")) << "seed " << seed;
      EXPECT_THAT(outcome.trips.empty() ? outcome.refusals : outcome.trips, testing::Contains("BC")) << "seed " << seed;
      trip_count += outcome.trips.empty() ? 0 : 1;
    }
    // The refusal while a pole may be open costs one of the 6 trips.
    EXPECT_GE(trip_count, 5);
  }
}

}  // namespace
}  // namespace wabp
