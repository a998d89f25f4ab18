#include <fmt/core.h>

#include "node/area_harness/area_harness.hpp"
#include "support/expected_failure.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

/// Returns whether an alarm shows that both cores of the CT of line AB at B read `ct_gain` times their current.
bool is_ct_ratio_reported(double ct_gain, int load_mw) {
  const TemporaryDirectory directory;
  directory.write_file("substations.csv",
                       fmt::format("name,x_km,y_km,kv,load_mw,load_mvar,generation_mw\nA,0,0,220,0,0,100\n"
                                   "B,20,0,220,0,0,0\nC,40,0,220,{},0,0\n",
                                   load_mw));
  directory.write_file("lines.csv", "name,from,to\nAB,A,B\nBC,B,C\n");
  AreaHarness harness(parse_scenario(fmt::format("duration_ms = 9000\ngrid.case = '{}'", directory.get_path().string()),
                                     "radial.toml"));
  AreaHarness::Host& station = harness.get_host(std::ranges::find(harness.plan.nodes, "B", &PlanNode::name)->id);
  harness.kill_node(station.id);
  station.alter_measurement = [&](Measurement& measurement) {
    TerminalMeasurement& terminal = measurement.terminals.front();
    for (CoreMeasurement* core : {static_cast<CoreMeasurement*>(&terminal), &terminal.second_core.value()}) {
      for (Phasor& current : core->current) {
        current *= ct_gain;
      }
    }
  };
  harness.start_node(station.id);
  harness.run_for(5s);
  EXPECT_EQ(harness.count_remote_trips(), 0);
  const MasterStatus status = harness.get_status(harness.get_holder());
  const auto has_alarm = [](AlarmSet alarms) {
    return alarms.contains(Alarm::standing_differential) || alarms.contains(Alarm::bad_measurement);
  };
  return has_alarm(status.alarms) || std::ranges::any_of(status.substations, has_alarm, &SubstationLinkStatus::alarms);
}

// See journal/bugs/commissioning-passes-a-wrong-ct-ratio.md.
TEST(Commissioning, CtThatReadsHalfItsCurrentRaisesAnAlarmAtLightLoad) {
  EXPECT_FALSE(is_ct_ratio_reported(1, 8));
  EXPECT_TRUE(is_ct_ratio_reported(0.5, 60));
  EXPECT_THAT(is_ct_ratio_reported(0.5, 8),
              has_known_bug("a wrong CT ratio raises no alarm at light load", true, false));
}

}  // namespace
}  // namespace wabp
