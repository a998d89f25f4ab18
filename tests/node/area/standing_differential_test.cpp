#include <gtest/gtest.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

TEST(StandingDifferentialAlarm, LastsAsLongAsALineHasAWrongChargingCurrent) {
  AreaHarness harness("");
  const NodeId substation = harness.area.substations.front();
  TerminalConfig& line = *std::ranges::find(harness.get_host(substation).substation_config.terminals,
                                            TerminalKind::line, &TerminalConfig::kind);
  const auto has_alarm_after_change = [&](double susceptance_change_pu) {
    harness.kill_node(substation);
    line.charging_susceptance_pu += susceptance_change_pu;
    harness.start_node(substation);
    harness.run_for(3s);
    return harness.get_status(harness.get_holder()).alarms.contains(Alarm::standing_differential);
  };
  EXPECT_TRUE(has_alarm_after_change(1));
  EXPECT_FALSE(has_alarm_after_change(-1));
  EXPECT_EQ(harness.count_remote_trips(), 0);
}

}  // namespace
}  // namespace wabp
