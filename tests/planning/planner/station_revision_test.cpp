#include <boost/algorithm/string.hpp>

#include "planning/planner/revision_fixture.hpp"
#include "support/station_examples.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class StationRevision : public RevisionTest {
 protected:
  StationRevision() {
    grid_path = get_path("grid");
    std::filesystem::copy(get_station_example_path("breaker-and-a-half"), grid_path);
    plan_grid();
  }

  void replace_text(const std::string& table, const std::string& text, const std::string& replacement) const {
    const std::string rows = directory.read_file("grid/" + table);
    EXPECT_THAT(rows, HasSubstr(text));
    directory.write_file("grid/" + table, boost::replace_all_copy(rows, text, replacement));
  }

  void edit_equipment(const std::function<void(EquipmentConfig&)>& edit_config) const {
    SubstationDaemonConfig config = read_substation("Ashford");
    edit_config(config.equipment);
    write_config_file(get_path("run/nodes/Ashford/config.toml"), config);
  }
};

TEST_F(StationRevision, ThePlanListsTheBreakersOfEachZone) {
  const Json zones = read_plan()["zones"];
  const auto busbar = std::ranges::find(zones, "ASH400B", [](const Json& zone) { return zone["name"]; });
  ASSERT_NE(busbar, zones.end());
  EXPECT_EQ((*busbar)["breakers"], Json::array({"CB03", "CB23"}));
  EXPECT_EQ(std::ranges::count(zones, "ASH_N0", [](const Json& zone) { return zone["name"]; }), 0);
}

TEST_F(StationRevision, TheOrderOfRowsChangesNoFile) {
  const FileContents files = read_node_files();
  for (const char* table : {"grid/breakers.csv", "grid/buses.csv", "grid/lines.csv"}) {
    std::vector<std::string> rows;
    boost::split(rows, directory.read_file(table), boost::is_any_of("\n"));
    std::reverse(rows.begin() + 1, rows.end());
    directory.write_file(table, boost::join(rows, "\n"));
  }
  replace_text("breakers.csv", "CB01,ASH400,ASH_N0", "CB01,ASH_N0,ASH400");
  replace_text("lines.csv", "ASH-CAR,ASH_N1,CAR400", "ASH-CAR,CAR400,ASH_N1");
  EXPECT_THAT(plan_grid(), HasSubstr("No node needs new files."));
  EXPECT_EQ(read_node_files(), files);
}

TEST_F(StationRevision, ARenamedSwitchKeepsItsIdsAndItsInputs) {
  edit_equipment([](EquipmentConfig& equipment) {
    equipment.goose_positions = {.interface = "eth1", .inputs = {{.terminal = "CB02"}, {.disconnector = "DS01"}}};
  });
  const auto ids = read_ids();
  replace_text("breakers.csv", "CB02", "Middle");
  replace_text("breakers.csv", "DS01", "Q9");
  plan_grid({"--rename", "CB02", "Middle", "--rename", "DS01", "Q9"});
  EXPECT_EQ(read_ids().at("terminal Middle"), ids.at("terminal CB02"));
  EXPECT_EQ(read_ids().at("zone breaker of Middle (reverse)"), ids.at("zone breaker of CB02 (reverse)"));
  const std::vector<GoosePositionInput> inputs = read_substation("Ashford").equipment.goose_positions->inputs;
  EXPECT_EQ(inputs[0].terminal, "Middle");
  EXPECT_EQ(inputs[1].disconnector, "Q9");
}

TEST_F(StationRevision, SwappedNamesSwapNoIds) {
  const auto ids = read_ids();
  replace_text("breakers.csv", "CB01,ASH400", "CB21,ASH400 ");
  replace_text("breakers.csv", "CB21,ASH400,", "CB01,ASH400,");
  plan_grid({"--rename", "CB01", "CB21", "--rename", "CB21", "CB01"});
  EXPECT_EQ(read_ids().at("terminal CB21"), ids.at("terminal CB01"));
  EXPECT_EQ(read_ids().at("terminal CB01"), ids.at("terminal CB21"));
}

// A master with the old file would otherwise sum two of the node's three CTs, and trip the healthy line.
TEST_F(StationRevision, ANewFeederGivesTheBreakersOfItsNodeNewIds) {
  const auto old_ids = read_ids();
  replace_text("buses.csv", "ASH_N1,Ashford,400,0", "ASH_N1,Ashford,400,50");
  plan_grid();
  const auto ids = read_ids();
  for (const char* name : {"terminal CB02", "terminal CB02 (reverse)", "terminal CB03"}) {
    EXPECT_GT(ids.at(name), old_ids.at("terminal CB23")) << name;
  }
  for (const char* name : {"terminal CB01", "terminal CB22", "terminal ASH-CAR at CAR400", "zone ASH-CAR"}) {
    EXPECT_EQ(ids.at(name), old_ids.at(name)) << name;
  }
  run_program({"wabp", "plan", "--verify", get_path("run")});
}

TEST_F(StationRevision, KeepsThePolarityOfACtWhoseDirectionTurns) {
  edit_equipment([](EquipmentConfig& equipment) {
    equipment.sampled_values = {
        .interface = "eth1",
        .inputs = {{{.terminal = "CB02", .second_scale = 2}, "middle"}, {{.terminal = "CB22"}, "other middle"}}};
    equipment.goose_trips = {.interface = "eth1"};
  });
  // ASH_N1 becomes a busbar, so the current of CB02 is now positive from there to ASH_N0.
  replace_text("lines.csv", "ASH-CAR,ASH_N1,CAR400,,400,220,6.2,35,990,57,176,100\n", "");
  EXPECT_THAT(plan_grid(), HasSubstr(R"(changed: terminal "CB02": positive direction)"));
  EXPECT_THAT(plan_grid(), HasSubstr("No node needs new files."));
  const EquipmentConfig equipment = read_substation("Ashford").equipment;
  EXPECT_EQ(equipment.sampled_values->inputs[0].scale, -1);
  EXPECT_EQ(equipment.sampled_values->inputs[0].second_scale, -2);
  EXPECT_EQ(equipment.sampled_values->inputs[1].scale, 1);
  EXPECT_THAT(equipment.goose_trips->terminals,
              testing::AllOf(testing::Contains("CB02"), testing::Each(testing::Not(HasSubstr("reverse")))));
}

}  // namespace
}  // namespace wabp
