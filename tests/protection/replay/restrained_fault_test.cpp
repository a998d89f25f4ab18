#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/radial_grid_replay.hpp"

namespace wabp {
namespace {

TEST(RestrainedFaultTest, FlashoverOfAFaultJustUnderThePickupTrips) {
  const auto replay_flashover = [](double weak_current_pu) {
    RadialGridCase grid{.fault_position = 0.5, .inception_ms = 900, .duration_ms = 1200};
    grid.distort_samples = [=](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
      if (time_ms > 405 && instrument.ends_with("@A")) {
        samples[0] += (instrument == "AB@A" ? 1 : -1) * weak_current_pu * std::numbers::sqrt2 *
                      std::cos(time_ms * std::numbers::pi / 10);
      }
    };
    return replay_radial_grid(grid);
  };
  EXPECT_THAT(replay_flashover(0.16).trips, testing::ElementsAre("AB"));
  for (const double current_pu : {0.17, 0.18, 0.19, 0.195, 0.22}) {
    EXPECT_THAT(replay_flashover(current_pu).trips, testing::ElementsAre("AB")) << current_pu << " pu";
  }
}

TEST(RestrainedFaultTest, GroundFaultThatRaisesTheSoundPhasesTripsWithinACycle) {
  RadialGridCase grid{
      .loads_pu = {1, 1}, .fault_position = 0.5, .fault_resistance_pu = 0.15, .inception_ms = 204, .duration_ms = 400};
  grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    if (instrument.size() == 1 && time_ms > grid.inception_ms) {
      samples[1] *= 1.48;
      samples[2] *= 1.48;
    }
  };
  const std::vector<ZoneEvent> trips = replay_radial_grid(grid).trips;
  ASSERT_THAT(trips, testing::ElementsAre("AB"));
  EXPECT_LT(trips[0].delay_ms, 20);
}

}  // namespace
}  // namespace wabp
