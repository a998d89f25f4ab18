#include <boost/algorithm/string.hpp>
#include <span>

#include "operations/monitor/master_discovery.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/output/source_flags.hpp"
#include "planning/planner/revision_fixture.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsSupersetOf;

class PlanRevision : public RevisionTest {
 protected:
  void add_override(const std::string& zone, int trip_delay_ms = 40) const {
    edit_plan([&](Json& plan) {
      plan["zone_overrides"] += {{"zone", zone}, {"settings", {{"trip_delay_ms", trip_delay_ms}}}};
    });
  }

  Duration read_trip_delay(const std::string& zone) const {
    const MasterConfig master = read_master().master;
    return std::ranges::find(master.zones, zone, &ZoneConfig::name)->settings.trip_delay;
  }

  /// Gives every node an address that is never contacted.
  std::string write_addresses() const {
    std::string table = "node,address\n";
    for (const auto& [name, content] : read_node_files()) {
      table += fmt::format("{0},{0}.invalid:7000\n", name);
    }
    return directory.write_file("addresses.csv", table);
  }
};

TEST_F(PlanRevision, NewLineChangesNoIdAndOnlyTheFilesOfItsEnds) {
  plan_grid();
  const auto ids = read_ids();
  const FileContents files = read_node_files();
  grid.add_line();
  EXPECT_THAT(plan_grid(), AllOf(HasSubstr(R"(added: line "GRO-ELO 400")"), HasSubstr("2 masters and 2 substations")));
  EXPECT_THAT(read_ids(), IsSupersetOf(ids));
  EXPECT_EQ(find_changed_substations(files), (NameSet{"Großenbrück", "Saint-Éloi"}));
  EXPECT_THAT(plan_grid(), HasSubstr("No node needs new files."));
  run_program({"wabp", "plan", "--verify", get_path("run")});
  EXPECT_THAT(read_output(), testing::Not(HasSubstr("not written from")));
}

TEST_F(PlanRevision, KeepsTheOutstationAndEveryPointsAddress) {
  const auto read_points = [&] {
    std::set<std::string> lines;
    return boost::split(lines, directory.read_file("run/iec104-points.csv"), boost::is_any_of("\n"));
  };
  plan_grid();
  const std::string file = "run/nodes/area0-primary/config.toml";
  directory.write_file(file, directory.read_file(file) +
                                 "[outstation]\nlisten_address = '127.0.0.1:2404'\n"
                                 "allowed_clients = ['127.0.0.2']\ncommon_address = 77\n");
  plan_grid();
  const std::set<std::string> points = read_points();
  grid.add_line();
  plan_grid();
  EXPECT_TRUE(std::ranges::includes(read_points(), points));
  EXPECT_THAT(read_points(),
              testing::Contains(AllOf(testing::StartsWith("0,77,"), HasSubstr(R"("GRO-ELO 400","tripped")"))));
  EXPECT_EQ(read_master().outstation.value().allowed_clients.at(0), "127.0.0.2");
}

TEST_F(PlanRevision, NewSubstationIsKnownToItsNeighborsAndSixWitnessCandidates) {
  plan_grid();
  const auto ids = read_ids();
  const FileContents files = read_node_files();
  const Json sites = read_master_sites();
  const std::vector<NodeId> voters = read_master().master.area.substations;
  grid.add_substation();
  plan_grid();
  EXPECT_THAT(read_ids(), IsSupersetOf(ids));
  EXPECT_EQ(read_master_sites(), sites);
  EXPECT_EQ(read_master().master.area.substations, voters);
  NameSet peers{"Neudorf"};
  for (const PeerAddress& peer : read_substation("Neudorf").runtime.peers) {
    peers.insert(peer.name);
  }
  EXPECT_EQ(peers.erase("area0-primary") + peers.erase("area0-standby"), 2);
  EXPECT_EQ(peers.size(), 9);
  EXPECT_EQ(find_changed_substations(files), peers);
  run_program({"wabp", "rotate-keys", "add", get_path("run")});
  run_program({"wabp", "plan", "--verify", get_path("run")});

  edit_plan([](Json& plan) { plan["areas"][0]["late_substations"].clear(); });
  EXPECT_THAT(run_planner({"--verify", get_path("run")}), HasSubstr("the substations that vote, from 25 to 26"));
  run_program({"wabp", "rotate-keys", "swap", get_path("run"), "--skip-deployment-check"});
}

/// The line from Val-d'Orée to Bärenthal is radial until the new substation gives it a source.
TEST_F(PlanRevision, OnlyASubstationWithAOneCoreCtFollowsDistantSources) {
  const std::string name = "Val-d_Orée";
  const auto count_passive_branches = [&] {
    return std::ranges::count_if(read_substation(name).substation.terminals, [](const TerminalConfig& terminal) {
      return terminal.kind != TerminalKind::feeder && terminal.has_source != true;
    });
  };
  const auto set_one_core_percent = [&](double percent) {
    const std::filesystem::path file = get_path("run/nodes/" + name + "/config.toml");
    auto config = std::get<SubstationDaemonConfig>(read_config_as_written(file));
    config.equipment.simulated.value().one_core_percent = percent;
    write_config_file(file, config);
  };
  plan_grid();
  EXPECT_EQ(count_passive_branches(), 0);

  set_one_core_percent(100);
  run_program({"wabp", "plan", "--verify", get_path("run")});
  EXPECT_THAT(read_output(), HasSubstr(name + " has a one-core CT"));
  EXPECT_THAT(run_planner({"--verify", get_path("run")}), HasSubstr("0 masters and 1 substations"));
  const auto passive_count = count_passive_branches();
  EXPECT_GT(passive_count, 0);

  set_one_core_percent(0);
  EXPECT_THAT(plan_grid(), HasSubstr("No node needs new files.")) << "has_source = false is still correct";
  grid.add_substation();
  plan_grid();
  EXPECT_LT(count_passive_branches(), passive_count) << "has_source = false must not outlive its cause";
}

TEST(LateSubstation, OtherNodesListItOnlyInTheAreaThatOwnsTheirCommonBranch) {
  Plan plan = make_plan(parse_scenario("duration_ms = 10\ngrid = {substations = 300, areas = 8}\n", "areas.toml"));
  for (const AreaConfig& area : plan.areas) {
    plan.late_substations[to_underlying(area.id)] = area.tie_substations;
  }
  for (const AreaConfig& area : plan.areas) {
    ASSERT_GT(area.substations.size(), area.witnesses.size());
    for (const NodeId node : std::span(area.substations).subspan(area.witnesses.size() + 1)) {
      const SubstationConfig config = make_substation_config(plan, node);
      std::set<NodeId> far_ends;
      for (const ZoneConfig& zone : config.zones) {
        for (const ZoneTerminal& end : zone.terminals) {
          if (zone.area == area.id && get_node(plan, end.substation).area != area.id) {
            far_ends.insert(end.substation);
          }
        }
      }
      EXPECT_THAT(config.areas[0].tie_substations, testing::UnorderedElementsAreArray(far_ends)) << config.name;
    }
  }
}

TEST(SourceFlags, FindsAOneCoreCtInSampledValuesAndComtradeInputs) {
  EquipmentConfig streams{.sampled_values = SampledValuesConfig{.inputs = {{{.bus = "B"}}, {{.terminal = "T"}}}}};
  EXPECT_TRUE(has_one_core_ct(streams));
  streams.sampled_values->inputs[1].second_sv_id = "second";
  EXPECT_FALSE(has_one_core_ct(streams));
  EquipmentConfig record{.comtrade = ComtradeReplayConfig{.inputs = {{{.bus = "B"}}, {{.terminal = "T"}}}}};
  EXPECT_TRUE(has_one_core_ct(record));
  record.comtrade->inputs[1].second_channels.emplace();
  EXPECT_FALSE(has_one_core_ct(record));
}

TEST_F(PlanRevision, IdsOfARemovedElementGoToNoOther) {
  grid.add_substation();
  plan_grid();
  const auto ids = read_ids();
  grid.remove_rows("Neudorf");
  EXPECT_THAT(plan_grid(), HasSubstr("removed: node Neudorf"));
  EXPECT_TRUE(std::filesystem::exists(get_path("run/retired/Neudorf/data")));
  EXPECT_FALSE(std::filesystem::exists(get_path("run/retired/Neudorf/keys.toml")));
  grid.add_substation();
  grid.replace_text("Neudorf", "Altdorf");
  plan_grid();
  std::map<std::pair<char, std::uint32_t>, std::string> owners;
  for (const auto& names : {ids, read_ids()}) {
    for (const auto& [name, id] : names) {
      EXPECT_EQ(owners.try_emplace({name[0], id}, name).first->second, name);
    }
  }
  EXPECT_NE(read_ids().at("zone NEU-Füssing"), ids.at("zone NEU-Füssing")) << "it has another end";
}

TEST_F(PlanRevision, KeepsSettingsAddressesAndEquipment) {
  plan_grid({"--max-path-delay-ms", "7"});
  add_override("ELO-BOE 225");
  edit_plan([](Json& plan) {
    plan["areas"][0]["operators"] += {{"name", "ada"}, {"public_key", std::string(64, 'a')}};
    plan["areas"][0]["starts_in_shadow_mode"] = true;
    plan["areas"][0]["timing"]["command_deadline_ms"] = 20;
  });
  run_planner({"--verify", get_path("run"), "--addresses", write_addresses()});
  const std::string file = "run/nodes/Saint-Éloi/config.toml";
  directory.write_file(file,
                       boost::replace_first_copy(directory.read_file(file), "listen_address = \"Saint-Éloi.invalid",
                                                 "listen_address = \"0.0.0.0") +
                           "[equipment.goose_trips]\ninterface = \"eth1\"\n");
  const std::size_t terminal_count = read_substation("Saint-Éloi").substation.terminals.size();
  EXPECT_THAT(run_planner({"--verify", get_path("run")}), HasSubstr("No node needs new files."));

  grid.add_line();
  plan_grid();
  const MasterDaemonConfig master = read_master();
  EXPECT_EQ(read_trip_delay("ELO-BOE 225"), 40ms);
  EXPECT_THAT(master.master.area.operators, testing::ElementsAre(testing::Field(&OperatorConfig::name, "ada")));
  EXPECT_TRUE(master.master.area.starts_in_shadow_mode);
  EXPECT_EQ(master.master.area.timing.command_deadline, 20ms);
  EXPECT_EQ(read_plan()["constraints"]["max_path_delay_ms"], 7);
  for (const PeerAddress& peer : master.runtime.peers) {
    EXPECT_EQ(peer.address, peer.name + ".invalid:7000");
  }
  const SubstationDaemonConfig substation = read_substation("Saint-Éloi");
  EXPECT_EQ(substation.runtime.listen_address, "0.0.0.0:7000");
  EXPECT_EQ(substation.equipment.goose_trips.value().terminals.size(), terminal_count) << "the old order is explicit";

  grid.add_substation();
  EXPECT_THAT(plan_grid({}, 2), HasSubstr(R"(node "Neudorf" has no address)"));
  plan_grid({"--addresses", directory.write_file("new.csv", "node,address\nNeudorf,new.invalid:7000\n")});
  EXPECT_EQ(read_substation("Neudorf").runtime.listen_address, "new.invalid:7000");

  grid.remove_rows("GRO-ELO");
  EXPECT_THAT(plan_grid({}, 2), HasSubstr("--skip-block-check")) << "the masters cannot be asked";
  plan_grid({"--skip-block-check"});
}

TEST_F(PlanRevision, KeepsOperatorsThatOnlyTheNodeFilesName) {
  plan_grid();
  const std::filesystem::path file = get_path("run/nodes/area0-primary/config.toml");
  auto config = std::get<MasterDaemonConfig>(read_config_as_written(file));
  config.master.area.operators = {{"ada", std::string(64, 'a')}};
  write_config_file(file, config);
  plan_grid();
  EXPECT_EQ(read_substation("Bœrsch").substation.areas[0].operators.at(0).name, "ada");
  EXPECT_EQ(read_master().master.area.operators.size(), 1);
}

TEST_F(PlanRevision, DryRunWritesNothing) {
  plan_grid({"--dry-run"});
  EXPECT_FALSE(std::filesystem::exists(get_path("run")));
  plan_grid();
  const FileContents files = read_node_files();
  const Json plan = read_plan();
  grid.add_substation();
  EXPECT_THAT(plan_grid({"--dry-run"}), HasSubstr("added: node Neudorf"));
  EXPECT_EQ(read_node_files(), files);
  EXPECT_EQ(read_plan(), plan);
}

TEST_F(PlanRevision, RejectsSettingsThatADaemonWouldReject) {
  plan_grid();
  const FileContents files = read_node_files();
  add_override("ELO-BOE 225", 400);
  EXPECT_THAT(run_planner({"--verify", get_path("run")}, 2),
              AllOf(HasSubstr("plan.json: /zone_overrides/0/settings"), HasSubstr("400"), HasSubstr("at most 256")));
  EXPECT_EQ(read_node_files(), files);
}

TEST_F(PlanRevision, AnOverrideNeedsADeclaredRename) {
  plan_grid();
  add_override("ELO-BOE 225");
  const std::uint32_t id = read_ids().at("zone ELO-BOE 225");
  grid.replace_text("ELO-BOE 225", "ELO-BOE 1");
  EXPECT_THAT(plan_grid({}, 2), HasSubstr(R"(zone "ELO-BOE 225" has an entry in zone_overrides)"));
  EXPECT_THAT(plan_grid({"--rename", "ELO-BOE 225", "ELO-BOE 2"}, 2), HasSubstr("expected a substation, bus, line"));
  EXPECT_THAT(plan_grid({"--rename", "ELO-BOE 225", "ELO-BOE 1"}), HasSubstr("renamed: line"));
  EXPECT_EQ(read_ids().at("zone ELO-BOE 1"), id);
  EXPECT_EQ(read_trip_delay("ELO-BOE 1"), 40ms);
}

TEST_F(PlanRevision, ABranchWithOtherEndsNeverKeepsItsIds) {
  plan_grid();
  std::string row = "ELO-BOE 225;Saint-Éloi;Bœrsch;;";
  // An end moves, a third is added, and one of the three is removed.
  for (const std::string far_ends : {"Weißenau;;", "Weißenau;Żabno;", "Żabno;;"}) {
    SCOPED_TRACE(far_ends);
    const auto ids = read_ids();
    const FileContents files = read_node_files();
    const std::string old_row = std::exchange(row, "ELO-BOE 225;Saint-Éloi;" + far_ends);
    grid.replace_text(old_row, row);
    EXPECT_THAT(plan_grid({"--rename", "ELO-BOE 225", "ELO-BOE 225"}, 2),
                HasSubstr(R"(--rename: "ELO-BOE 225" has other ends)"));
    EXPECT_TRUE(read_node_files() == files);
    plan_grid();
    for (const char* name : {"zone ELO-BOE 225", "terminal ELO-BOE 225 at Saint-Éloi 225kV"}) {
      EXPECT_GT(read_ids().at(name), ids.at(name)) << name;
    }
  }
}

TEST_F(PlanRevision, RenamedSubstationKeepsItsIdsKeysLogAndEquipment) {
  plan_grid();
  const auto ids = read_ids();
  const std::string keys = directory.read_file("run/nodes/Bœrsch/keys.toml");
  directory.write_file("run/nodes/Bœrsch/data/marker", "log");
  const std::string file = "run/nodes/Bœrsch/config.toml";
  directory.write_file(
      file, directory.read_file(file) + "[equipment.goose_trips]\nterminals = [\"ELO-BOE 225 at Bœrsch 225kV\"]\n");
  grid.replace_text("Bœrsch", "Boersch");
  plan_grid({"--rename", "Bœrsch", "Boersch"});
  for (const auto& [name, id] : read_ids()) {
    EXPECT_EQ(ids.at(boost::replace_all_copy(name, "Boersch", "Bœrsch")), id) << name;
  }
  EXPECT_EQ(directory.read_file("run/nodes/Boersch/keys.toml"), keys);
  EXPECT_EQ(directory.read_file("run/nodes/Boersch/data/marker"), "log");
  EXPECT_EQ(read_substation("Boersch").equipment.goose_trips.value().terminals.at(0), "ELO-BOE 225 at Boersch 225kV");
  EXPECT_FALSE(std::filesystem::exists(get_path("run/nodes/Bœrsch")));
}

TEST_F(PlanRevision, AnotherLetterCaseOrUnicodeFormIsTheSameElement) {
  plan_grid();
  const auto ids = read_ids();
  grid.replace_text("Hôpital", "Ho\u0302pital");
  grid.replace_text("ELO-BOE 225", "Elo-Boe 225");
  EXPECT_THAT(plan_grid(), testing::Not(HasSubstr("added: ")));
  EXPECT_EQ(read_ids().at("zone Elo-Boe 225"), ids.at("zone ELO-BOE 225"));
}

TEST_F(PlanRevision, ARenumberedCircuitIsTracedByItsImpedanceOrNeedsADeclaration) {
  plan_grid();
  add_override("ELO-BOE 225");
  const std::uint32_t id = read_ids().at("zone ELO-BOE 225");
  const std::string row = "ELO-BOE 225;Saint-Éloi;Bœrsch;;225;25;1,6;10;5;30;1;1500/1;;yes";
  grid.insert_row("lines.csv", row);
  plan_grid();
  EXPECT_EQ(read_ids().at("zone ELO-BOE 225-2"), id);
  EXPECT_EQ(read_trip_delay("ELO-BOE 225-2"), 40ms);
  EXPECT_EQ(read_trip_delay("ELO-BOE 225"), 0ms);

  add_override("ELO-BOE 225", 20);
  grid.insert_row("lines.csv", row);
  EXPECT_THAT(plan_grid({}, 2), HasSubstr("may now be another circuit's"));
  plan_grid({"--rename", "ELO-BOE 225", "ELO-BOE 225-2"});
  EXPECT_EQ(read_ids().at("zone ELO-BOE 225-3"), id);
  EXPECT_EQ(read_trip_delay("ELO-BOE 225-2"), 20ms);
}

TEST_F(PlanRevision, ReplacesARemovedHostAndWitness) {
  plan_grid();
  edit_plan([](Json& plan) {
    plan["constraints"]["min_master_distance_km"] = 0;
    plan["constraints"]["max_link_load_percent"] = 100;
    plan["areas"][0]["masters"][1] = "Hôpital";
    plan["areas"][0]["witnesses"] = {"Hôpital", "Bœrsch", "Ölberg", "Saint-Éloi", "Mühlbach"};
  });
  run_planner({"--verify", get_path("run")});
  const Json primary_site = read_master_sites()["0"][0];
  grid.remove_rows("Hôpital");
  grid.insert_row("links.csv", "NIE-KOL;Niederaü;Kölbingen;fiber;0,4;155;");
  EXPECT_THAT(plan_grid(), AllOf(HasSubstr("moved: area0-standby from Hôpital"), HasSubstr("area 0: witnesses")));
  EXPECT_EQ(read_master_sites()["0"][0], primary_site);
  EXPECT_THAT(read_plan()["areas"][0]["witnesses"].get<NameSet>(),
              AllOf(testing::SizeIs(5), IsSupersetOf({"Bœrsch", "Ölberg", "Saint-Éloi", "Mühlbach"})));
}

TEST_F(PlanRevision, MovesOnlyWhatAConstraintRequires) {
  run_planner({"--generate", "60", "--areas", "3", "--min-master-distance-km", "0"});
  const auto ids = read_ids();
  const Json old_plan = read_plan();
  const std::size_t max_size = old_plan["summary"]["max_area_size"].get<std::size_t>() - 1;
  run_planner({"--generate", "60", "--max-area-size", std::to_string(max_size)});
  EXPECT_EQ(read_plan()["summary"]["max_area_size"], max_size);
  EXPECT_EQ(read_ids(), ids);
  for (std::size_t area = 0; area < 3; ++area) {
    EXPECT_EQ(read_plan()["areas"][area]["masters"], old_plan["areas"][area]["masters"]);
    EXPECT_EQ(read_plan()["areas"][area]["witnesses"], old_plan["areas"][area]["witnesses"]);
  }
}

TEST_F(PlanRevision, AnotherAreaCountKeepsIdsAndSettings) {
  run_planner({"--generate", "60", "--areas", "3", "--min-master-distance-km", "0"});
  edit_plan([](Json& plan) {
    std::ranges::for_each(plan["areas"], [](Json& area) { area["starts_in_shadow_mode"] = true; });
  });
  const auto ids = read_ids();
  const auto has_retired_area = [&] {
    return get_history_sources(find_masters(get_path("run"))).at(0).has_retired_area;
  };
  EXPECT_FALSE(has_retired_area());
  run_planner({"--generate", "60", "--areas", "2"});
  EXPECT_TRUE(has_retired_area());
  EXPECT_THAT(ids, IsSupersetOf(read_ids()));
  run_planner({"--generate", "60", "--areas", "3"});
  EXPECT_TRUE(read_master_sites().contains("3")) << "the id of the area that ended is not used again";
  EXPECT_EQ(read_ids().at("node area3-primary"), 66);
  const Json plan = read_plan();
  for (const Json& area : plan["areas"]) {
    EXPECT_EQ(area["starts_in_shadow_mode"], true);
  }
  run_program({"wabp", "plan", "--verify", get_path("run")});
}

TEST_F(PlanRevision, RefusesTheNodeFilesOfAnotherPlan) {
  plan_grid();
  std::filesystem::remove(get_path("run/plan.json"));
  EXPECT_THAT(plan_grid({"--areas", "2"}, 2), HasSubstr("is from another plan"));
  grid.add_line();
  EXPECT_THAT(plan_grid({}, 2), HasSubstr("is from another plan"));
}

/// MATPOWER cases have no coordinates and no links, so both are derived.
TEST_F(PlanRevision, PublicGridGainsALineAndASubstationLocally) {
  const std::filesystem::path source = WABP_SOURCE_DIRECTORY "/../shared/data/grids/case1354pegase.m";
  if (!std::filesystem::exists(source)) {
    GTEST_SKIP() << source << " is absent";
  }
  std::string text = directory.read_file(source);
  grid_path = directory.write_file("case.m", text);
  plan_grid();
  const Json sites = read_master_sites();
  const auto add_row = [&](const std::string& table, const std::string& row) {
    boost::replace_first(text, "mpc." + table + " = [\n", "mpc." + table + " = [\n" + row + ";\n");
  };
  const auto expect_local_change = [&] {
    const auto ids = read_ids();
    const FileContents files = read_node_files();
    directory.write_file("case.m", text);
    plan_grid();
    const auto new_ids = read_ids();
    EXPECT_TRUE(std::ranges::includes(new_ids, ids));
    EXPECT_GT(new_ids.size(), ids.size());
    EXPECT_EQ(read_master_sites(), sites);
    EXPECT_LE(find_changed_substations(files).size(), 10);
  };
  add_row("branch", "3 4 0.002 0.02 0 500 0 0 0 0 1 -360 360");
  expect_local_change();
  add_row("bus", "99999 1 20 5 0 0 0 1 0 220 5 1.1 0.9");
  add_row("branch", "99999 10 0.002 0.02 0 500 0 0 0 0 1 -360 360");
  add_row("branch", "99999 21 0.002 0.02 0 500 0 0 0 0 1 -360 360");
  // These lines close two radial chains, along which four more substations' terminals gain a source.
  expect_local_change();
}

TEST_F(PlanRevision, DerivedPositionsAndLinksStay) {
  grid.replace_text("Latitude;Longitude", "Note 1;Note 2");
  std::filesystem::remove(grid_path / "links.csv");
  plan_grid({"--min-master-distance-km", "0"});
  const Json old_plan = read_plan();
  grid.insert_row("substations.csv", "Neudorf;;;110;50;10;0");
  grid.insert_row("lines.csv", "NEU;Neudorf;Füssing;;110;12;1,4;4,8;4;14;1;800/1;;yes");
  plan_grid();
  const Json plan = read_plan();
  EXPECT_THAT(plan["grid"]["substations"], IsSupersetOf(old_plan["grid"]["substations"].get<std::vector<Json>>()));
  for (std::size_t index = 0; index < old_plan["links"].size(); ++index) {
    EXPECT_EQ(plan["links"].at(index)["sites"], old_plan["links"][index]["sites"]);
    EXPECT_EQ(plan["links"].at(index)["delay_ms"], old_plan["links"][index]["delay_ms"]);
  }
  EXPECT_EQ(plan["links"].size(), old_plan["links"].size() + 2) << "one along the line, and a backup";
}

}  // namespace
}  // namespace wabp
