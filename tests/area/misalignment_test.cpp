#include <gmock/gmock.h>

#include "admin/status_json.hpp"
#include "area_harness/area_harness.hpp"
#include "core/phasor_math.hpp"

namespace wabp {
namespace {

/// Rotates all phasors as a merging unit whose clock is 1 ms ahead does.
void rotate_measurement(Measurement& measurement) {
  const Phasor rotation = std::polar(1.0, -0.377);
  const auto rotate_core = [&](CoreMeasurement& core) {
    core.current = scale_phasors(core.current, rotation);
    core.tick_current = scale_phasors(core.tick_current, rotation);
  };
  for (BusMeasurement& bus : measurement.buses) {
    bus.voltage = scale_phasors(bus.voltage, rotation);
  }
  for (TerminalMeasurement& terminal : measurement.terminals) {
    rotate_core(terminal);
    if (terminal.second_core) {
      rotate_core(*terminal.second_core);
    }
  }
}

TEST(MisalignmentTest, AlarmNamesTheLinesOfTheWrongClockUntilItIsRight) {
  AreaHarness harness("");
  const NodeId wrong_node = harness.area.substations.front();
  harness.get_host(wrong_node).alter_measurement = rotate_measurement;
  harness.run_for(1s);
  const MasterConfig& config = harness.get_host(harness.get_holder()).master_config;
  const MasterStatus status = harness.get_status(config.id);
  EXPECT_TRUE(status.alarms.contains(Alarm::line_misaligned));
  std::vector<std::string> expected_names;
  for (const ZoneConfig& zone : config.zones) {
    if (zone.kind == ZoneKind::line && std::ranges::count(zone.terminals, wrong_node, &ZoneTerminal::substation) > 0) {
      expected_names.push_back(zone.name);
    }
  }
  std::vector<std::string> names;
  for (const UnprotectedZone& unprotected : find_unprotected_zones(config, status)) {
    EXPECT_EQ(unprotected.reason, "misaligned");
    names.push_back(unprotected.zone->name);
  }
  EXPECT_EQ(names, expected_names);

  harness.get_host(wrong_node).alter_measurement = {};
  harness.run_for(1s);
  EXPECT_FALSE(harness.get_status(config.id).alarms.contains(Alarm::line_misaligned));
  EXPECT_TRUE(harness.grid.get_record().breaker_operations.empty());
}

}  // namespace
}  // namespace wabp
