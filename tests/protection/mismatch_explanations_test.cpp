#include "measurement/one_core/mismatch_explanations.hpp"

#include <gtest/gtest.h>

#include "core/random.hpp"

namespace wabp {
namespace {

constexpr TerminalSet kThreeTerminals{0b111};

/// `readings` are those of phase A, out of the bus.
BusEstimate make_bus_estimate(const std::array<Phasor, 3>& readings) {
  BusEstimate estimate;
  for (const Phasor reading : readings) {
    estimate[0].mismatch -= reading;
    estimate[0].terminals.push_back({.current = reading, .saturation_pu = 1});
    estimate[1].terminals.push_back({.saturation_pu = 1});
    estimate[2].terminals.push_back({.saturation_pu = 1});
  }
  return estimate;
}

Phasor draw_saturated_gain(Random& random) {
  const double loss = random.draw_uniform(0, 0.55);
  return std::polar(1 - loss, 1.11 * loss);
}

TEST(MismatchExplanationsTest, FindsAFailedCtWhateverTheSaturationOfAllCts) {
  Random random(1);
  for (int round = 0; round < 10'000; ++round) {
    std::array<Phasor, 3> readings;
    readings[0] = std::polar(random.draw_uniform(3, 30), random.draw_uniform(0, 1));
    readings[1] = std::polar(random.draw_uniform(3, 30), random.draw_uniform(0, 1));
    readings[2] = -readings[0] - readings[1];
    for (Phasor& reading : readings) {
      reading *= draw_saturated_gain(random);
    }
    ASSERT_TRUE(explain_mismatch(make_bus_estimate(readings), kThreeTerminals, Saturation::any).is_saturation);
    readings[2] = -readings[2];
    ASSERT_TRUE(explain_mismatch(make_bus_estimate(readings), kThreeTerminals, Saturation::any).reversed_cts[2]);
    readings[2] = 0;
    ASSERT_TRUE(explain_mismatch(make_bus_estimate(readings), kThreeTerminals, Saturation::any).open_cts[2]);
  }
}

TEST(MismatchExplanationsTest, NearlyEqualInfeedsProveABusFaultOnlyWithoutSaturation) {
  const BusEstimate nearly_equal = make_bus_estimate({-10.5, -9.5, 0.2});
  EXPECT_TRUE(explain_mismatch(nearly_equal, kThreeTerminals, Saturation::without_reversal).is_empty());
  EXPECT_EQ(explain_mismatch(nearly_equal, kThreeTerminals, Saturation::any).reversed_cts, TerminalSet{0b011});
  EXPECT_TRUE(explain_mismatch(make_bus_estimate({-16, -4, 0.2}), kThreeTerminals, Saturation::any).is_empty());
}

}  // namespace
}  // namespace wabp
