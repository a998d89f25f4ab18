#include "node/substation/trip_input_monitor.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

/// One breaker with three trip inputs, which are low until 10 ms.
class TripInputMonitorTest : public testing::Test {
 protected:
  TripInputMonitorTest() { hold_inputs(0b000, 10ms); }

  void hold_inputs(std::uint8_t asserted, Duration duration, std::uint8_t valid = 0b111) {
    measurement.terminals[0].trip_inputs = {0b111, valid, asserted};
    for (const Timestamp end = measurement.tick + duration; measurement.tick < end; measurement.tick += 1ms) {
      monitor.add_measurement(measurement);
    }
  }

  Measurement measurement{.terminals = {{}}};
  TripInputMonitor monitor{SubstationConfig{.terminals = {{}}}};
};

TEST_F(TripInputMonitorTest, OneInputIsNoTripAndFailsAfterTwoSeconds) {
  for (const std::uint8_t input : {0b001, 0b010, 0b100}) {
    hold_inputs(input, 1900ms);
    EXPECT_FALSE(monitor.has_trip());
    EXPECT_FALSE(monitor.has_failed_input());
    hold_inputs(input, 200ms);
    EXPECT_TRUE(monitor.has_failed_input());
  }
}

TEST_F(TripInputMonitorTest, TripHasTheTwoLatestEdgesAndEndsWithTheSecondInput) {
  hold_inputs(0b010, 10ms);
  hold_inputs(0b110, 10ms);
  EXPECT_EQ(monitor.find_trip(0), (MainTrip{Tick{10ms}, Tick{20ms}}));
  hold_inputs(0b111, 10ms);
  EXPECT_EQ(monitor.find_trip(0), (MainTrip{Tick{20ms}, Tick{30ms}}));
  hold_inputs(0b001, 1ms);
  EXPECT_FALSE(monitor.has_trip());
}

TEST_F(TripInputMonitorTest, StuckInputDoesNotVerifyAnother) {
  hold_inputs(0b001, 2100ms);
  hold_inputs(0b011, 10ms);
  EXPECT_FALSE(monitor.has_trip());
  hold_inputs(0b111, 10ms);
  EXPECT_TRUE(monitor.has_trip());
}

TEST_F(TripInputMonitorTest, InputThatIsAssertedWhenItBecomesValidHasNoEdge) {
  hold_inputs(0b000, 10ms, 0b001);
  EXPECT_FALSE(monitor.has_valid_inputs(0));
  hold_inputs(0b011, 10ms);
  EXPECT_FALSE(monitor.has_trip());
}

TEST_F(TripInputMonitorTest, GapInTheMeasurementsEndsTheTrip) {
  hold_inputs(0b011, 10ms);
  ASSERT_TRUE(monitor.has_trip());
  measurement.tick += 5ms;
  hold_inputs(0b011, 1ms);
  EXPECT_FALSE(monitor.has_trip());
}

}  // namespace
}  // namespace wabp
