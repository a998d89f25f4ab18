#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

TEST(InvalidReading, ThatHidesAWholeBusFaultGivesItARow) {
  AreaHarness harness(
      "[protection]\ntrip_delay_ms = 100\n[[event]]\nat_ms = 300\naction = 'fault'\nname = 'f'\nelement = 'bus'\n"
      "type = 'abc'\nlocal_clear_ms = 36\n");
  const Timestamp inception = harness.now + 300ms;
  const NodeId substation = get_terminal(harness.plan, harness.grid.find_fault_terminal("f", 0ms).value()).substation;
  harness.get_host(substation).alter_measurement = [inception](Measurement& measurement) {
    if (inception <= measurement.tick && measurement.tick < inception + 60ms) {
      for (TerminalMeasurement& terminal : measurement.terminals) {
        terminal.is_valid = false;
        terminal.second_core.reset();
      }
    }
  };
  harness.run_for(1500ms);
  const ZoneId bus = harness.grid.get_record().faults.at(0).zone;
  EXPECT_TRUE(std::ranges::any_of(harness.read_entries<RefusalEntry>(harness.get_holder()),
                                  [&](const RefusalEntry& entry) { return entry.refusal.window.zone == bus; }));
}

}  // namespace
}  // namespace wabp
