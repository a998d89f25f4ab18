#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

TEST(OverflowMonitor, CountsOnlyItsOwnScopeAndHoldsTheAlarm) {
  OverflowMonitor monitor;
  OverflowMonitor other_monitor;
  StaticVector<int, 1> items;
  {
    const OverflowMonitor::Scope scope(monitor);
    EXPECT_TRUE(check_capacity(items, Capacity::open_ends));
    items.push_back(0);
    EXPECT_FALSE(check_capacity(items, Capacity::open_ends));
  }
  monitor.on_timer(1s);
  other_monitor.on_timer(1s);
  EXPECT_EQ(monitor.get_counts()[to_underlying(Capacity::open_ends)], 1);
  EXPECT_FALSE(other_monitor.has_recent_overflow());
  monitor.on_timer(kAlarmHoldTime);
  EXPECT_TRUE(monitor.has_recent_overflow());
  monitor.on_timer(kAlarmHoldTime + 1s);
  EXPECT_FALSE(monitor.has_recent_overflow());
}

TEST(CapacityAlarm, OverflowOutsideTheDecisionThreadReachesTheStatusOfBothDaemons) {
  AreaHarness harness("");
  EXPECT_FALSE(harness.get_status(harness.get_holder()).alarms.contains(Alarm::capacity_exceeded));
  count_overflow(Capacity::text_log);
  harness.run_for(100ms);
  const MasterStatus status = harness.get_status(harness.get_holder());
  EXPECT_EQ(status.overflows[to_underlying(Capacity::text_log)], 1);
  EXPECT_TRUE(status.alarms.contains(Alarm::capacity_exceeded));
  EXPECT_TRUE(status.substations.front().alarms.contains(Alarm::capacity_exceeded));
}

}  // namespace
}  // namespace wabp
