#include <gmock/gmock.h>
#include <numbers>

#include "replay/radial_grid_replay.hpp"

namespace wabp {
namespace {

TEST(SecondHarmonicLoadTest, WeakBusFaultTrips) {
  RadialGridCase grid{.loads_pu = {1.5, 0.2}, .fault_position = 1, .fault_resistance_pu = 0.5};
  ASSERT_THAT(replay_radial_grid(grid).trips, testing::ElementsAre("B 220kV"));
  const std::map<std::string, double> peaks_pu{{"feeder@A", -0.2}, {"AB@A", 0.2}, {"AB@B", -0.2}, {"feeder@B", 0.2}};
  grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    samples[0] +=
        peaks_pu.contains(instrument) ? peaks_pu.at(instrument) * std::sin(time_ms * std::numbers::pi / 5) : 0;
  };
  EXPECT_THAT(replay_radial_grid(grid).trips,
              testing::ElementsAre(testing::AllOf("B 220kV", testing::Field(&ZoneEvent::delay_ms, testing::Lt(10)))));
}

}  // namespace
}  // namespace wabp
