#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

TEST(PeerLinkStatusTest, BothMastersRaiseAnAlarmWhileEitherDirectionBetweenThemIsCut) {
  AreaHarness harness("");
  const auto count_alarms = [&] {
    harness.run_for(1s);
    return std::ranges::count_if(harness.area.masters, [&](NodeId master) {
      return harness.get_status(master).alarms.contains(Alarm::standby_unavailable);
    });
  };
  EXPECT_EQ(count_alarms(), 0);
  for (const NodeId sender : harness.area.masters) {
    harness.extra_delays[{sender, get_peer_master(harness.area, sender)}] = 1h;
    EXPECT_EQ(count_alarms(), 2);
    harness.extra_delays.clear();
    EXPECT_EQ(count_alarms(), 0);
  }
}

}  // namespace
}  // namespace wabp
