#include <gmock/gmock.h>

#include "common/core/phasor_math.hpp"
#include "node/area_harness/area_harness.hpp"
#include "operations/admin/status_json.hpp"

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
    EXPECT_EQ(unprotected.get_reason(), "misaligned");
    names.push_back(unprotected.zone->name);
  }
  EXPECT_EQ(names, expected_names);

  harness.get_host(wrong_node).alter_measurement = {};
  harness.run_for(1s);
  EXPECT_FALSE(harness.get_status(config.id).alarms.contains(Alarm::line_misaligned));
  EXPECT_TRUE(harness.grid.get_record().breaker_operations.empty());
}

TEST(MisalignmentTest, LinesStayListedDuringANearbyFault) {
  AreaHarness harness("[[event]]\nat_ms = 1500\naction = 'fault'\nname = 'f'\ntype = 'abc'\n");
  const TerminalId faulted_terminal = harness.grid.find_fault_terminal("f", 0ms).value();
  const auto wrong_node = std::ranges::find_if(harness.area.substations, [&](NodeId node) {
    return std::ranges::count(harness.get_host(node).substation_config.terminals, faulted_terminal,
                              &TerminalConfig::id) > 0;
  });
  harness.get_host(*wrong_node).alter_measurement = rotate_measurement;
  const auto list_unprotected_lines = [&] {
    const MasterConfig& config = harness.get_host(harness.get_holder()).master_config;
    std::vector<std::string> names;
    for (const UnprotectedZone& unprotected : find_unprotected_zones(config, harness.get_status(config.id))) {
      if (unprotected.zone->kind == ZoneKind::line &&
          std::ranges::count(unprotected.zone->terminals, faulted_terminal, &ZoneTerminal::terminal) == 0) {
        names.push_back(unprotected.zone->name);
      }
    }
    return names;
  };
  harness.run_for(1400ms);
  const std::vector<std::string> expected_names = list_unprotected_lines();
  ASSERT_THAT(expected_names, testing::Not(testing::IsEmpty()));
  for (int step = 0; step < 200; ++step) {
    harness.run_for(5ms);
    ASSERT_EQ(list_unprotected_lines(), expected_names) << "step " << step;
  }
}

}  // namespace
}  // namespace wabp
