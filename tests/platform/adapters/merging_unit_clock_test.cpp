#include <gmock/gmock.h>
#include <random>

#include "platform/adapters/iec61850/sampled_values_source.hpp"
#include "platform/adapters/merging_unit.hpp"

namespace wabp {
namespace {

constexpr double kFrequencyHz = 50;
/// The estimator's window.
constexpr int kWindowTickCount = 22;

struct StreamFormat {
  std::uint16_t sample_rate = 4000;
  int asdu_count = 1;
  Duration max_delay = 5ms;
};

/// A merging unit whose clock can step against that of its host.
class MergingUnitClockTest : public testing::TestWithParam<StreamFormat> {
 protected:
  void start_stream() {
    clock_error_ = {};
    now_ = {};
    unit_.next_sample = std::int64_t{1'700'000'000} * unit_.sample_rate;
    SampledValuesConfig config = make_stream_config("MU01", GetParam().sample_rate);
    config.max_delay = GetParam().max_delay;
    source_.emplace(make_test_station(kFrequencyHz), config, std::vector<std::string>{"feeder"});
    receive_frames(100ms);
  }

  /// The sample count jumps by the nearest whole number of samples.
  void step_clock(Duration step) {
    clock_error_ += step;
    unit_.next_sample += std::llround(to_milliseconds(step) * unit_.sample_rate / 1e3);
  }

  /// Returns the validity of each tick that the source delivers meanwhile.
  std::vector<bool> receive_frames(Duration duration, int loss_period = 0) {
    std::vector<bool> validity;
    const Timestamp end = unit_.get_next_frame_time() + duration;
    for (int frame_index = 1; unit_.get_next_frame_time() < end; ++frame_index) {
      const Duration jitter{std::uniform_int_distribution<Duration::rep>(0, max_jitter.count())(generator_)};
      now_ = std::max(now_, unit_.get_next_frame_time() - clock_error_ + 1500us + jitter);
      const FrameBuffer frame = unit_.encode_next_frame();
      if (loss_period == 0 || frame_index % loss_period != 0) {
        source_->on_frame(as_span(frame), now_);
      }
      source_->on_drained(now_);
      while (const Measurement* measurement = source_->read_measurement(now_)) {
        validity.push_back(measurement->terminals[0].is_valid);
      }
    }
    return validity;
  }

  Duration max_jitter = 100us;

 private:
  PhaseSamples sample_waveform(Timestamp time) const {
    return sample_balanced_set(1, kFrequencyHz, time - clock_error_);
  }

  MergingUnit unit_{"MU01", [this](Timestamp time) { return sample_waveform(time); },
                    [this](Timestamp time) { return sample_waveform(time); }, GetParam().sample_rate,
                    GetParam().asdu_count};
  std::optional<SampledValuesSource> source_;
  Duration clock_error_{};
  Timestamp now_;
  std::mt19937 generator_{1};
};

TEST_P(MergingUnitClockTest, StepInvalidatesTheMeasurementsAtOnce) {
  for (const Duration step : std::initializer_list<Duration>{510us, 600us, 740us, 1ms, 2ms, 4ms, 10ms, 20ms, 60ms}) {
    for (const int sign : {-1, 1}) {
      start_stream();
      step_clock(sign * step);
      const std::vector<bool> validity = receive_frames(600ms);
      ASSERT_GT(validity.size(), kWindowTickCount);
      // The first tick can end in the frame that shows the step.
      EXPECT_THAT(std::vector(validity.begin() + 1, validity.begin() + kWindowTickCount), testing::Each(false))
          << "step of " << to_milliseconds(sign * step) << " ms";
    }
  }
}

TEST_P(MergingUnitClockTest, StreamThatIsWholeCyclesOffIsInvalidUntilItsClockReturns) {
  for (const Duration step : std::initializer_list<Duration>{-200ms, -40ms, -20ms, 20ms}) {
    start_stream();
    step_clock(step);
    EXPECT_THAT(receive_frames(3s), testing::Each(false)) << "step of " << to_milliseconds(step) << " ms";
    step_clock(-step);
    EXPECT_TRUE(receive_frames(1s).back()) << "step of " << to_milliseconds(step) << " ms";
  }
}

TEST_P(MergingUnitClockTest, RecoversFromAStepThatTheLinesCanMeasure) {
  for (const Duration step : {-700us, 700us}) {
    start_stream();
    step_clock(step);
    EXPECT_TRUE(receive_frames(450ms).back()) << "step of " << to_milliseconds(step) << " ms";
  }
}

TEST_P(MergingUnitClockTest, LossWithJitterIsNoStep) {
  max_jitter = 500us;
  start_stream();
  receive_frames(1s);
  // The adapter interpolates at most three samples.
  const int loss_period = GetParam().asdu_count <= 3 ? 37 : 0;
  EXPECT_THAT(receive_frames(5s, loss_period), testing::Each(true));
}

TEST(StreamClockMonitorTest, RejectsAStreamThatHasDriftedHalfACycleBehind) {
  StreamClockMonitor monitor(1000);
  for (int count = 0; count < 4000; ++count) {
    const Timestamp time{1'700'000'000s + count * 1ms};
    const Duration delay = 1ms + count * 5us;
    ASSERT_EQ(monitor.verify_sample(time, time + delay), delay <= 8ms) << to_milliseconds(delay) << " ms";
  }
}

/// Sends 1,000 samples a second, of which those from 1,500 to 1,503 ms are lost. Returns whether the monitor proves,
/// 22 ms later, that the clock has been continuous since before the loss.
bool is_continuous_after_loss(const std::function<Duration(int count)>& get_delay) {
  const Timestamp start{1'700'000'000s};
  StreamClockMonitor monitor(1000);
  for (int count = 0; count < 1526; count += count == 1499 ? 5 : 1) {
    monitor.verify_sample(start + count * 1ms, start + count * 1ms + get_delay(count));
  }
  return monitor.get_continuity_start(start + 1504ms) < start + 1400ms;
}

TEST(StreamClockMonitorTest, ProvesContinuityAcrossALossOnlyIfTheDelayIsUnchanged) {
  for (const Duration change : std::initializer_list<Duration>{-2ms, -300us, -100us, 100us, 300us, 2ms}) {
    const auto get_delay = [&](int count) { return 3ms + count % 5 * 150us + (count > 1500 ? change : 0ms); };
    EXPECT_EQ(is_continuous_after_loss(get_delay), std::chrono::abs(change) < 200us) << to_milliseconds(change);
  }
}

TEST(StreamClockMonitorTest, StepThatUndoesADriftEndsTheContinuity) {
  EXPECT_FALSE(is_continuous_after_loss([](int count) { return 1ms + (count / 300 == 4 ? count - 1200 : 0) * 5us; }));
}

INSTANTIATE_TEST_SUITE_P(Formats, MergingUnitClockTest,
                         testing::Values(StreamFormat{}, StreamFormat{1000}, StreamFormat{4800, 2, 500ms},
                                         StreamFormat{14400, 6, 500ms}));

}  // namespace
}  // namespace wabp
