#include "planning/planner/revision_fixture.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class DeployablePlan : public RevisionTest {
 protected:
  DeployablePlan() {
    grid_path = directory.get_path();
    directory.write_file("substations.csv",
                         "name,x_km,y_km,kv,load_mw\nA,0,0,220,9\nB,60,0,220,9\nC,0,60,220,9\nD,60,60,220,9\n");
    write_lines("yes");
    plan_grid();
  }

  void write_lines(const std::string& radial_line_state) const {
    directory.write_file(
        "lines.csv", "name,from,to,in_service\nL1,A,D," + radial_line_state + "\nL2,A,B,yes\nL3,B,C,yes\nL4,C,A,yes\n");
  }

  void append_config(const std::string& text) const {
    directory.write_file("run/nodes/A/config.toml", directory.read_file("run/nodes/A/config.toml") + text);
  }

  std::vector<std::string> read_data_set() const {
    return read_substation("A").equipment.goose_trips.value().terminals;
  }

  static constexpr const char* kGooseTable =
      "[equipment.goose_trips]\ninterface = \"eth1\"\ngocb_ref = \"a\"\ndat_set = \"b\"\n";
};

TEST_F(DeployablePlan, ARadialLineOutOfServiceLeavesValidFiles) {
  const auto ids = read_ids();
  write_lines("no");
  plan_grid();
  EXPECT_THAT(read_master().master.zones, testing::Contains(testing::Field(&ZoneConfig::name, "D 220kV")));
  EXPECT_EQ(read_substation("D").substation.zones.size(), 1);
  write_lines("yes");
  plan_grid();
  EXPECT_EQ(read_ids(), ids);
}

TEST_F(DeployablePlan, AnAddressThatCannotWorkIsRefused) {
  const FileContents files = read_node_files();
  const auto plan_address = [&](const std::string& address, int expected_exit_status) {
    return plan_grid({"--addresses", directory.write_file("addresses", "node,address\nA," + address)},
                     expected_exit_status);
  };
  for (const char* address :
       {"127.0.0.1:70000", "127.0.0.1:", "127.0.0.1:0", "127.0.0.300:7000", ":7000", "a b:7000"}) {
    EXPECT_THAT(plan_address(address, 2), HasSubstr("addresses:2: address"));
  }
  EXPECT_THAT(plan_address(read_substation("B").runtime.listen_address, 2), HasSubstr(R"("A" and "B" both have)"));
  EXPECT_EQ(read_node_files(), files);
  plan_address("127.0.0.1:7000", 0);
}

TEST_F(DeployablePlan, AnUnknownAddressColumnIsRefused) {
  const auto plan_columns = [&](const std::string& headers, int expected_exit_status) {
    const std::string table = "node,address," + headers + "\nA,127.0.0.1:7000,127.0.0.2:7000\n";
    return plan_grid({"--addresses", directory.write_file("addresses.csv", table)}, expected_exit_status);
  };
  EXPECT_THAT(plan_columns("backup_address,http_port", 2), HasSubstr("no effect: backup_address, http_port"));
  plan_columns("Comment", 0);
}

TEST_F(DeployablePlan, NoBooleanOfTheTripDataSetMovesWhenATerminalGoesOrReturns) {
  append_config(kGooseTable);
  std::vector<std::string> expected{"spare: L1 at A 220kV", "L2 at A 220kV", "L4 at A 220kV", "feeder at A 220kV"};
  write_lines("no");
  plan_grid();
  EXPECT_EQ(read_data_set(), expected);
  run_program({"wabp", "plan", "--verify", get_path("run")});
  write_lines("yes");
  plan_grid();
  expected[0] = "L1 at A 220kV";
  EXPECT_EQ(read_data_set(), expected);
}

TEST_F(DeployablePlan, VerifyFindsEquipmentThatTheDaemonRejects) {
  append_config(std::string(kGooseTable) + "terminals = [\"L1 at A 220kV\"]\n");
  run_program({"wabp", "plan", "--verify", get_path("run")}, 1);
  EXPECT_THAT(read_output(), HasSubstr(R"(A/config.toml: equipment: goose_trips: terminals lacks "L2 at A 220kV")"));
}

TEST_F(DeployablePlan, ThePeerOfAMovedMasterIsReplacedLast) {
  const std::string addresses = directory.write_file("moved.txt", "node,address\narea0-standby,127.0.0.1:30000\n");
  const std::string output = plan_grid({"--addresses", addresses});
  EXPECT_THAT(output, HasSubstr("  1. area0-standby\n"));
  EXPECT_THAT(output, HasSubstr("  3. area0-primary\n"));
}

TEST_F(DeployablePlan, ARepeatedFirstPortMovesNoNode) {
  EXPECT_THAT(plan_grid({"--first-port", "20000"}), HasSubstr("A: address from 127.0.0.1:10000 to 127.0.0.1:20000"));
  const std::string address = read_master().runtime.listen_address;
  directory.write_file("substations.csv", directory.read_file("substations.csv") + "E,30,30,220,9\n");
  plan_grid({"--first-port", "20000"});
  EXPECT_EQ(read_master().runtime.listen_address, address);
}

TEST_F(DeployablePlan, APypsaRevisionKeepsItsFrequencyAndTheFeederOfEachListedElement) {
  std::filesystem::remove_all(get_path("run"));
  directory.write_file("buses.csv", "name,v_nom,x,y\nA,220,9,50\nB,220,10,50\nC,220,9,51\nD,220,10,51\nE,220,11,51\n");
  directory.write_file("lines.csv", "name,bus0,bus1,x\n1,A,B,9\n2,B,C,9\n3,C,D,9\n4,D,E,9\n5,E,A,9\n");
  directory.write_file("loads.csv", "name,bus,p_set\nstatic,A,10\nseries,B,0\n");
  directory.write_file("generators.csv", "name,bus,p_nom\nfixed,A,100\nextendable,C,0\n");
  directory.write_file("links.csv", "name,bus0,bus1\nconverter,A,D\n");
  plan_grid({"--frequency", "60"});
  const auto ids = read_ids();
  for (const std::string bus : {"B", "C", "D", "E"}) {
    EXPECT_EQ(ids.contains("terminal feeder at " + bus), bus != "E") << bus;
  }
  EXPECT_THAT(plan_grid(), HasSubstr("No node needs new files"));
  EXPECT_THAT(run_planner({"--verify", get_path("run")}), HasSubstr("No node needs new files"));
}

TEST_F(DeployablePlan, AnOutdatedPlanFileIssuesNoIdAgain) {
  const std::string old_plan = directory.read_file("run/plan.json");
  directory.write_file("lines.csv", directory.read_file("lines.csv") + "L5,B,D,yes\n");
  plan_grid();
  const std::string current_plan = directory.read_file("run/plan.json");
  directory.write_file("run/plan.json", old_plan);
  EXPECT_THAT(plan_grid({}, 2), HasSubstr("is newer than plan.json"));
  directory.write_file("run/plan.json", current_plan);
  EXPECT_THAT(plan_grid(), HasSubstr("No node needs new files"));
}

TEST_F(DeployablePlan, AMisspelledKeyOfAnOverrideIsRefused) {
  edit_plan([](Json& plan) {
    plan["zone_overrides"] += Json::parse(R"({"zone": "L2", "settings": {}, "alternate_setting": {}})");
  });
  EXPECT_THAT(run_planner({"--verify", get_path("run")}, 2), HasSubstr("zone_overrides/0"));
}

}  // namespace
}  // namespace wabp
