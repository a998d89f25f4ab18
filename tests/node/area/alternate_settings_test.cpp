#include <gtest/gtest.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// Returns how many faults trip while the substations have a pickup above the fault's current, and the default one as
/// their alternate.
std::size_t count_trips_with_alternate_pickup(const std::string& element, bool have_masters_alternate = true) {
  AreaHarness harness("[[event]]\nat_ms = 3000\naction = 'fault'\ntype = 'abc'\nelement = '" + element + "'\n");
  const Timestamp end = harness.now + 3500ms;
  const auto raise_pickups = [](std::vector<ZoneConfig>& zones) {
    for (ZoneConfig& zone : zones) {
      if (zone.kind == ZoneKind::line || zone.kind == ZoneKind::bus) {
        zone.alternate_settings = zone.settings;
        zone.settings.pickup_milli_pu = 500'000;
      }
    }
  };
  for (const NodeId substation : harness.area.substations) {
    raise_pickups(harness.get_host(substation).substation_config.zones);
    harness.replace_node(substation);
  }
  for (const NodeId master : harness.area.masters) {
    if (!have_masters_alternate) {
      raise_pickups(harness.get_host(master).master_config.zones);
      harness.replace_node(master);
    }
  }
  harness.run_for(end - harness.now);
  return harness.count_faults_cleared_by(TripOrigin::wabp);
}

TEST(AlternateSettings, InterlockAppliesThePickupOfTheCommand) {
  EXPECT_EQ(count_trips_with_alternate_pickup("line"), 1);
}

TEST(AlternateSettings, BusAppliesThePickupOfTheMasters) {
  EXPECT_EQ(count_trips_with_alternate_pickup("bus"), 1);
  EXPECT_EQ(count_trips_with_alternate_pickup("bus", /*have_masters_alternate=*/false), 0);
}

}  // namespace
}  // namespace wabp
