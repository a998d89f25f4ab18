#include <gmock/gmock.h>
#include <numbers>

#include "replay/radial_grid_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// Adds a half sine in phase A of `zone`, at the voltage's crest: first alone, then during a fault on the feeder of C.
/// `current_pu` leaves the grid; it and `voltage_change_pu` are peaks.
void expect_no_pulse_trip(const std::string& zone, double current_pu, double voltage_change_pu, double width_ms) {
  SCOPED_TRACE(zone);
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
  grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    if (std::abs(time_ms - 200) < width_ms / 2 && peaks_pu.contains(instrument)) {
      samples[0] += peaks_pu.at(instrument) * std::cos(std::numbers::pi * (time_ms - 200) / width_ms);
    }
  };
  EXPECT_THAT(replay_radial_grid(grid).trips, testing::IsEmpty());
  grid.faulted_phase_count = 1;
  const std::vector<ZoneEvent> trips = replay_radial_grid(grid).trips;
  EXPECT_THAT(trips, testing::Each(zone));
  expect_known_failure("a current pulse during another disturbance trips its zone",
                       [&] { EXPECT_THAT(trips, testing::IsEmpty()); });
}

TEST(PulseDuringDisturbanceTest, LargeShortPulseTripsNothing) {
  expect_no_pulse_trip("AB", 70, -1.2, 3);
  expect_no_pulse_trip("B 220kV", 70, -1.2, 3);
}

}  // namespace
}  // namespace wabp
