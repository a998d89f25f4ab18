#include "protection/measurement/position_monitor.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

class PositionMonitorTest : public testing::Test {
 protected:
  PositionMonitorTest() {
    reading.current[0] = 10;
    reading.second_harmonic_pu = 0.01;
    add_ticks(5, 10, 10);
    reading.is_breaker_closed = false;
  }

  /// Adds ticks with these tick currents in pole A of the two cores. Returns whether the breaker then counts as closed.
  bool add_ticks(int count, double first_pu, double second_pu) {
    reading.second_core = static_cast<const CoreMeasurement&>(reading);
    reading.tick_current[0] = first_pu;
    reading.second_core->tick_current[0] = second_pu;
    for (int step = 0; step < count; ++step) {
      measurement.tick += 1ms;
      monitor.add_measurement(measurement);
    }
    return monitor.get_corrected(measurement).terminals[0].is_breaker_closed;
  }

  PositionMonitor monitor{{.buses = {{.base_kv = 230}}, .terminals = {{}}}};
  Measurement measurement{.tick = Tick{1s}, .terminals = {{{.is_valid = true}}}};
  TerminalMeasurement& reading = measurement.terminals[0];
};

TEST_F(PositionMonitorTest, StuckPoleKeepsTheBreakerClosedThroughItsZeroCrossings) {
  const Tick start = measurement.tick + 1ms;
  EXPECT_TRUE(add_ticks(2, 0, 0));
  EXPECT_TRUE(add_ticks(200, 10, 10));
  EXPECT_EQ(monitor.get_contradiction_start(), start);
  EXPECT_FALSE(add_ticks(3, 0, 0));
  EXPECT_EQ(monitor.get_contradiction_start(), Tick::max());
}

TEST_F(PositionMonitorTest, PauseOfASaturatedCtIsNoInterruption) {
  reading.distortion_pu[0] = 5;
  add_ticks(1, 10, 10);
  EXPECT_TRUE(add_ticks(9, 0, 0));
  EXPECT_FALSE(add_ticks(1, 0, 0));
}

TEST_F(PositionMonitorTest, SubsidenceCurrentDoesNotKeepTheBreakerClosed) { EXPECT_FALSE(add_ticks(3, 0.8, 0.8)); }

TEST_F(PositionMonitorTest, SpuriousCurrentOfOneCoreDoesNotKeepTheBreakerClosed) { EXPECT_FALSE(add_ticks(3, 10, 0)); }

TEST_F(PositionMonitorTest, CurrentAfterTheInterruptionDoesNotCloseTheBreaker) {
  add_ticks(3, 0, 0);
  EXPECT_FALSE(add_ticks(100, 10, 10));
}

}  // namespace
}  // namespace wabp
