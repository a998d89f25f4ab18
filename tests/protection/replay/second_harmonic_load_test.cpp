#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/radial_grid_replay.hpp"
#include "support/expected_failure.hpp"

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
  const std::vector<ZoneEvent> trips = replay_radial_grid(grid).trips;
  ASSERT_THAT(trips, testing::ElementsAre("B 220kV"));
  EXPECT_LE(trips[0].delay_ms, 12);
  expect_known_failure("a weak bus fault waits for the poles of switched plant",
                       [&] { EXPECT_LT(trips[0].delay_ms, 10); });
}

TEST(SecondHarmonicLoadTest, BusFaultAfterALoadStepTripsPromptly) {
  const auto replay_load_step = [](double harmonic_pu) {
    RadialGridCase grid{.fault_position = 1, .inception_ms = 1500, .duration_ms = 1700};
    const std::map<std::string, double> signs{{"feeder@A", -1}, {"AB@A", 1}, {"AB@B", -1}, {"feeder@B", 1}};
    grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
      for (std::size_t phase = 0; time_ms > 300 && signs.contains(instrument) && phase < samples.size(); ++phase) {
        const double angle = 2 * std::numbers::pi * (time_ms / 20 - static_cast<double>(phase) / 3);
        samples[phase] += signs.at(instrument) * (2 * std::cos(angle) + harmonic_pu * std::sin(2 * angle));
      }
    };
    return replay_radial_grid(grid).trips;
  };
  const auto has_prompt_trip =
      testing::ElementsAre(testing::AllOf("B 220kV", testing::Field(&ZoneEvent::delay_ms, testing::Lt(10))));
  EXPECT_THAT(replay_load_step(0), has_prompt_trip);
  const std::vector<ZoneEvent> trips = replay_load_step(0.3);
  EXPECT_THAT(trips, testing::ElementsAre("B 220kV"));
  expect_known_failure("a load's second harmonic delays a bus fault after a load step",
                       [&] { EXPECT_THAT(trips, has_prompt_trip); });
}

}  // namespace
}  // namespace wabp
