#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// Returns whether a line is refused whose far end has no valid reading for 30 ms. With `is_faulted`, it has a fault
/// for that time, which ends with both ends closed, as if other breakers had briefly interrupted its supply.
bool is_unobserved_line_refused(bool is_faulted) {
  AreaHarness harness("[[event]]\nat_ms = 500\naction = 'fault'\ntype = 'abc'\nposition = 0.05\n");
  const Timestamp inception = harness.now + 500ms;
  harness.run_for(490ms);
  const ZoneId zone = harness.grid.get_record().faults.at(0).zone;
  const NodeId far_end = harness.plan.zones.at(to_underlying(zone)).terminals.back().substation;
  for (const NodeId substation : harness.area.substations) {
    harness.get_host(substation).alter_measurement = [=, healthy = Measurement{}](Measurement& measurement) mutable {
      healthy.tick = measurement.tick;
      if (measurement.tick < inception) {
        healthy = measurement;
      } else if (!is_faulted || substation == far_end || measurement.tick >= inception + 30ms) {
        measurement = healthy;
        for (BusMeasurement& bus : measurement.buses) {
          bus.is_valid = substation != far_end || measurement.tick >= inception + 30ms;
        }
      }
    };
  }
  harness.run_for(1s);
  EXPECT_EQ(harness.count_remote_trips(), 0);
  const std::vector<RefusalEntry> refusals = harness.read_entries<RefusalEntry>(harness.get_holder());
  return std::ranges::any_of(refusals, [&](const RefusalEntry& entry) { return entry.refusal.window.zone == zone; });
}

TEST(VanishedFault, IsRefusedIfTheFarEndHadNoValidReadingOfIt) { EXPECT_TRUE(is_unobserved_line_refused(true)); }

TEST(VanishedFault, InvalidReadingsAloneCauseNoRefusal) { EXPECT_FALSE(is_unobserved_line_refused(false)); }

}  // namespace
}  // namespace wabp
