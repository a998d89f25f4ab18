#include "planning/planner/revision_fixture.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class DefaultTripDelay : public RevisionTest {
 protected:
  /// Returns each delay of the master's zones, in ms, with the names of the zones that have it.
  std::map<double, NameSet> read_delays() const {
    std::map<double, NameSet> names;
    for (const ZoneConfig& zone : read_master().master.zones) {
      if (zone.kind == ZoneKind::breaker_failure) {
        EXPECT_EQ(zone.settings.trip_delay, 0ms) << zone.name;
      } else {
        names[to_milliseconds(zone.settings.trip_delay)].insert(zone.name);
      }
    }
    return names;
  }

  void expect_uniform_delay(double delay_ms) const {
    EXPECT_THAT(read_delays(), testing::ElementsAre(testing::Key(delay_ms)));
  }

  /// Gives each line, transformer and bus that `is_selected` an override of 100 ms, as release 0.6.0 required.
  void override_delays(const std::function<bool(const ZoneConfig&)>& is_selected) const {
    edit_plan([&](Json& plan) {
      plan["zone_overrides"] = Json::array();
      for (const ZoneConfig& zone : read_master().master.zones) {
        if (zone.kind != ZoneKind::breaker_failure && is_selected(zone)) {
          plan["zone_overrides"] += {{"zone", zone.name}, {"settings", {{"trip_delay_ms", 100}}}};
        }
      }
    });
    run_planner({"--verify", get_path("run")});
  }
};

TEST_F(DefaultTripDelay, IsStoredAndReachesNewZones) {
  EXPECT_THAT(plan_grid({"--trip-delay-ms", "100"}), HasSubstr("trip delay: 100 ms by default"));
  EXPECT_EQ(read_plan()["protection"]["trip_delay_ms"], 100);
  grid.add_line();
  grid.add_substation();
  plan_grid();
  expect_uniform_delay(100);
  grid.remove_rows("SEL-CHN 225;Sélestat Nord;Château-Neuf;;");
  plan_grid({"--repartition", "--skip-block-check"});
  expect_uniform_delay(100);
  run_program({"wabp", "plan", "--verify", get_path("run")});
}

TEST_F(DefaultTripDelay, AChangeReachesEveryZoneWithoutADelayOfItsOwn) {
  plan_grid({"--trip-delay-ms", "100"});
  edit_plan([](Json& plan) {
    plan["zone_overrides"] = {{{"zone", "ELO-BOE 225"}, {"settings", {{"trip_delay_ms", 0}}}},
                              {{"zone", "ELO-HOL 400"}, {"settings", {{"pickup_milli_pu", 300}}}}};
  });
  const auto expect_default = [&](double delay_ms) {
    EXPECT_THAT(read_delays(), testing::ElementsAre(testing::Pair(0, NameSet{"ELO-BOE 225"}), testing::Key(delay_ms)));
  };
  plan_grid({"--trip-delay-ms", "80"});
  expect_default(80);
  run_planner({"--verify", get_path("run"), "--trip-delay-ms", "60"});
  expect_default(60);
  edit_plan([](Json& plan) { plan["protection"]["trip_delay_ms"] = 40; });
  run_planner({"--verify", get_path("run")});
  expect_default(40);
}

TEST_F(DefaultTripDelay, ARevisionThatCannotTellNamesTheOption) {
  plan_grid();
  override_delays([](const ZoneConfig& /*zone*/) { return true; });
  plan_grid();
  const FileContents files = read_node_files();
  grid.add_line();
  EXPECT_THAT(plan_grid({}, 2), testing::AllOf(HasSubstr(R"(new line "GRO-ELO 400")"), HasSubstr("--trip-delay-ms")));
  EXPECT_EQ(read_node_files(), files);
  plan_grid({"--trip-delay-ms", "100"});
  expect_uniform_delay(100);
}

TEST_F(DefaultTripDelay, DelaysOfOneVoltageLevelMakeOnlyItsNewZonesAmbiguous) {
  plan_grid();
  override_delays([](const ZoneConfig& zone) { return zone.kind == ZoneKind::line && zone.name.ends_with(" 400"); });
  grid.add_substation();
  plan_grid();
  grid.add_line();
  EXPECT_THAT(plan_grid({}, 2), HasSubstr("--trip-delay-ms"));
  plan_grid({"--trip-delay-ms", "0"});
  EXPECT_THAT(read_delays().at(0), testing::Contains("GRO-ELO 400"));
  EXPECT_THAT(read_delays().at(100), testing::Contains("ELO-HOL 400"));
}

TEST_F(DefaultTripDelay, DeadStationStageFollowsRevisionsAndCanBeDisabled) {
  EXPECT_THAT(plan_grid({"--dead-station-delay-ms", "20"}, 2), HasSubstr("expected 50 to 1000"));
  EXPECT_THAT(plan_grid({"--dead-station-delay-ms", "250"}), HasSubstr("dead-station stage: 250 ms"));
  EXPECT_EQ(read_plan()["dead_stations"].size(), read_plan()["grid"]["substations"].size());
  grid.add_substation();
  EXPECT_THAT(plan_grid(), HasSubstr("added: dead_station"));
  run_planner({"--verify", get_path("run")});
  EXPECT_THAT(plan_grid({"--dead-station-delay-ms", "0", "--skip-block-check"}), HasSubstr("removed: dead_station"));
  EXPECT_FALSE(read_plan().contains("protection"));
}

TEST_F(DefaultTripDelay, AMisplacedKeyIsRejected) {
  plan_grid();
  edit_plan([](Json& plan) { plan["trip_delay_ms"] = 100; });
  EXPECT_THAT(run_planner({"--verify", get_path("run")}, 2), testing::HasSubstr("/trip_delay_ms"));
}

TEST_F(DefaultTripDelay, AnOverrideOfABreakerFailureZonesDelayIsReported) {
  EXPECT_THAT(plan_grid({"--trip-delay-ms", "100"}), testing::Not(testing::HasSubstr("has no effect")));
  const std::vector<ZoneConfig> zones = read_master().master.zones;
  const std::string name = std::ranges::find(zones, ZoneKind::breaker_failure, &ZoneConfig::kind)->name;
  edit_plan([&](Json& plan) { plan["zone_overrides"] += {{"zone", name}, {"settings", {{"trip_delay_ms", 250}}}}; });
  EXPECT_THAT(run_planner({"--verify", get_path("run")}),
              testing::HasSubstr(name + R"(" of zone_overrides has no effect)"));
}

TEST_F(DefaultTripDelay, AValueOutOfRangeIsRejected) {
  for (const std::string value : {"257", "-1", "nan"}) {
    EXPECT_THAT(plan_grid({"--trip-delay-ms=" + value}, 2), HasSubstr("outside the range 0 to 256"));
  }
  plan_grid();
  edit_plan([](Json& plan) { plan["protection"]["trip_delay_ms"] = 257; });
  EXPECT_THAT(run_planner({"--verify", get_path("run")}, 2), HasSubstr("expected at most 256"));
}

}  // namespace
}  // namespace wabp
