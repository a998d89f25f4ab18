#include <gmock/gmock.h>
#include <numbers>

#include "replay/radial_grid_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// Returns the trips for a half sine of `width_ms` that enters line AB at both ends from `start_ms`.
std::vector<ZoneEvent> replay_line_pulse(double width_ms, double start_ms) {
  const std::map<std::string, double> peaks_pu{{"AB@A", 6},      {"feeder@A", -6}, {"AB@B", 6},
                                               {"feeder@B", -6}, {"A", -0.6},      {"B", -1.3}};
  RadialGridCase grid{.loads_pu = {1, 1}, .faulted_phase_count = 0, .duration_ms = 500};
  grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    if (time_ms > start_ms && time_ms < start_ms + width_ms && peaks_pu.contains(instrument)) {
      samples[0] += peaks_pu.at(instrument) * std::sin(std::numbers::pi * (time_ms - start_ms) / width_ms);
    }
  };
  return replay_radial_grid(grid).trips;
}

TEST(LongPulseTest, PulseThatLowersTheVoltageTripsNothing) {
  for (const double width_ms : {1.5, 2.0, 2.5, 3.0}) {
    for (const double start_ms : {399.0, 399.2, 399.4, 399.6, 399.8}) {
      EXPECT_THAT(replay_line_pulse(width_ms, start_ms), testing::IsEmpty()) << width_ms << " ms from " << start_ms;
    }
  }
}

TEST(LongPulseTest, PulseOf5MsTripsNothing) {
  const std::vector<ZoneEvent> trips = replay_line_pulse(5, 399);
  EXPECT_THAT(trips, testing::Each("AB"));
  expect_known_failure("a current pulse of over 3 ms trips its line", [&] { EXPECT_THAT(trips, testing::IsEmpty()); });
}

}  // namespace
}  // namespace wabp
