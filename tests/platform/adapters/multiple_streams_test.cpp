#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "platform/adapters/iec61850/sampled_values_source.hpp"
#include "platform/adapters/merging_unit.hpp"

namespace wabp {
namespace {

/// Two merging units at 60 Hz, whose currents are 2 and 3 pu. The second one's frames arrive first.
class MultipleStreamsTest : public testing::Test {
 protected:
  static constexpr Timestamp kStart{1'700'000'000s};

  static MergingUnit make_unit(const std::string& sv_id, double current_pu, std::uint8_t address) {
    MergingUnit unit{sv_id, [=](Timestamp time) { return sample_balanced_set(current_pu, 60, time); },
                     [](Timestamp time) { return sample_balanced_set(1, 60, time); }};
    unit.header.source.back() = address;
    unit.next_sample = kStart.time_since_epoch() / 1s * unit.sample_rate;
    return unit;
  }

  void start_source() {
    source.emplace(make_test_station(60), config, std::vector<std::string>{"feeder"});
    run_for(50ms);
  }

  /// Replaces `measurements` and `delays`.
  void run_for(Duration duration) {
    measurements.clear();
    delays.clear();
    for (const Timestamp end = units[0].get_next_frame_time() + duration; units[0].get_next_frame_time() < end;) {
      const Timestamp now = units[0].get_next_frame_time();
      for (const std::size_t index : {1, 0}) {
        const FrameBuffer frame = units[index].encode_next_frame();
        if (is_sending[index]) {
          source->on_frame(as_span(frame), now);
        }
      }
      source->on_drained(now);
      while (const Measurement* measurement = source->read_measurement(now)) {
        measurements.push_back(*measurement);
        delays.push_back(now - measurement->tick);
      }
    }
  }

  /// Also checks that each valid reading of the first core is the first unit's.
  std::size_t count_valid_ticks() const {
    return std::ranges::count_if(measurements, [](const Measurement& measurement) {
      const TerminalMeasurement& line = measurement.terminals[0];
      EXPECT_TRUE(!line.is_valid || std::abs(line.current[0] - 2.0) < 0.002);
      return line.is_valid;
    });
  }

  SampledValuesConfig config = make_stream_config("MU01", 4000);
  std::array<MergingUnit, 2> units{make_unit("MU01", 2, 1), make_unit("MU02", 3, 2)};
  std::array<bool, 2> is_sending{true, true};
  std::optional<SampledValuesSource> source;
  std::vector<Measurement> measurements;
  std::vector<Duration> delays;
};

TEST_F(MultipleStreamsTest, UnmeteredFeederBalancesEachCore) {
  config.inputs[1].second_sv_id = "MU02";
  start_source();
  units[1].sample_currents = [](Timestamp) { return PhaseSamples{}; };
  run_for(5ms);
  const TerminalMeasurement& line = measurements.back().terminals[0];
  const TerminalMeasurement& feeder = measurements.back().terminals[1];
  EXPECT_TRUE(line.is_metered);
  EXPECT_FALSE(feeder.is_metered);
  EXPECT_NEAR(feeder.increment[1], 0, 1e-4);
  EXPECT_GT(std::abs(line.second_core.value().increment[1]), 1);
  EXPECT_EQ(feeder.second_core.value().increment[1], -line.second_core.value().increment[1]);
  EXPECT_EQ(feeder.second_core.value().current[0], -line.second_core.value().current[0]);
  EXPECT_EQ(feeder.current[0], -line.current[0]);
}

TEST_F(MultipleStreamsTest, LostCoreInvalidatesOnlyItselfAndDelaysTheOtherOnce) {
  config.inputs[1].second_sv_id = "MU02";
  start_source();
  is_sending[1] = false;
  run_for(100ms);
  EXPECT_EQ(count_valid_ticks(), 100);
  EXPECT_THAT(std::vector(delays.begin(), delays.begin() + 6), testing::ElementsAre(5ms, 4ms, 3ms, 2ms, 1ms, 0ms));
  EXPECT_EQ(std::ranges::count(delays, 0ms), 95);
  for (const TerminalMeasurement& terminal : measurements.back().terminals) {
    EXPECT_TRUE(terminal.is_valid);
    EXPECT_FALSE(terminal.second_core.value().is_valid);
  }
  is_sending = {false, true};
  run_for(30ms);
  EXPECT_FALSE(measurements.back().terminals[0].is_valid);
  EXPECT_LT(std::abs(measurements.back().terminals[0].second_core.value().current[0] - 3.0), 0.003);
}

TEST_F(MultipleStreamsTest, RefusesOneChannelAsBothCoresAndASecondCoreOfABus) {
  const auto expect_error = [&](const char* message) {
    EXPECT_THAT([&] { start_source(); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(message)));
  };
  config.inputs[1].second_sv_id = "MU01";
  expect_error("first_index = 0 and second_first_index = 0");
  config.inputs[1].second_first_index = 2;
  expect_error("second_first_index = 2");
  config.inputs[1].second_first_index = 3;
  config.inputs[0].second_sv_id = "MU02";
  expect_error(R"(bus "bus" has a second core)");
}

TEST_F(MultipleStreamsTest, TwoUnitsWithOneSvIdInvalidateTheInputUntilOneStops) {
  start_source();
  // The intruding unit is three samples ahead.
  units[1].sv_id = "MU01";
  units[1].next_sample += 3;
  run_for(500ms);
  EXPECT_LE(count_valid_ticks(), 1);
  is_sending[1] = false;
  run_for(300ms);
  EXPECT_GT(count_valid_ticks(), 70);
}

TEST_F(MultipleStreamsTest, TwoUnitsWithOneSvIdAndOneAddressInvalidateTheInput) {
  units[1] = make_unit("MU01", 3, 1);
  start_source();
  EXPECT_EQ(count_valid_ticks(), 0);
}

TEST_F(MultipleStreamsTest, CopiesFromTwoNetworksReplaceEachOther) {
  units[1] = make_unit("MU01", 2, 2);
  start_source();
  for (const bool uses_first : {true, false}) {
    is_sending = {uses_first, !uses_first};
    run_for(50ms);
    EXPECT_EQ(count_valid_ticks(), 50);
  }
}

TEST_F(MultipleStreamsTest, ReverseRotationIsInvalidWithoutItsSetting) {
  for (auto* sample_waveform : {&units[0].sample_currents, &units[0].sample_voltages}) {
    *sample_waveform = [original = *sample_waveform](Timestamp time) {
      const PhaseSamples samples = original(time);
      return PhaseSamples{samples[0], samples[2], samples[1]};
    };
  }
  start_source();
  EXPECT_FALSE(measurements.back().buses[0].is_valid);
  config.phase_rotation = PhaseRotation::acb;
  start_source();
  const Phasor lag = std::polar(1.0, -2 * std::numbers::pi / 3);
  EXPECT_TRUE(measurements.back().buses[0].is_valid);
  EXPECT_LT(std::abs(measurements.back().buses[0].voltage[1] - lag), 0.001);
  EXPECT_LT(std::abs(measurements.back().terminals[0].current[1] - 2.0 * lag), 0.002);
}

}  // namespace
}  // namespace wabp
