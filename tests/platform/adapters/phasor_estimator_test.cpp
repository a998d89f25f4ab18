#include "platform/adapters/phasor/phasor_estimator.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "platform/adapters/merging_unit.hpp"

namespace wabp {
namespace {

constexpr Timestamp kWaveformStart{1'700'000'000s};
constexpr Phasor kPhasor{0.6, -0.8};

using Distortion = std::function<double(Timestamp time)>;

/// Returns an estimator that holds 100 ms of kPhasor, with `distortion` added to phase A.
PhasorEstimator make_estimator(double frequency_hz, int sample_rate, const Distortion& distortion) {
  PhasorEstimator estimator({frequency_hz, Duration(4500ms) / sample_rate, 10'000});
  for (int sample = 0; sample <= sample_rate / 10; ++sample) {
    const Timestamp time = kWaveformStart + Duration(1s) * sample / sample_rate;
    PhaseSamples samples = sample_balanced_set(kPhasor, frequency_hz, time);
    samples[0] += distortion(time);
    estimator.add_sample(time, samples);
  }
  return estimator;
}

double compute_max_error(const PhasorEstimator& estimator) {
  double error = 0;
  for (Timestamp time = kWaveformStart + 23ms; time < kWaveformStart + 99ms; time += 1ms) {
    error = std::max(error, std::abs(estimator.estimate_phasors(time).value().fundamental[0] - kPhasor));
  }
  return error;
}

TEST(PhasorEstimatorTest, IsAccurateAtAnySampleRate) {
  for (const double frequency_hz : {50, 60}) {
    for (const int sample_rate : {600, 1000, 2401, 4000, 4800, 30707}) {
      EXPECT_LT(compute_max_error(make_estimator(frequency_hz, sample_rate, [](Timestamp) { return 0; })),
                sample_rate < 4000 ? 0.01 : 0.001)
          << frequency_hz << " Hz, " << sample_rate << " samples/s";
    }
  }
}

TEST(PhasorEstimatorTest, RejectsAFullDcOffset) {
  for (const double time_constant_ms : {10, 20, 30, 50, 100, 300}) {
    const double error = compute_max_error(make_estimator(50, 4000, [&](Timestamp time) {
      return std::numbers::sqrt2 * std::exp(-to_milliseconds(time - kWaveformStart) / time_constant_ms);
    }));
    fmt::print("time constant {} ms: error {:.2f}%\n", time_constant_ms, 100 * error);
    EXPECT_LT(error, time_constant_ms < 20 ? 0.05 : 0.015);
  }
}

TEST(PhasorEstimatorTest, TickEstimateRejectsADcOffsetAndAveragesToThePhasor) {
  const PhasorEstimator plain = make_estimator(50, 4000, [](Timestamp) { return 0; });
  const PhasorEstimator offset =
      make_estimator(50, 4000, [](Timestamp time) { return std::exp(-to_milliseconds(time - kWaveformStart) / 40); });
  Phasor mean;
  for (Timestamp time = kWaveformStart + 30ms; time < kWaveformStart + 50ms; time += 1ms) {
    const Phasor expected = plain.estimate_phasors(time).value().last_tick[0];
    EXPECT_LT(std::abs(offset.estimate_phasors(time).value().last_tick[0] - expected), 0.02);
    mean += expected / 20.0;
  }
  EXPECT_LT(std::abs(mean - kPhasor), 0.001);
}

TEST(PhasorEstimatorTest, SeparatesHarmonics) {
  const PhasorEstimator estimator = make_estimator(60, 4000, [](Timestamp time) {
    return sample_balanced_set(0.3, 120, time)[0] + sample_balanced_set(0.2, 300, time)[0];
  });
  EXPECT_LT(compute_max_error(estimator), 0.002);
  EXPECT_NEAR(std::abs(estimator.estimate_phasors(kWaveformStart + 50ms).value().second_harmonic[0]), 0.3, 0.002);
}

TEST(PhasorEstimatorTest, DistortionCombinesTheSecondAndThirdHarmonicsOfEachPhase) {
  const PhasorEstimator estimator = make_estimator(60, 4000, [](Timestamp time) {
    return sample_balanced_set(0.3, 120, time)[0] + sample_balanced_set(0.4, 180, time)[0];
  });
  const CoreMeasurement core = make_core_measurement(estimator.estimate_phasors(kWaveformStart + 50ms));
  EXPECT_NEAR(core.distortion_pu[0], 0.5, 0.002);
  EXPECT_NEAR(core.distortion_pu[1], 0, 0.002);
}

TEST(PhasorEstimatorTest, IncrementOfASteadyWaveformIsZeroAtAnySampleRate) {
  for (const double frequency_hz : {50, 60}) {
    for (const int sample_rate : {600, 1000, 2401, 4000, 4800, 30707}) {
      const PhasorEstimator estimator = make_estimator(frequency_hz, sample_rate, [](Timestamp) { return 0; });
      for (Timestamp time = kWaveformStart + 23ms; time < kWaveformStart + 99ms; time += 1ms) {
        ASSERT_NEAR(estimator.estimate_phasors(time).value().increment[0], 0, 1e-6)
            << frequency_hz << " Hz, " << sample_rate << " samples/s";
      }
    }
  }
}

TEST(PhasorEstimatorTest, IncrementIsTheMeanOfAChangeForOneCycle) {
  constexpr Timestamp kInception = kWaveformStart + 50ms;
  constexpr double kRadiansPerMs = 2 * std::numbers::pi * 0.06;
  const auto compute_angle = [&](Timestamp time) {
    return kRadiansPerMs * std::max(to_milliseconds(time - kInception), 0.0);
  };
  const auto compute_mean = [&](Timestamp end) {
    return 10 * (std::cos(compute_angle(end - 1ms)) - std::cos(compute_angle(end))) / kRadiansPerMs;
  };
  const PhasorEstimator estimator =
      make_estimator(60, 4000, [&](Timestamp time) { return 10 * std::sin(compute_angle(time)); });
  for (Timestamp time = kInception - 5ms; time < kInception + 40ms; time += 1ms) {
    EXPECT_NEAR(estimator.estimate_phasors(time).value().increment[0],
                compute_mean(time) - compute_mean(time - 16'666'667ns), 1e-5);
  }
}

TEST(PhasorEstimatorTest, BridgesThreeLostSamplesButNotFour) {
  const auto make_gap = [](int lost_count) {
    return make_estimator(50, 4000, [=](Timestamp time) {
      return time >= kWaveformStart + 40ms && time < kWaveformStart + 40ms + lost_count * 250us ? std::nan("") : 0;
    });
  };
  EXPECT_LT(compute_max_error(make_gap(3)), 0.01);
  const PhasorEstimator estimator = make_gap(4);
  EXPECT_TRUE(estimator.estimate_phasors(kWaveformStart + 39ms));
  EXPECT_FALSE(estimator.estimate_phasors(kWaveformStart + 40ms));
  EXPECT_FALSE(estimator.estimate_phasors(kWaveformStart + 63ms));
  EXPECT_LT(std::abs(estimator.estimate_phasors(kWaveformStart + 64ms).value().fundamental[0] - kPhasor), 1e-6);
}

}  // namespace
}  // namespace wabp
