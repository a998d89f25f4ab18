#include <gmock/gmock.h>
#include <numbers>

#include "replay/radial_grid_replay.hpp"

namespace wabp {
namespace {

/// Adds a half sine in phase A of `zone`, at the voltage's crest: first alone, then during a fault on the feeder of C.
/// `current_pu` leaves the grid; it and `voltage_change_pu` are peaks.
void expect_no_pulse_trip(const std::string& zone, double current_pu, double voltage_change_pu, double width_ms,
                          double inception_ms = 190, double fault_resistance_pu = 0.5) {
  SCOPED_TRACE(zone);
  const std::map<std::string, double> peaks_pu{
      {"AB@A", current_pu / 2},      {"feeder@A", -current_pu / 2}, {"AB@B", (zone == "AB" ? 0.5 : -0.5) * current_pu},
      {"feeder@B", -current_pu / 2}, {"A", voltage_change_pu / 2},  {"B", voltage_change_pu}};
  RadialGridCase grid{.loads_pu = {1, 1},
                      .fault_position = 2,
                      .is_feeder_fault = true,
                      .faulted_phase_count = 0,
                      .fault_resistance_pu = fault_resistance_pu,
                      .inception_ms = inception_ms,
                      .duration_ms = 300};
  grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    if (std::abs(time_ms - 200) < width_ms / 2 && peaks_pu.contains(instrument)) {
      samples[0] += peaks_pu.at(instrument) * std::cos(std::numbers::pi * (time_ms - 200) / width_ms);
    }
  };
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

}  // namespace
}  // namespace wabp
