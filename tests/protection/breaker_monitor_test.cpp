#include "measurement/breaker_monitor.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

constexpr Tick kTripTick{1'000'000ms};

TEST(BreakerMonitor, ReportsAFailureWhenCurrentReturnsAfterTheTimeout) {
  BreakerMonitor monitor(120ms);
  monitor.on_trip(kTripTick, kTripTick);
  for (Tick tick = kTripTick; tick < kTripTick + 160ms; tick += 1ms) {
    monitor.on_sample(tick, true, tick < kTripTick + 110ms ? 2.0 : 0.0, true);
    ASSERT_FALSE(monitor.get_failure_start(tick));
  }
  monitor.on_sample(kTripTick + 160ms, true, 2.0, true);
  EXPECT_EQ(monitor.get_failure_start(kTripTick + 160ms), kTripTick + 160ms);
}

TEST(BreakerMonitor, IgnoresARecloseThatAWrongPositionInputHides) {
  BreakerMonitor monitor(120ms);
  monitor.on_trip(kTripTick, kTripTick);
  monitor.on_sample(kTripTick + 120ms, true, 0, false);
  monitor.on_sample(kTripTick + 350ms, true, 0.5, false);
  EXPECT_FALSE(monitor.get_failure_start(kTripTick + 350ms));
}

}  // namespace
}  // namespace wabp
