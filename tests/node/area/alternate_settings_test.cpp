#include "node/area_harness/area_harness.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// Returns how many faults trip after the masters have got a pickup that the substations have only as their alternate.
std::size_t count_trips_with_alternate_pickup(const std::string& element, bool has_replaced_substations = false) {
  AreaHarness harness("[[event]]\nat_ms = 3000\naction = 'fault'\ntype = 'abc'\nelement = '" + element + "'\n");
  const Timestamp end = harness.now + 3500ms;
  for (const NodeId substation : harness.area.substations) {
    for (ZoneConfig& zone : harness.get_host(substation).substation_config.zones) {
      if (!has_replaced_substations && (zone.kind == ZoneKind::line || zone.kind == ZoneKind::bus)) {
        zone.alternate_settings = zone.settings;
        zone.settings.pickup_milli_pu = 500'000;
      }
    }
    harness.replace_node(substation);
  }
  harness.run_for(end - harness.now);
  return harness.count_faults_cleared_by(TripOrigin::wabp);
}

TEST(AlternateSettings, InterlockAppliesThePickupOfTheCommand) {
  EXPECT_EQ(count_trips_with_alternate_pickup("line"), 1);
}

// See journal/bugs/alternate-pickup-was-not-applied.md.
TEST(AlternateSettings, BusAppliesThePickupOfTheMasters) {
  EXPECT_EQ(count_trips_with_alternate_pickup("bus", /*has_replaced_substations=*/true), 1);
  EXPECT_THAT(count_trips_with_alternate_pickup("bus"),
              has_known_bug("a bus keeps its former pickup until its substation is replaced again", 1U, 0U));
}

}  // namespace
}  // namespace wabp
