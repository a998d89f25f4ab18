#include <gtest/gtest.h>

#include "protection/measurement/breaker_monitor.hpp"
#include "protection/rule/line_model.hpp"

namespace wabp {
namespace {

/// A line trips, and its terminal has no current for 300 ms, at a bus voltage of `paused_voltage_pu`.
bool has_failure_after_pause(double paused_voltage_pu, const ThreePhase& voltage, const ThreePhase& current) {
  BreakerMonitor monitor{120ms, {.rating = 5, .pickup = 0.05, .detector = 0.1}};
  Tick tick{1'000'000ms};
  bool has_failure = false;
  const auto advance_time = [&](std::chrono::milliseconds duration, const ThreePhase& bus_voltage,
                                const ThreePhase& reading) {
    for (const Tick end_tick = tick + duration; tick < end_tick; tick += 1ms) {
      monitor.on_sample(tick, {{.current = reading, .tick_current = reading}}, {bus_voltage, 0.32});
      has_failure |= monitor.get_failure_start().has_value();
    }
  };
  monitor.on_trip(tick, tick, 0b111);
  advance_time(50ms, make_balanced(0.05), make_balanced(-0.3));
  advance_time(300ms, make_balanced(paused_voltage_pu), {});
  advance_time(60ms, voltage, current);
  return has_failure;
}

TEST(ReverseCurrentTest, CurrentIntoTheBusAfterARecloseIsNoBreakerFailure) {
  // Motors keep a residual voltage on a dead bus.
  for (const double paused_voltage_pu : {0.0, 0.02, 0.2}) {
    EXPECT_FALSE(has_failure_after_pause(paused_voltage_pu, make_balanced(1), make_balanced(-0.8)));
    // A close-in feeder fault, and a capacitor bank.
    EXPECT_FALSE(has_failure_after_pause(paused_voltage_pu, make_balanced(0.03), make_balanced(Phasor(-6, 1))));
    EXPECT_FALSE(has_failure_after_pause(paused_voltage_pu, make_balanced(1), make_balanced(Phasor(0, -0.8))));
  }
}

TEST(ReverseCurrentTest, CurrentIntoTheLineAfterARecloseIsNoBreakerFailure) {
  // Motors restart behind the line.
  EXPECT_FALSE(has_failure_after_pause(0.1, make_balanced(0.85), make_balanced(Phasor(1, -2))));
  // A grounded transformer feeds a permanent ground fault.
  ThreePhase voltage = make_balanced(1);
  voltage[0] = 0.3;
  const Phasor zero_sequence{0.3, -3};
  EXPECT_FALSE(has_failure_after_pause(0.1, voltage, {zero_sequence, zero_sequence, zero_sequence}));
  // Another line energizes the dead bus, and with it the permanent fault.
  EXPECT_FALSE(has_failure_after_pause(0, make_balanced(0.3), make_balanced(Phasor(0.2, -2))));
}

TEST(ReverseCurrentTest, FaultCurrentFromASourceAfterAnotherFaultIsABreakerFailure) {
  EXPECT_TRUE(has_failure_after_pause(0.1, make_balanced(0.3), make_balanced(Phasor(0.2, -2))));
  EXPECT_TRUE(has_failure_after_pause(0.1, make_balanced(0.9), make_balanced(Phasor(1, -12))));
}

}  // namespace
}  // namespace wabp
