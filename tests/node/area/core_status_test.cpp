#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/area_summary.hpp"
#include "operations/admin/status_json.hpp"
#include "operations/monitor/text_output.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

/// Every terminal has two cores, until `alter_terminal` changes the first one of the first substation.
class CoreStatusTest : public testing::Test {
 protected:
  CoreStatusTest() {
    config.master = harness.get_host(harness.area.masters[0]).master_config;
    config.runtime.peers.push_back({.id = station.id, .name = "North"});
    for (const NodeId substation : harness.area.substations) {
      harness.get_host(substation).alter_measurement = [this, substation](Measurement& measurement) {
        for (TerminalMeasurement& terminal : measurement.terminals) {
          terminal.second_core = terminal.second_core.value_or(static_cast<const CoreMeasurement&>(terminal));
        }
        if (substation == station.id) {
          alter_terminal(measurement.terminals.front());
        }
      };
    }
  }

  OrderedJson summarize_after_delay() {
    harness.run_for(1s);
    const AreaCatalog catalog(config);
    std::vector<OrderedJson> statuses;
    for (const NodeId master : harness.area.masters) {
      statuses.push_back(make_status_json(catalog, harness.get_status(master)));
    }
    return summarize_area(catalog, statuses);
  }

  OrderedJson make_expected_row() const {
    const TerminalId terminal = station.substation_config.terminals.front().id;
    const auto line = std::ranges::find_if(config.master.zones, [&](const ZoneConfig& zone) {
      return zone.kind == ZoneKind::line && std::ranges::count(zone.terminals, terminal, &ZoneTerminal::terminal) > 0;
    });
    return {
        {"substation", "North"}, {"terminal", AreaCatalog(config).get_terminal_name(terminal)}, {"zone", line->name}};
  }

  AreaHarness harness{""};
  AreaHarness::Host& station = harness.get_host(harness.area.substations.front());
  MasterDaemonConfig config;
  std::function<void(TerminalMeasurement&)> alter_terminal = [](TerminalMeasurement&) {};
};

TEST_F(CoreStatusTest, StuckOrInvalidTripInputIsNamedWithAnAlarm) {
  for (const TripInputs inputs : {TripInputs{1, 1, 1}, TripInputs{3, 1, 0}}) {
    alter_terminal = [=](TerminalMeasurement& terminal) { terminal.trip_inputs = inputs; };
    harness.run_for(inputs.asserted != 0 ? 1500ms : 0ms);
    const OrderedJson summary = summarize_after_delay();
    EXPECT_EQ(summary["failed_trip_inputs"], OrderedJson::array({make_expected_row()}));
    EXPECT_THAT(summary["alarms"].dump(), HasSubstr("bad_measurement"));
  }
  EXPECT_EQ(harness.count_remote_trips(), 0);
}

TEST_F(CoreStatusTest, LockedOutBreakerIsNamedWithoutAnAlarm) {
  alter_terminal = [](TerminalMeasurement& terminal) { terminal.is_breaker_closed = false; };
  harness.kill_node(station.id);
  harness.start_node(station.id);
  const OrderedJson summary = summarize_after_delay();
  EXPECT_EQ(summary["locked_out_breakers"], OrderedJson::array({make_expected_row()}));
  EXPECT_EQ(summary["alarms"], OrderedJson::array());
}

TEST_F(CoreStatusTest, OpenPositionOfAConductingBreakerRaisesAnAlarm) {
  alter_terminal = [](TerminalMeasurement& terminal) { terminal.is_breaker_closed = false; };
  EXPECT_THAT(summarize_after_delay()["alarms"].dump(), HasSubstr("bad_measurement"));
}

TEST(PositionStatusTest, DoubleBusbarIsUnprotectedUntilItsPositionsAreKnown) {
  AreaHarness harness("station_layouts = 'mixed'", 2);
  const MasterDaemonConfig config{.master = harness.get_host(harness.area.masters[0]).master_config};
  const auto zone = std::ranges::find_if(config.master.zones, [](const ZoneConfig& candidate) {
    return candidate.kind == ZoneKind::bus && candidate.busbar_breakers;
  });
  ASSERT_NE(zone, config.master.zones.end());
  AreaHarness::Host& host = harness.get_host(zone->terminals[0].substation);
  const std::vector<TerminalConfig>& configs = host.substation_config.terminals;
  const auto has_selectors = [](const TerminalConfig& terminal) {
    return terminal.disconnectors && terminal.disconnectors->size() > 1 && terminal.disconnectors->at(1).busbar;
  };
  const std::size_t bay_index = std::ranges::find_if(configs, has_selectors) - configs.begin();
  ASSERT_LT(bay_index, configs.size());
  const auto list_unprotected_zones = [&](std::uint8_t unknown_disconnectors, bool is_one_bay = false) {
    host.alter_measurement = [=](Measurement& measurement) {
      const std::span terminals(measurement.terminals);
      for (TerminalMeasurement& terminal : is_one_bay ? terminals.subspan(bay_index, 1) : terminals) {
        terminal.unknown_disconnectors = unknown_disconnectors;
        terminal.open_disconnectors &= ~unknown_disconnectors;
      }
    };
    harness.run_for(1s);
    const AreaCatalog catalog(config);
    return summarize_area(catalog,
                          {make_status_json(catalog, harness.get_status(harness.area.masters[0])),
                           make_status_json(catalog, harness.get_status(harness.area.masters[1]))})["unprotected_zones"]
        .dump();
  };
  EXPECT_THAT(list_unprotected_zones(UINT8_MAX), testing::AllOf(HasSubstr(zone->name), HasSubstr("position_unproven")));
  EXPECT_EQ(list_unprotected_zones(0), "[]");
  // Of one bay's two selectors, only the open one may tie the busbars.
  EXPECT_THAT(list_unprotected_zones(UINT8_MAX, /*is_one_bay=*/true), HasSubstr("position_unproven"));
  EXPECT_THAT(
      (std::array{list_unprotected_zones(1, /*is_one_bay=*/true), list_unprotected_zones(2, /*is_one_bay=*/true)}),
      testing::UnorderedElementsAre("[]", HasSubstr("position_unproven")));
}

TEST_F(CoreStatusTest, TerminalWithOneCoreIsNamedWithoutAnAlarm) {
  EXPECT_EQ(summarize_after_delay()["single_core_terminals"], OrderedJson::array());
  alter_terminal = [](TerminalMeasurement& terminal) { terminal.second_core.reset(); };
  const OrderedJson summary = summarize_after_delay();
  EXPECT_EQ(summary["single_core_terminals"], OrderedJson::array({make_expected_row()}));
  ASSERT_EQ(summary["unprotected_zones"].size(), 1);
  EXPECT_EQ(summary["unprotected_zones"][0]["kind"], "bus");
  EXPECT_EQ(summary["unprotected_zones"][0]["reason"], "single_core");
  EXPECT_EQ(summary["unprotected_zones"][0]["substations"], OrderedJson::array({"North"}));
  EXPECT_EQ(summary["failed_cores"], OrderedJson::array());
  EXPECT_EQ(summary["alarms"], OrderedJson::array());
  EXPECT_THAT(format_areas(make_areas_json({summary}), 10),
              testing::ContainsRegex("Terminals with one CT core\n[A-Z ]+\n[ 0-9]+North"));
}

TEST_F(CoreStatusTest, FailedCoreIsNamedWithAnAlarmUntilItRecovers) {
  alter_terminal = [](TerminalMeasurement& terminal) { terminal.second_core.emplace(); };
  const OrderedJson summary = summarize_after_delay();
  OrderedJson expected = make_expected_row();
  expected["core"] = 2;
  EXPECT_EQ(summary["failed_cores"], OrderedJson::array({expected}));
  EXPECT_EQ(summary["alarms"].at(0)["alarm"], "bad_measurement");
  EXPECT_THAT(format_areas(make_areas_json({summary}), 10), HasSubstr("Failed CT cores"));
  alter_terminal = [](TerminalMeasurement&) {};
  EXPECT_EQ(summarize_after_delay()["failed_cores"], OrderedJson::array());
}

TEST(CoreReportTest, TakesOneBitForEachTerminalWithOneCore) {
  CoreReport report;
  EXPECT_EQ(get_encoded_size(report), 1);
  for (std::size_t index = 0; index < 8; ++index) {
    report.add_condition(CoreCondition::single_core, index, 8);
  }
  EXPECT_EQ(get_encoded_size(report), 2);
  EXPECT_FALSE(report.has_condition(CoreCondition::first_core_failed, 0, 8));
}

}  // namespace
}  // namespace wabp
