#include <gmock/gmock.h>
#include <numbers>

#include "replay/radial_grid_replay.hpp"

namespace wabp {
namespace {

TEST(LongPulseTest, PulseThatLowersTheVoltageTripsNothing) {
  const std::map<std::string, double> peaks_pu{{"AB@A", 6},      {"feeder@A", -6}, {"AB@B", 6},
                                               {"feeder@B", -6}, {"A", -0.6},      {"B", -1.3}};
  RadialGridCase grid{.loads_pu = {1, 1}, .faulted_phase_count = 0, .duration_ms = 500};
  for (const double width_ms : {1.5, 2.0, 2.5, 3.0}) {
    for (const double start_ms : {399.0, 399.2, 399.4, 399.6, 399.8}) {
      grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
        if (time_ms > start_ms && time_ms < start_ms + width_ms && peaks_pu.contains(instrument)) {
          samples[0] += peaks_pu.at(instrument) * std::sin(std::numbers::pi * (time_ms - start_ms) / width_ms);
        }
      };
      EXPECT_THAT(replay_radial_grid(grid).trips, testing::IsEmpty()) << width_ms << " ms from " << start_ms;
    }
  }
}

}  // namespace
}  // namespace wabp
