#include <boost/algorithm/string.hpp>

#include "planning/planner/revision_fixture.hpp"
#include "platform/catalog/identity_check.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

/// Station A has a double busbar with two bays, and station B a diameter. Two parallel circuits join C and D.
class DeviceIdentity : public RevisionTest {
 protected:
  DeviceIdentity() {
    grid_path = get_path("grid");
    std::filesystem::create_directory(grid_path);
    plan_tables();
    for (const char* name : {"A", "B"}) {
      wire_substation(name);
    }
  }

  std::string plan_tables(const std::vector<std::string>& arguments = {}, int expected_exit_status = 0) const {
    for (const auto& [name, text] : tables) {
      directory.write_file("grid/" + name + ".csv", text);
    }
    return plan_grid(arguments, expected_exit_status);
  }

  void replace_text(const std::string& text, const std::string& replacement) {
    const auto old_tables = tables;
    for (auto& [name, rows] : tables) {
      boost::replace_all(rows, text, replacement);
    }
    EXPECT_NE(tables, old_tables) << text;
  }

  /// Changes the names in the tables, and returns the options that declare it.
  std::vector<std::string> rename_elements(const std::map<std::string, std::string>& new_names) {
    std::vector<std::string> arguments;
    for (const auto& [old_name, new_name] : new_names) {
      replace_text(old_name, "<" + boost::to_lower_copy(old_name) + ">");
      arguments.insert(arguments.end(), {"--rename", old_name, new_name});
    }
    for (const auto& [old_name, new_name] : new_names) {
      replace_text("<" + boost::to_lower_copy(old_name) + ">", new_name);
    }
    return arguments;
  }

  void expect_refusal(const std::vector<std::string>& arguments, const std::string& expected_text) const {
    const FileContents files = read_node_files();
    const Json plan = read_plan();
    EXPECT_THAT(plan_tables(arguments, 2), HasSubstr(expected_text));
    EXPECT_EQ(read_node_files(), files);
    EXPECT_EQ(read_plan(), plan);
  }

  /// Names each source after its device.
  void wire_substation(const std::string& name) const {
    SubstationDaemonConfig config = read_substation(name);
    config.equipment = {.sampled_values = SampledValuesConfig{.interface = "lo"},
                        .goose_trips = GooseTripConfig{.interface = "lo"},
                        .goose_positions = GoosePositionConfig{.interface = "lo"}};
    for (const TerminalConfig& terminal : config.substation.terminals) {
      if (!terminal.opposite_of) {
        config.equipment.sampled_values->inputs.push_back({{.terminal = terminal.name}, terminal.name});
        config.equipment.goose_trips->terminals.push_back(terminal.name);
      }
      for (const DisconnectorConfig& device : terminal.disconnectors.value_or(std::vector<DisconnectorConfig>())) {
        config.equipment.goose_positions->inputs.push_back({.gocb_ref = device.name, .disconnector = device.name});
      }
    }
    write_config_file(get_path("run/nodes/" + name + "/config.toml"), config);
  }

  /// Returns the device of each source that wire_substation() has named, after a "-" if its scale is negative.
  std::map<std::string, std::string> read_wiring(const std::string& name) const {
    const EquipmentConfig equipment = read_substation(name).equipment;
    std::map<std::string, std::string> devices;
    for (const SampledValuesInput& input : equipment.sampled_values->inputs) {
      devices[input.sv_id] = (input.scale < 0 ? "-" : "") + *input.terminal;
    }
    for (const GoosePositionInput& input : equipment.goose_positions->inputs) {
      devices[input.gocb_ref] = *input.disconnector;
    }
    return devices;
  }

  void set_overrides(const std::map<std::string, Json>& settings) const {
    edit_plan([&](Json& plan) {
      plan["zone_overrides"] = Json::array();
      for (const auto& [zone, values] : settings) {
        plan["zone_overrides"] += {{"zone", zone}, {"settings", values}};
      }
    });
    run_planner({"--verify", get_path("run")});
  }

  ZoneSettings read_settings(const std::string& zone_name) const {
    std::map<std::string, ZoneSettings> settings;
    for (const ZoneConfig& zone : read_master().master.zones) {
      settings[zone.name] = zone.settings;
    }
    return settings.at(zone_name);
  }

  const Json delayed = {{"pickup_milli_pu", 900}, {"trip_delay_ms", 100}};
  const ZoneSettings delayed_bus{900, 10, 10, 100ms};
  const std::string second_selectors = "DS1R,RES,S1,ds\nDS2M,MAIN,S2,ds\n";
  std::map<std::string, std::string> tables{
      {"substations", "name,x_km,y_km\nA,0,0\nB,80,0\nC,80,80\nD,0,80\n"},
      {"buses",
       "name,substation,kv,load_mw,generation_mw\nMAIN,A,220,0,0\nRES,A,220,0,0\nS1,A,220,0,0\nS2,A,220,0,0\n"
       "P1,A,220,0,0\nP2,A,220,0,0\nBB1,B,220,20,0\nBB2,B,220,20,0\nN0,B,220,0,0\nN1,B,220,10,0\nBusC,C,220,0,100\n"
       "BusD,D,220,20,0\n"},
      {"breakers", "name,from,to,kind\nBC,RES,MAIN,\nDS1M,MAIN,S1,ds\n" + second_selectors +
                       "DS2R,RES,S2,ds\nQ1,S1,P1,\nQ2,S2,P2,\nCB1,BB1,N0,\nCB2,N0,N1,\nCB3,N1,BB2,\n"},
      {"lines",
       "name,from,to,x_ohm\nAB,P1,N0,15\nAD,P2,BusD,15\nNorth,BusC,BusD,20\nSouth,BusC,BusD,32\nBtoC,N1,BusC,15\n"}};
};

TEST_F(DeviceIdentity, RenumberedBreakersKeepTheirInputsAndSigns) {
  auto expected = read_wiring("B");
  plan_tables(rename_elements({{"CB1", "CB2"}, {"CB2", "CB3"}, {"CB3", "CB4"}}));
  expected["CB1"] = "CB2";
  expected["CB2"] = "CB3";
  expected["CB3"] = "CB4";
  EXPECT_EQ(read_wiring("B"), expected);
}

TEST_F(DeviceIdentity, ARenamedBreakerKeepsItsWiringWhileItsBayChanges) {
  replace_text("BtoC,N1,BusC,15\n", "");
  plan_tables(rename_elements({{"CB2", "CB3"}, {"CB3", "CB2"}}));
  // N1 is now a busbar, so each of its three CTs is positive away from it.
  EXPECT_THAT(read_wiring("B"), testing::IsSupersetOf({testing::Pair("CB2", "-CB3"), testing::Pair("CB3", "-CB2"),
                                                       testing::Pair("feeder at N1", "-feeder at N1")}));
  EXPECT_THAT(read_substation("B").equipment.goose_trips->terminals,
              testing::ElementsAre("feeder at BB1", "feeder at BB2", "feeder at N1", "CB1", "CB3", "CB2"));
}

TEST_F(DeviceIdentity, TheNameOfARemovedBreakerPassesOnNoWiring) {
  replace_text("CB3,N1,BB2,\n", "");
  replace_text("BB2,B,220,20,0\n", "");
  plan_tables(rename_elements({{"CB2", "CB3"}}));
  EXPECT_THAT(read_wiring("B"),
              testing::IsSupersetOf({testing::Pair("CB2", "CB3"), testing::Pair("CB3", "former CB3")}));
  EXPECT_THAT(
      read_substation("B").equipment.goose_trips->terminals,
      testing::ElementsAre("feeder at BB1", "spare: feeder at BB2", "feeder at N1", "CB1", "CB3", "spare: former CB3"));
}

TEST_F(DeviceIdentity, ABreakerBetweenUnknownNodesIsRefusedWhileItHasAnInput) {
  replace_text("S1", "T1");
  replace_text("DT1", "DS1");
  replace_text("P1", "U1");
  expect_refusal({},
                 R"("Q1" has other connections than when its input was entered, so the polarity of its CT is unknown)");
  plan_tables({"--rename", "S1", "T1", "--rename", "P1", "U1"});
}

TEST_F(DeviceIdentity, AnInputThatOutlastedItsFeederServesAgainOnlyInTheSameDirection) {
  const auto wiring = read_wiring("B");
  for (const bool is_line_removed : {false, true}) {
    replace_text("N1,B,220,10", "N1,B,220,0");
    plan_tables();
    replace_text("N1,B,220,0", "N1,B,220,10");
    if (is_line_removed) {
      replace_text("BtoC,N1,BusC,15\n", "");
      expect_refusal({}, R"("feeder at N1" has other connections than when its input was entered)");
    } else {
      plan_tables();
      EXPECT_EQ(read_wiring("B"), wiring);
    }
  }
}

TEST_F(DeviceIdentity, ARenamedOrAddedBusbarChangesNoIdInputOrOverride) {
  set_overrides({{"MAIN + RES", delayed}});
  const auto wiring = read_wiring("A");
  const auto ids = read_ids();
  plan_tables(rename_elements({{"MAIN", "WEST"}}));
  EXPECT_EQ(read_settings("WEST + RES"), delayed_bus);
  tables["buses"] += "EAST,A,220,5,0\n";
  tables["breakers"] += "BS,EAST,WEST,\n";
  replace_text("DS2M,WEST", "DS2M,EAST");
  plan_tables();
  EXPECT_EQ(read_settings("WEST + RES + EAST"), delayed_bus);
  EXPECT_EQ(read_wiring("A"), wiring);
  EXPECT_EQ(read_ids().at("zone WEST + RES + EAST"), ids.at("zone MAIN + RES"));
  for (const char* name : {"terminal Q1", "terminal Q2", "terminal BC"}) {
    EXPECT_EQ(read_ids().at(name), ids.at(name)) << name;
  }
}

TEST_F(DeviceIdentity, SeparatedBusbarsInheritTheOverrideAndJoinOnlyIfTheyAgree) {
  set_overrides({{"MAIN + RES", delayed}});
  replace_text(second_selectors, "");
  plan_tables();
  EXPECT_EQ(read_settings("MAIN"), delayed_bus);
  EXPECT_EQ(read_settings("RES"), delayed_bus);
  set_overrides({{"RES", delayed}});
  tables["breakers"] += second_selectors;
  expect_refusal({}, R"(zone "MAIN + RES" joins plant of the zones "MAIN" and "RES", whose settings differ)");
  set_overrides({{"MAIN", delayed}, {"RES", delayed}});
  plan_tables();
  EXPECT_EQ(read_settings("MAIN + RES"), delayed_bus);
}

TEST_F(DeviceIdentity, ANewSectionInheritsTheOverrideOfTheBusWhoseBayItTakes) {
  set_overrides({{"BB2", delayed}});
  tables["buses"] += "Section,B,220,10,0\n";
  tables["breakers"] += "BS,BB2,Section,\n";
  replace_text("CB3,N1,BB2", "CB3,N1,Section");
  plan_tables();
  EXPECT_EQ(read_settings("BB2"), delayed_bus);
  EXPECT_EQ(read_settings("Section"), delayed_bus);
}

TEST_F(DeviceIdentity, ANewSectionInheritsNoOverrideThroughABayThatStaysOnItsBus) {
  set_overrides({{"BusD", delayed}});
  tables["buses"] += "Section,D,220,5,0\nNorthEnd,D,220,0,0\nSouthEnd,D,220,0,0\nEndAD,D,220,0,0\n";
  replace_text("South,BusC,BusD", "South,BusC,SouthEnd");
  replace_text("AD,P2,BusD", "AD,P2,EndAD");
  replace_text("North,BusC,BusD", "North,BusC,NorthEnd");
  tables["breakers"] += "CB6,BusD,EndAD,\nCB7,BusD,SouthEnd,\nCB8,BusD,NorthEnd,\nCB9,Section,NorthEnd,\n";
  plan_tables();
  EXPECT_EQ(read_settings("BusD"), delayed_bus);
  EXPECT_EQ(read_settings("Section"), kDefaultBusSettings);
}

TEST_F(DeviceIdentity, AnOverrideOfABusInAnotherZoneIsReported) {
  set_overrides({{"RES", delayed}});
  EXPECT_THAT(plan_tables(),
              HasSubstr(R"("RES" of zone_overrides has no effect, because that bus is in the zone "MAIN + RES")"));
}

TEST_F(DeviceIdentity, ALineKeepsItsOverrideWhenItGainsADisconnector) {
  set_overrides({{"AB", delayed}});
  tables["buses"] += "L0,B,220,0,0\n";
  tables["breakers"] += "DS9,N0,L0,ds\n";
  replace_text("AB,P1,N0", "AB,P1,L0");
  plan_tables();
  EXPECT_EQ(read_settings("AB"), (ZoneSettings{.pickup_milli_pu = 900, .trip_delay = 100ms}));
}

TEST_F(DeviceIdentity, CircuitsThatExchangeTheirNamesAtANewSectionKeepTheirOverridesAndPredecessors) {
  set_overrides({{"North", delayed}});
  const ZoneId old_id{read_ids().at("zone North")};
  tables["buses"] += "Section,D,220,5,0\n";
  replace_text("BusC,BusD", "BusC,Section");
  plan_tables(rename_elements({{"North", "South"}, {"South", "North"}}));
  EXPECT_EQ(read_settings("South").trip_delay, 100ms);
  EXPECT_EQ(read_settings("North").trip_delay, 0ms);
  const std::vector<ZoneConfig> zones = read_master().master.zones;
  EXPECT_THAT(std::ranges::find(zones, "South", &ZoneConfig::name)->predecessors,
              testing::Optional(testing::ElementsAre(testing::Field(&ZonePredecessor::zone, old_id))));
}

TEST_F(DeviceIdentity, ADelayThatEqualsTheDefaultStaysTheZonesOwn) {
  set_overrides({{"AB", {{"trip_delay_ms", 0}}}, {"AD", {{"trip_delay_ms", 40}}}, {"North", {{"slope1_percent", 35}}}});
  plan_tables({"--trip-delay-ms", "40"});
  run_planner({"--verify", get_path("run"), "--trip-delay-ms", "100"});
  EXPECT_EQ(read_settings("AB").trip_delay, 0ms);
  EXPECT_EQ(read_settings("AD").trip_delay, 40ms);
  EXPECT_EQ(read_settings("North").trip_delay, 100ms);
}

TEST_F(DeviceIdentity, TheZeroDelayThatAnEarlyReleaseAddedToAnOverrideFollowsTheDefault) {
  edit_plan([](Json& plan) {
    plan.erase("dead_stations");
    const Json settings = {
        {"pickup_milli_pu", 300}, {"slope1_percent", 30}, {"slope2_percent", 80}, {"trip_delay_ms", 0}};
    plan["zone_overrides"] += {{"zone", "AB"}, {"settings", settings}};
  });
  plan_tables({"--trip-delay-ms", "100"});
  EXPECT_EQ(read_settings("AB"), (ZoneSettings{.pickup_milli_pu = 300, .trip_delay = 100ms}));
}

TEST_F(DeviceIdentity, EveryLogAcceptsALineWhoseTerminalsAreAllRenewed) {
  const auto make_catalogs = [&] {
    return std::array{make_catalog(read_master()), make_catalog(read_substation("A")),
                      make_catalog(read_substation("B"))};
  };
  const auto stored = make_catalogs();
  replace_text("P1,A,220,0,0", "P1,A,220,5,0");
  plan_tables();
  replace_text("N0,B,220,0,0", "N0,B,220,5,0");
  plan_tables();
  const auto current = make_catalogs();
  for (std::size_t index = 0; index < stored.size(); ++index) {
    EXPECT_EQ(find_identity_conflict(stored[index], current[index]), std::nullopt);
  }
}

TEST_F(DeviceIdentity, AnExchangeOfNamesDoesNotTakeEffectTwice) {
  const std::vector<std::string> exchange = rename_elements({{"North", "South"}, {"South", "North"}});
  plan_tables(exchange);
  expect_refusal(exchange, R"(--rename "North" "South" seems to be in the plan already)");
  plan_tables(rename_elements({{"AD", "AtoD"}}));
  expect_refusal(exchange, R"("North" has the same connections and data)");
  plan_tables(rename_elements({{"North", "South"}, {"South", "North"}}));
}

TEST_F(DeviceIdentity, IdenticalCircuitsExchangeTheirNamesOnce) {
  replace_text("BusD,32", "BusD,20");
  plan_tables();
  const auto ids = read_ids();
  const std::vector<std::string> exchange = rename_elements({{"North", "South"}, {"South", "North"}});
  plan_tables(exchange);
  EXPECT_EQ(read_ids().at("zone South"), ids.at("zone North"));
  plan_tables();
  expect_refusal(exchange, "the last revision with renames had it too");
}

TEST_F(DeviceIdentity, AnUndeclaredExchangeOfSwitchNamesIsRefused) {
  const auto wiring = read_wiring("A");
  rename_elements({{"DS1M", "DS1R"}, {"DS1R", "DS1M"}});
  expect_refusal({}, R"("DS1M" now has the connections that "DS1R" had)");
  plan_tables({"--rename", "DS1M", "DS1M", "--rename", "DS1R", "DS1R"});
  EXPECT_EQ(read_wiring("A"), wiring);
}

TEST_F(DeviceIdentity, ARevisionThatIsRepeatedFromARestoredPlanRenamesNoInputTwice) {
  const std::string backup = directory.read_file("run/plan.json");
  const auto arguments = rename_elements({{"DS1M", "DS1R"}, {"DS1R", "DS1M"}, {"Q1", "Q2"}, {"Q2", "Q1"}});
  plan_tables(arguments);
  const auto wiring = read_wiring("A");
  EXPECT_THAT(wiring, testing::IsSupersetOf({testing::Pair("DS1M", "DS1R"), testing::Pair("Q1", "Q2")}));
  directory.write_file("run/plan.json", backup);
  plan_tables(arguments);
  EXPECT_EQ(read_wiring("A"), wiring);
}

TEST_F(DeviceIdentity, TheReportAndTheTemplateGiveEachDirection) {
  const auto expect_directions = [&](const std::string& substation,
                                     const std::map<std::string, std::string>& expected) {
    std::filesystem::remove(get_path("output.log"));
    run_program({"wabp", "scd", "--template", "--config", get_path("run/nodes/" + substation + "/config.toml")});
    for (const auto& [name, direction] : expected) {
      EXPECT_THAT(read_output(), HasSubstr(fmt::format(R"("current","{}",,,,"{}")", name, direction)));
      EXPECT_THAT(directory.read_file("run/report.html"),
                  HasSubstr(fmt::format("{}, {}: {}", substation, name, direction)));
    }
  };
  expect_directions("A", {{"BC", "from RES to MAIN"}, {"Q1", "away from MAIN + RES"}});
  expect_directions("B", {{"CB2", "away from N0"}, {"CB3", "away from BB2"}, {"feeder at N1", "into N1"}});
  replace_text("BtoC,N1,BusC,15\n", "");
  plan_tables();
  expect_directions("B", {{"CB2", "away from N1"}, {"CB3", "away from N1"}, {"feeder at N1", "away from N1"}});
}

TEST_F(DeviceIdentity, ADerivedInfeedStaysAtARenamedBus) {
  replace_text("BusC,C,220,0,100", "BusC,C,220,0,0");
  plan_tables();
  const TerminalConfig feeder = read_substation("C").substation.terminals.back();
  ASSERT_EQ(feeder.name, "feeder at BusC");
  plan_tables(rename_elements({{"BusC", "BusD"}, {"BusD", "BusC"}}));
  EXPECT_EQ(read_substation("C").substation.terminals.back().id, feeder.id);
}

}  // namespace
}  // namespace wabp
