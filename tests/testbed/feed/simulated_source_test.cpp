#include "platform/adapters/simulated/simulated_source.hpp"

#include <gtest/gtest.h>
#include <numbers>

namespace wabp {
namespace {

constexpr Tick kStart{1000s};

class SimulatedSourceTest : public testing::Test {
 protected:
  SimulatedSourceTest() {
    add_current_step(Tick{}, 1);
    source.set_horizon(kStart + 100ms);
    source.read_measurement(kStart);
  }

  void add_current_step(Tick effective_tick, double current_pu) {
    const ChannelState current{{static_cast<std::int32_t>(current_pu * kChannelUnitsPerPu)}};
    source.add_update({.effective_tick = effective_tick, .channels = {ChannelState{}, current}});
  }

  std::vector<TerminalMeasurement> read_until(Duration time) {
    std::vector<TerminalMeasurement> readings;
    while (const Measurement* measurement = source.read_measurement(kStart + time)) {
      readings.push_back(measurement->terminals[0]);
    }
    return readings;
  }

  SimulatedSource source{{.bus_count = 1, .terminal_count = 1, .frequency_hz = 50}};
};

TEST_F(SimulatedSourceTest, StepRampsOverOneCycle) {
  add_current_step(kStart + 5ms, 21);
  const std::vector<TerminalMeasurement> readings = read_until(40ms);
  ASSERT_EQ(readings.size(), 40);
  for (int tick = 1; tick <= 40; ++tick) {
    const double expected = 1 + std::clamp(tick - 4, 0, 20);
    EXPECT_LT(std::abs(readings[tick - 1].current[0] - expected), 0.01 * (1 + expected)) << "tick " << tick;
  }
}

TEST_F(SimulatedSourceTest, OnlyALargeStepOrTheHorizonWakesTheReader) {
  add_current_step(kStart + 3ms, 1.01);
  EXPECT_EQ(source.get_wakeup_time(kStart + 16ms), kStart + 16ms);
  EXPECT_EQ(source.get_wakeup_time(kStart + 1s), kStart + 101ms);
  add_current_step(kStart + 7ms, 5);
  EXPECT_EQ(source.get_wakeup_time(kStart + 16ms), kStart + 7ms);
  read_until(10ms);
  EXPECT_EQ(source.get_wakeup_time(kStart + 16ms), kStart + 11ms);
  read_until(33ms);
  EXPECT_EQ(source.get_wakeup_time(kStart + 50ms), kStart + 50ms);
}

TEST_F(SimulatedSourceTest, ShortStallDelaysTicksAndLongStallInvalidatesThem) {
  EXPECT_EQ(read_until(180ms).size(), 100);
  source.set_horizon(kStart + 200ms);
  const std::vector<TerminalMeasurement> delayed = read_until(200ms);
  EXPECT_EQ(std::ranges::count_if(delayed, &TerminalMeasurement::is_valid), 100);
  const std::vector<TerminalMeasurement> expired = read_until(410ms);
  EXPECT_EQ(std::ranges::count(expired, false, &TerminalMeasurement::is_valid), 210);
}

TEST_F(SimulatedSourceTest, ClockOffsetShiftsPhaseAndTiming) {
  source.set_clock_offset(5ms);
  add_current_step(kStart + 10ms, 21);
  const Phasor before_step = read_until(14ms).back().current[0];
  EXPECT_NEAR(std::abs(before_step), 1, 0.02);
  EXPECT_NEAR(std::arg(before_step), -std::numbers::pi / 2, 0.02);
  EXPECT_NEAR(std::abs(read_until(15ms).back().current[0]), 2, 0.03);
}

TEST_F(SimulatedSourceTest, SkipsTicksWhoseUpdatesWereDropped) {
  for (int tick = 1; tick <= 250; ++tick) {
    add_current_step(kStart + tick * 1ms, tick);
  }
  source.set_horizon(kStart + 250ms);
  const Measurement* measurement = source.read_measurement(kStart + 250ms);
  const double tick = to_milliseconds(measurement->tick - kStart);
  EXPECT_GT(tick, 20);
  EXPECT_NEAR(std::abs(measurement->terminals[0].current[0]), tick - 9.5, 0.5);
}

}  // namespace
}  // namespace wabp
