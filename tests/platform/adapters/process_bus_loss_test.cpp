#include <map>

#include "common/core/alarm.hpp"
#include "platform/adapters/iec61850/goose_position_source.hpp"
#include "platform/adapters/iec61850/sampled_values_source.hpp"
#include "platform/adapters/merging_unit.hpp"

namespace wabp {
namespace {

/// One 9-2LE stream, which has arrived for 2.5 s with a delay of 2 ms.
class ProcessBusLossTest : public testing::Test {
 protected:
  ProcessBusLossTest() {
    unit_.next_sample = std::int64_t{1'700'000'000} * unit_.sample_rate;
    receive_frames(2500ms, {2ms});
  }

  /// Sends a copy of each frame with each of `delays`. Returns the number of invalid ticks meanwhile.
  int receive_frames(Duration duration, const std::vector<Duration>& delays) {
    int invalid_count = 0;
    for (const Timestamp end = unit_.get_next_frame_time() + duration; unit_.get_next_frame_time() < end;) {
      now_ = unit_.get_next_frame_time();
      const FrameBuffer frame = unit_.encode_next_frame();
      for (const Duration delay : delays) {
        in_flight_.emplace(now_ + delay, frame);
      }
      for (; !in_flight_.empty() && in_flight_.begin()->first <= now_; in_flight_.erase(in_flight_.begin())) {
        streams_->on_frame(as_span(in_flight_.begin()->second), in_flight_.begin()->first);
      }
      streams_->on_drained(now_);
      while (const Measurement* measurement = source_.read_measurement(now_)) {
        invalid_count += measurement->terminals[0].is_valid ? 0 : 1;
      }
    }
    return invalid_count;
  }

  bool has_alarm_after(Duration duration) const { return source_.has_failed_input(now_ + duration); }

 private:
  static PhaseSamples sample_waveform(Timestamp time) { return sample_balanced_set(1, 50, time); }

  MergingUnit unit_{"MU01", sample_waveform, sample_waveform};
  std::shared_ptr<SampledValuesSource> streams_ = std::make_shared<SampledValuesSource>(
      make_test_station(50), make_stream_config("MU01", 4000), std::vector<std::string>{"feeder"});
  GoosePositionSource source_{make_test_station(50), {}, streams_};
  std::multimap<Timestamp, FrameBuffer> in_flight_;
  Timestamp now_;
};

TEST_F(ProcessBusLossTest, ReturnOfTheFasterBusInvalidatesNoTick) {
  for (const Duration skew : {220us, 400us, 700us, 950us, 1900us}) {
    EXPECT_EQ(receive_frames(500ms, {2ms - skew, 2ms}), 0) << to_milliseconds(skew) << " ms";
    EXPECT_EQ(receive_frames(2500ms, {2ms}), 0) << to_milliseconds(skew) << " ms";
  }
  EXPECT_FALSE(has_alarm_after(0s));
}

TEST_F(ProcessBusLossTest, ReturnOfABusThatIsSixSamplesFasterInvalidatesNoTick) {
  EXPECT_EQ(receive_frames(500ms, {600us, 2ms}), 0);
}

TEST_F(ProcessBusLossTest, ShortGapHoldsTheAlarm) {
  receive_frames(750us, {});
  EXPECT_EQ(receive_frames(100ms, {2ms}), 0);
  EXPECT_FALSE(has_alarm_after(0s));
  receive_frames(1ms, {});
  EXPECT_GT(receive_frames(100ms, {2ms}), 0);
  EXPECT_TRUE(has_alarm_after(kAlarmHoldTime - 1s));
  EXPECT_FALSE(has_alarm_after(kAlarmHoldTime));
}

TEST_F(ProcessBusLossTest, LateSamplesHoldTheAlarm) {
  const int invalid_count = receive_frames(10ms, {7ms});
  EXPECT_GT(invalid_count + receive_frames(100ms, {2ms}), 0);
  EXPECT_TRUE(has_alarm_after(kAlarmHoldTime - 1s));
}

TEST_F(ProcessBusLossTest, AlarmOfALongOutageEndsWithIt) {
  receive_frames(1s, {});
  receive_frames(100ms, {2ms});
  EXPECT_FALSE(has_alarm_after(0s));
}

/// Returns whether the stream is trusted after a skip of four samples, with a delay that is 1 ms lower, once the
/// skipped samples `late_counts` have arrived too.
bool is_trusted_after_skip(std::initializer_list<int> late_counts) {
  StreamClockMonitor monitor(4000);
  const auto verify_sample = [&](int count, Duration delay) {
    const Timestamp time{1'700'000'000s + count * 250us};
    return monitor.verify_sample(time, time + delay);
  };
  for (int count = -8000; count < 0; ++count) {
    verify_sample(count, 2ms);
  }
  EXPECT_FALSE(verify_sample(4, 1ms));
  for (const int count : late_counts) {
    verify_sample(count, 2ms);
  }
  return verify_sample(5, 1ms);
}

TEST(StreamClockMonitorTest, SkipIsNoStepOnlyIfAllItsSamplesArrive) {
  EXPECT_TRUE(is_trusted_after_skip({0, 1, 2, 3}));
  EXPECT_FALSE(is_trusted_after_skip({-2, -1}));
  EXPECT_FALSE(is_trusted_after_skip({0, 1}));
  EXPECT_FALSE(is_trusted_after_skip({2, 3}));
}

}  // namespace
}  // namespace wabp
