#include "measurement/breaker_monitor.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

TEST(BreakerMonitor, ReportsAFailureWhenCurrentReturnsAfterTheTimeout) {
  constexpr Tick kTripTick{1'000'000ms};
  BreakerMonitor monitor(120ms);
  monitor.on_trip(kTripTick, kTripTick);
  for (Tick tick = kTripTick; tick < kTripTick + 160ms; tick += 1ms) {
    monitor.on_sample(tick, true, tick < kTripTick + 110ms ? 2.0 : 0.0);
    ASSERT_FALSE(monitor.get_failure_start(tick));
  }
  monitor.on_sample(kTripTick + 160ms, true, 2.0);
  EXPECT_EQ(monitor.get_failure_start(kTripTick + 160ms), kTripTick + 160ms);
}

}  // namespace
}  // namespace wabp
