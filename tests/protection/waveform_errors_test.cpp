#include "measurement/one_core/waveform_errors.hpp"

#include <gtest/gtest.h>

#include "core/random.hpp"

namespace wabp {
namespace {

double measure_noise_gain(double deviation_pu) {
  Random random(1);
  WaveformErrorTracker tracker;
  BusSample sample{.voltage = {1, 1, 1}, .currents = std::vector<ThreePhase>(4)};
  for (int tick = 0; tick < 500; ++tick) {
    for (ThreePhase& current : sample.tick_currents) {
      std::ranges::generate(current, [&] { return deviation_pu * random.draw_normal(); });
    }
    tracker.update_sample(sample);
  }
  return sample.tick_noise_gain;
}

TEST(WaveformErrorTrackerTest, NoiseGainFollowsANoisyMergingUnitAndNeverFallsBelowTheNominalOne) {
  EXPECT_NEAR(measure_noise_gain(0.04), 20, 1);
  EXPECT_EQ(measure_noise_gain(0.001), kTickNoiseGain);
}

}  // namespace
}  // namespace wabp
