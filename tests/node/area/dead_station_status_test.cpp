#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {
namespace {

/// The station with the most neighbors, in an area without a fault.
class DeadStationStatus : public testing::Test, protected AreaHarness {
 protected:
  DeadStationStatus() : AreaHarness("[protection]\ndead_station_delay_ms = 250\n") {}

  const ZoneConfig& select_zone() const {
    return *std::ranges::max_element(plan.zones, {}, [](const ZoneConfig& candidate) {
      return candidate.dead_station ? get_substations(candidate.breakers).size() : 0;
    });
  }

  std::string get_health() {
    const NodeId holder = get_holder();
    const MasterDaemonConfig config{.master = get_host(holder).master_config};
    const OrderedJson status = make_status_json(AreaCatalog(config), get_status(holder));
    for (const OrderedJson& row : status.at("unprotected_zones")) {
      if (row.at("zone") == zone.name) {
        return row.at("reason");
      }
    }
    return "protected";
  }

  const ZoneConfig& zone = select_zone();
  SubstationSet far_ends = get_substations(zone.breakers);
};

TEST_F(DeadStationStatus, ZoneNeedsEveryFarEndButNotItsStation) {
  kill_node(zone.dead_station->substation);
  run_for(600ms);
  EXPECT_EQ(get_health(), "protected");
  kill_node(far_ends.at(1));
  run_for(1s);
  EXPECT_NE(get_health(), "protected");
}

TEST_F(DeadStationStatus, ZoneNeedsThePathsBetweenItsFarEnds) {
  extra_delays[{far_ends.at(0), far_ends.at(1)}] = 1h;
  run_for(1200ms);
  EXPECT_EQ(get_health(), "missing_frames");
}

TEST_F(DeadStationStatus, FarEndWithOneCoreIsListed) {
  get_host(far_ends.at(0)).alter_measurement = [](Measurement& measurement) {
    std::ranges::for_each(measurement.terminals, [](TerminalMeasurement& terminal) { terminal.second_core.reset(); });
  };
  run_for(1s);
  EXPECT_EQ(get_health(), "single_core");
}

TEST_F(DeadStationStatus, BlockNamesTheZone) {
  ASSERT_EQ(submit_order(get_holder(), {.scope = OrderScope::zone, .target = to_underlying(zone.id)}),
            OrderResult::accepted);
  run_for(300ms);
  EXPECT_EQ(get_health(), "operator_block");
}

}  // namespace
}  // namespace wabp
