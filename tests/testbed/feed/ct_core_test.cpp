#include <gtest/gtest.h>

#include "platform/adapters/simulated/simulated_source.hpp"

namespace wabp {
namespace {

constexpr Tick kFaultTick{1000s};
constexpr double kFrequencyHz = 60;
constexpr double kFaultCurrentPu = 20;
constexpr std::uint64_t kSeedCount = 20;

/// A sampled source with one two-core CT, whose phase A carries a fault current from kFaultTick on.
class FaultedCt {
 public:
  FaultedCt(std::uint64_t seed, std::optional<CtCondition> condition)
      : source({.terminal_count = 1,
                .frequency_hz = kFrequencyHz,
                .seed = seed,
                .is_sampled = true,
                .has_sample_noise = false,
                .has_second_core = {true}}) {
    const Phasor current = std::polar(kFaultCurrentPu * kChannelUnitsPerPu, static_cast<double>(seed));
    const double offset = -(current * compute_carrier(get_state_start(kFaultTick), kFrequencyHz)).real();
    source.add_update({.channels = {ChannelState{}}});
    source.add_update(
        {.effective_tick = kFaultTick,
         .channels = {{{static_cast<std::int32_t>(current.real()), static_cast<std::int32_t>(current.imag())},
                       true,
                       {static_cast<std::int32_t>(offset)},
                       condition}}});
    source.set_horizon(kFaultTick + 1s);
  }

  const TerminalMeasurement& read_tick(Tick tick) { return source.read_measurement(tick)->terminals[0]; }

  SimulatedSource source;
};

CtCondition make_saturation(std::uint8_t min_time_to_saturate_ms) {
  return {.saturating_current = static_cast<std::int32_t>(kFaultCurrentPu * kChannelUnitsPerPu),
          .min_time_to_saturate_ms = min_time_to_saturate_ms};
}

/// Returns the milliseconds until a core's samples have lost a third of the fault current's peak.
int measure_time_to_saturate(std::uint64_t seed, std::size_t core_index, std::uint8_t min_time_to_saturate_ms) {
  FaultedCt linear(seed, std::nullopt);
  FaultedCt saturating(seed, make_saturation(min_time_to_saturate_ms));
  int elapsed_ms = 0;
  for (double loss_pu = 0; elapsed_ms < 100 && loss_pu < std::numbers::sqrt2 * kFaultCurrentPu / 3; ++elapsed_ms) {
    linear.read_tick(kFaultTick + 1ms * elapsed_ms);
    saturating.read_tick(kFaultTick + 1ms * elapsed_ms);
    loss_pu = std::abs(linear.source.get_samples(0, core_index).back()[0] -
                       saturating.source.get_samples(0, core_index).back()[0]);
  }
  return elapsed_ms;
}

TEST(CtCoreTest, EachCoreSaturatesDeeplyWithin10MsAtItsOwnTime) {
  std::size_t unequal_count = 0;
  int earliest_ms = 100;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const int first_ms = measure_time_to_saturate(seed, 0, 0);
    const int second_ms = measure_time_to_saturate(seed, 1, 0);
    EXPECT_LE(std::max(first_ms, second_ms), 10) << seed;
    EXPECT_GT(measure_time_to_saturate(seed, 0, 4), 4) << seed;
    unequal_count += static_cast<std::size_t>(first_ms != second_ms);
    earliest_ms = std::min({earliest_ms, first_ms, second_ms});
  }
  EXPECT_GT(unequal_count, kSeedCount / 3);
  EXPECT_LE(earliest_ms, 3);
}

TEST(CtCoreTest, MeasurementsOfASaturatedCoreAgreeWithItsSamples) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    FaultedCt ct(seed, make_saturation(0));
    PhasorEstimator estimator(make_estimator_settings(kFrequencyHz));
    for (Tick tick = kFaultTick - 30ms; tick < kFaultTick + 80ms; tick += 1ms) {
      const CoreMeasurement reading = ct.read_tick(tick).second_core.value();
      add_tick_samples(estimator, tick, ct.source.get_samples(0, 1));
      const CoreMeasurement expected = make_core_measurement(estimator.estimate_phasors(tick));
      if (tick >= kFaultTick) {
        EXPECT_NEAR(reading.increment[0], expected.increment[0], 0.02 * kFaultCurrentPu);
      }
      // Within the first window, the source's ramp lacks the estimator's transient.
      if (tick > kFaultTick + 20ms) {
        EXPECT_LT(std::abs(reading.current[0] - expected.current[0]), 0.03 * kFaultCurrentPu);
        EXPECT_NEAR(reading.distortion_pu[0], expected.distortion_pu[0], 0.02 * kFaultCurrentPu);
        EXPECT_GT(reading.distortion_pu[0], 0.05 * kFaultCurrentPu);
      }
    }
  }
}

TEST(CtCoreTest, CoresHaveIndependentErrorsWithinClass5P) {
  double largest_difference = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    FaultedCt ct(seed, std::nullopt);
    const TerminalMeasurement& reading = ct.read_tick(kFaultTick + 500ms);
    const Phasor primary = std::polar(kFaultCurrentPu, static_cast<double>(seed));
    const std::array gains{reading.current[0] / primary, reading.second_core.value().current[0] / primary};
    for (const Phasor gain : gains) {
      EXPECT_NEAR(std::abs(gain), 1, 0.0105);
      EXPECT_NEAR(std::arg(gain) * 180 / std::numbers::pi, 0.5, 0.53);
    }
    largest_difference = std::max(largest_difference, std::abs(gains[0] - gains[1]));
  }
  EXPECT_GT(largest_difference, 0.012);
}

TEST(CtCoreTest, IdleReaderIsWokenForEveryTickWithAnIncrement) {
  for (const std::optional<CtCondition>& condition : {std::optional<CtCondition>{}, {make_saturation(0)}}) {
    FaultedCt ct(2, condition);
    std::size_t wakeup_count = 0;
    for (Tick tick = kFaultTick - 5ms; tick < kFaultTick + 400ms; tick += 1ms) {
      const bool is_woken = tick > kFaultTick - 5ms && ct.source.get_wakeup_time(tick + 1s) <= tick;
      wakeup_count += static_cast<std::size_t>(is_woken);
      EXPECT_TRUE(std::abs(ct.read_tick(tick).increment[0]) < 0.07 || is_woken) << (tick - kFaultTick).count();
    }
    EXPECT_EQ(wakeup_count == 400, condition.has_value()) << wakeup_count;
  }
}

TEST(CtCoreTest, ClockOffsetDelaysTheIncrements) {
  FaultedCt exact(1, std::nullopt);
  FaultedCt ahead(1, std::nullopt);
  ahead.source.set_clock_offset(3ms);
  for (Tick tick = kFaultTick - 5ms; tick < kFaultTick + 30ms; tick += 1ms) {
    EXPECT_NEAR(ahead.read_tick(tick + 3ms).increment[0], exact.read_tick(tick).increment[0], 0.03);
  }
}

}  // namespace
}  // namespace wabp
