// See journal/bugs/large-stations-exceed-fixed-capacities.md.

#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/status_json.hpp"
#include "support/hub_grid.hpp"

namespace wabp {
namespace {

/// An area whose hub has `bus_count` buses of `line_count` lines each, 1.5 s after a joint start.
class HubArea : public AreaHarness {
 public:
  explicit HubArea(int line_count, int bus_count = 1) : AreaHarness(make_scenario(line_count, bus_count)) {}

  Host& get_hub() { return get_host(std::ranges::find(plan.nodes, "Hub", &PlanNode::name)->id); }

  /// Returns why the holder's zones are unhealthy.
  std::set<std::string> list_health_causes() {
    std::set<std::string> causes;
    for (const UnprotectedZone& zone :
         find_unprotected_zones(get_host(get_holder()).master_config, get_status(get_holder()))) {
      if (zone.health != kHealthy) {
        causes.emplace(zone.health);
      }
    }
    return causes;
  }

 private:
  static Scenario make_scenario(int line_count, int bus_count) {
    return parse_scenario("duration_ms = 60000\n" + write_hub_grid(get_directory(), line_count, bus_count), "hub.toml");
  }

  static const TemporaryDirectory& get_directory() {
    static const TemporaryDirectory kDirectory;
    return kDirectory;
  }
};

TEST(LargeStation, ZonesReadProtectedSoonAfterAStart) {
  EXPECT_THAT(HubArea(14).list_health_causes(), testing::IsEmpty());
  EXPECT_THAT(HubArea(63).list_health_causes(), testing::IsEmpty());
  EXPECT_THAT(HubArea(63, 3).list_health_causes(), testing::IsEmpty());
}

TEST(LargeStation, ZonesReadProtectedThroughoutAReplacement) {
  HubArea hub(63);
  hub.replace_node(hub.get_hub().id);
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(hub.list_health_causes(), testing::IsEmpty());
    hub.run_for(50ms);
  }
}

TEST(LargeStation, OnlyTheZoneWithOtherSettingsReadsAMismatch) {
  HubArea hub(63, 2);
  std::vector<ZoneConfig>& zones = hub.get_hub().substation_config.zones;
  ZoneConfig& line = *std::ranges::find(zones, "L5", &ZoneConfig::name);
  line.settings.pickup_milli_pu += 10;
  hub.replace_node(hub.get_hub().id);
  hub.run_for(1500ms);
  const std::vector<UnprotectedZone> unprotected_zones =
      find_unprotected_zones(hub.get_host(hub.get_holder()).master_config, hub.get_status(hub.get_holder()));
  ASSERT_EQ(unprotected_zones.size(), 1);
  EXPECT_EQ(unprotected_zones.front().zone->id, line.id);
  EXPECT_EQ(unprotected_zones.front().health, "config_mismatch");
}

TEST(LargeStation, MastersMayUseTheAlternateSettingsOfEverySecondZone) {
  HubArea hub(63);
  for (const auto& host : hub.hosts) {
    for (ZoneConfig& zone : host->substation_config.zones) {
      zone.alternate_settings = zone.settings;
      zone.alternate_settings->pickup_milli_pu += 10;
    }
    for (ZoneConfig& zone : host->master_config.zones) {
      zone.settings.pickup_milli_pu += to_underlying(zone.id) % 2 == 0 ? 10 : 0;
    }
    hub.kill_node(host->id);
    hub.start_node(host->id);
  }
  hub.run_for(1500ms);
  EXPECT_THAT(hub.list_health_causes(), testing::IsEmpty());
  EXPECT_FALSE(hub.get_status(hub.get_holder()).alarms.contains(Alarm::config_mismatch));
}

TEST(LargeStation, BlockOfOneBreakerLeavesTheOtherZonesHealthy) {
  const auto block_breaker = [](int line_count) {
    HubArea hub(line_count);
    for (int count = 0; count < 50 && !hub.list_health_causes().empty(); ++count) {
      hub.run_for(100ms);
    }
    EXPECT_THAT(hub.list_health_causes(), testing::IsEmpty());
    const TerminalId breaker = hub.get_hub().substation_config.terminals.front().id;
    EXPECT_EQ(hub.submit_order(hub.get_holder(), {.scope = OrderScope::breaker, .target = to_underlying(breaker)}),
              OrderResult::accepted);
    hub.run_for(1s);
    return hub.list_health_causes();
  };
  EXPECT_THAT(block_breaker(12), testing::IsEmpty());
  EXPECT_THAT(block_breaker(36), testing::IsEmpty());
  EXPECT_THAT(block_breaker(63), testing::IsEmpty());
}

// Neither process sends while the snapshot passes, and one record takes about 0.3 us.
TEST(LargeStation, ReplacementReceivesFewRecordsBeforeItSends) {
  constexpr std::size_t kMaxRecordCount = 5000;
  HubArea area(63);
  const SubstationSnapshot snapshot = dynamic_cast<Substation&>(*area.get_hub().process).make_snapshot();
  EXPECT_LE(snapshot.records.size() * snapshot.layout.terminals.size(), kMaxRecordCount);
}

}  // namespace
}  // namespace wabp
