#include <gmock/gmock.h>
#include <numbers>

#include "common/core/random.hpp"
#include "protection/replay/radial_grid_replay.hpp"

namespace wabp {
namespace {

/// Returns a grid without a fault, and with a half sine in phase A of `zone` at `pulse_count` consecutive crests of the
/// voltage. `current_pu` leaves the grid; it and `voltage_change_pu` are peaks.
RadialGridCase make_pulse_case(const std::string& zone, double current_pu, double voltage_change_pu, double width_ms,
                               int pulse_count = 1) {
  const std::map<std::string, double> peaks_pu{
      {"AB@A", current_pu / 2},      {"feeder@A", -current_pu / 2}, {"AB@B", (zone == "AB" ? 0.5 : -0.5) * current_pu},
      {"feeder@B", -current_pu / 2}, {"A", voltage_change_pu / 2},  {"B", voltage_change_pu}};
  RadialGridCase grid{.loads_pu = {1, 1},
                      .fault_position = 2,
                      .is_feeder_fault = true,
                      .faulted_phase_count = 0,
                      .fault_resistance_pu = 0.5,
                      .inception_ms = 190,
                      .duration_ms = 300};
  grid.distort_samples = [=](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    for (int index = 0; index < pulse_count; ++index) {
      const double offset_ms = time_ms - 200 - 20 * index;
      if (std::abs(offset_ms) < width_ms / 2 && peaks_pu.contains(instrument)) {
        samples[0] += peaks_pu.at(instrument) * std::cos(std::numbers::pi * offset_ms / width_ms);
      }
    }
  };
  return grid;
}

/// Replays one pulse: first alone, then with a fault on the feeder of C.
void expect_no_pulse_trip(const std::string& zone, double current_pu, double voltage_change_pu, double width_ms,
                          double inception_ms = 190, double fault_resistance_pu = 0.5) {
  SCOPED_TRACE(zone);
  RadialGridCase grid = make_pulse_case(zone, current_pu, voltage_change_pu, width_ms);
  grid.inception_ms = inception_ms;
  grid.clearing_ms = inception_ms + 60;
  grid.fault_resistance_pu = fault_resistance_pu;
  EXPECT_THAT(replay_radial_grid(grid).trips, testing::IsEmpty());
  grid.faulted_phase_count = 1;
  EXPECT_THAT(replay_radial_grid(grid).trips, testing::IsEmpty())
      << current_pu << " pu for " << width_ms << " ms, with a fault from " << inception_ms << " ms";
}

TEST(PulseDuringDisturbanceTest, LargeShortPulseTripsNothing) {
  expect_no_pulse_trip("AB", 70, -1.2, 3);
  expect_no_pulse_trip("B 220kV", 70, -1.2, 3);
}

TEST(PulseDuringDisturbanceTest, PulseOnTopOfAThroughFaultsCurrentTripsNothing) {
  expect_no_pulse_trip("AB", 42, -1.2, 3, 197.5, 0.04);
  expect_no_pulse_trip("AB", 146, -1.2, 3, 187.8, 0.13);
}

TEST(PulseDuringDisturbanceTest, PulseJustBeforeAnExternalFaultTripsNothing) {
  for (const double inception_ms : {200, 205, 209}) {
    expect_no_pulse_trip("AB", 130, -1.2, 2.8, inception_ms, 0.03);
  }
}

TEST(PulseDuringDisturbanceTest, TwoPulsesACycleApartTripNothing) {
  EXPECT_THAT(replay_radial_grid(make_pulse_case("AB", 70, -1.2, 2, 2)).trips, testing::IsEmpty());
  EXPECT_THAT(replay_radial_grid(make_pulse_case("B 220kV", 70, -1.2, 2, 2)).trips, testing::IsEmpty());
}

TEST(PulseDuringDisturbanceTest, LongPulseAgainstTheVoltageTripsNothing) {
  RadialGridCase grid = make_pulse_case("AB", -70, 0.4, 5);
  grid.faulted_phase_count = 1;
  grid.inception_ms = 165;
  grid.clearing_ms = 225;
  EXPECT_THAT(replay_radial_grid(grid).trips, testing::IsEmpty());
}

TEST(PulseDuringDisturbanceTest, RandomPulsesTripNothing) {
  Random random(1);
  for (int index = 0; index < 60; ++index) {
    const double current_pu = std::exp(random.draw_uniform(1, 5)) * (random.draw_bernoulli(0.7) ? 1 : -1);
    const double voltage_pu = std::copysign(random.draw_uniform(0.2, 1.2), -current_pu);
    const double width_ms = random.draw_uniform(0.5, 7);
    RadialGridCase grid = make_pulse_case(index % 3 == 0 ? "B 220kV" : "AB", current_pu, voltage_pu, width_ms);
    grid.faulted_phase_count = index % 2;
    grid.inception_ms = random.draw_uniform(130, 200 - width_ms / 2);
    grid.clearing_ms = grid.inception_ms + 60;
    grid.fault_resistance_pu = std::exp(random.draw_uniform(-4, 0));
    EXPECT_THAT(replay_radial_grid(grid).trips, testing::IsEmpty()) << "index " << index;
  }
}

/// The master has decided before the external fault begins, whose current then continues the pulse's at each end.
TEST(PulseDuringDisturbanceTest, LongPulseThatAnExternalFaultContinuesTripsNothing) {
  for (const std::size_t core_count : {1, 2}) {
    for (const double inception_ms : {200, 202, 203, 205}) {
      for (const std::size_t faulted_phase_count : {1, 3}) {
        RadialGridCase grid = make_pulse_case("AB", 20, -0.6, 6);
        grid.core_count = core_count;
        grid.faulted_phase_count = faulted_phase_count;
        grid.fault_resistance_pu = 0.01;
        grid.inception_ms = inception_ms;
        grid.clearing_ms = inception_ms + 60;
        EXPECT_THAT(replay_radial_grid(grid).trips, testing::IsEmpty())
            << core_count << " cores, " << faulted_phase_count << " phases from " << inception_ms << " ms";
      }
    }
  }
}

}  // namespace
}  // namespace wabp
