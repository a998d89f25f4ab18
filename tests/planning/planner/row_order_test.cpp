#include <fmt/format.h>
#include <random>

#include "planning/planner/plan_file.hpp"
#include "planning/planner/revision_fixture.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class RowOrder : public RevisionTest {
 protected:
  RowOrder() { grid_path = directory.get_path(); }

  void write_tables() const {
    for (const auto& [name, rows] : tables) {
      directory.write_file(name, fmt::format("{}\n", fmt::join(rows, "\n")));
    }
  }

  std::string plan_tables(const std::vector<std::string>& arguments = {}, int expected_exit_status = 0) const {
    write_tables();
    return plan_grid(arguments, expected_exit_status);
  }

  void shuffle_rows() {
    for (auto& [name, rows] : tables) {
      std::shuffle(rows.begin() + 1, rows.end(), random);
    }
  }

  /// Maps each permanent id to data that identify its plant in the tables, whatever its name.
  std::map<std::string, std::string> read_plant() const {
    const Plan plan = read_plan_file(get_path("run"));
    std::map<std::string, std::string> plant;
    for (BusIndex index = 0; index < plan.grid.buses.size(); ++index) {
      const Bus& bus = plan.grid.buses[index];
      const Position& position = plan.grid.substations[bus.substation].position;
      plant[fmt::format("bus {} of node {}", to_underlying(plan.permanent_ids.buses[index]),
                        to_underlying(plan.permanent_ids.nodes[bus.substation]))] =
          fmt::format("{} kV at {}, {}", bus.base_kv, position.x_km, position.y_km);
    }
    for (BranchIndex index = 0; index < plan.grid.branches.size(); ++index) {
      const Branch& branch = plan.grid.branches[index];
      plant[fmt::format("zone {}", to_underlying(plan.permanent_ids.zones[index]))] =
          fmt::format("{} pu, {} MVA", branch.sections[0].impedance_pu.imag(), branch.rating_mva);
    }
    return plant;
  }

  void use_bus_table(const std::string& first_name, const std::string& second_name) {
    tables.erase("substations.csv");
    tables["buses.csv"] = {"id,name,kv,x_km,y_km",
                           "H," + first_name + ",380,0,60",
                           "N," + second_name + ",220,0,60",
                           "E,East,220,60,0",
                           "S,South,220,0,-60",
                           "W,West,220,-60,0"};
    tables["transformers.csv"] = {"from,to,rating_mva", "H,N,300", "H,N,500"};
  }

  /// Returns how many of the shuffled grids were refused.
  int revise_shuffled_grids() {
    plan_tables();
    const auto plant = read_plant();
    const FileContents files = read_node_files();
    int refusal_count = 0;
    for (int trial = 0; trial < kTrialCount; ++trial) {
      shuffle_rows();
      write_tables();
      std::filesystem::remove(get_path("output.log"));
      start_program({"wabp", "plan", grid_path, "--output", get_path("run")}).wait_for_exit();
      const bool is_refused = read_output().find("may now be another") != std::string::npos;
      refusal_count += is_refused ? 1 : 0;
      EXPECT_TRUE(is_refused || read_output().find("No node needs new files") != std::string::npos) << read_output();
      EXPECT_EQ(read_plant(), plant) << "trial " << trial;
      EXPECT_TRUE(read_node_files() == files) << "trial " << trial;
    }
    return refusal_count;
  }

  static constexpr int kTrialCount = 24;
  std::mt19937 random{7};
  std::map<std::string, std::vector<std::string>> tables{
      {"substations.csv",
       {"id,name,x_km,y_km,kv", "N,North,0,60,220", "E,East,60,0,220", "S,South,0,-60,220", "W,West,-60,0,220"}},
      {"lines.csv",
       {"name,from,to,x_ohm,rating_mva", ",N,E,20,100", ",N,E,21,100", ",N,E,21,200", ",E,S,22,100", ",E,S,22,100",
        ",E,S,23,100", "L3,S,W,24,100", "L4,W,N,25,100"}}};
};

TEST_F(RowOrder, ParallelCircuitsKeepTheirIdsAndNames) { EXPECT_EQ(revise_shuffled_grids(), 0); }

TEST_F(RowOrder, ASubstationThatIsNamedAfterABusKeepsItsIds) {
  use_bus_table("North 380", "North 220");
  EXPECT_EQ(revise_shuffled_grids(), 0);
}

TEST_F(RowOrder, SubstationsOfOneNameAreNeverExchanged) {
  tables["substations.csv"][3] = "S,North,0,-60,220";
  EXPECT_LT(revise_shuffled_grids(), kTrialCount);
}

TEST_F(RowOrder, BusesOfOneNameAreNeverExchanged) {
  use_bus_table("North", "North");
  EXPECT_LT(revise_shuffled_grids(), kTrialCount);
}

TEST_F(RowOrder, LinesOfOneNameAreNeverExchanged) {
  tables["lines.csv"].back() = "L3,W,N,25,100";
  EXPECT_EQ(revise_shuffled_grids(), 0);
  const auto plant = read_plant();
  const auto ids = read_ids();
  std::erase(tables["lines.csv"], "L3,S,W,24,100");
  plan_tables();
  EXPECT_THAT(read_plant(), testing::IsSubsetOf(plant));
  EXPECT_THAT(read_ids(), testing::IsSubsetOf(ids));
  EXPECT_THAT(plan_tables(), HasSubstr("No node needs new files"));
}

TEST_F(RowOrder, DeclaredRenamesResolveSubstationsOfOneName) {
  std::vector<std::string>& rows = tables["substations.csv"];
  rows[3] = "S,North,0,-60,220";
  EXPECT_THAT(plan_tables(), HasSubstr("numbered in the order of their rows"));
  const auto plant = read_plant();
  std::swap(rows[1], rows[3]);
  EXPECT_THAT(plan_tables({}, 2), HasSubstr(R"(the substation "North" has changed)"));
  plan_tables({"--rename", "North", "North-2", "--rename", "North-2", "North"});
  EXPECT_EQ(read_plant(), plant);
}

TEST_F(RowOrder, OneEditedCircuitKeepsItsIdAndTwoNeedADeclaration) {
  plan_tables();
  const auto ids = read_ids();
  std::vector<std::string>& rows = tables["lines.csv"];
  rows[1] = ",N,E,30,100";
  plan_tables();
  rows[1] = ",N,E,31,100";
  rows[2] = ",N,E,32,100";
  EXPECT_THAT(plan_tables({}, 2), HasSubstr("may now be another circuit's"));
  plan_tables({"--rename", "North 220kV - East 220kV", "North 220kV - East 220kV"});
  EXPECT_EQ(read_ids(), ids);
}

TEST_F(RowOrder, ASettingDoesNotPassToTheParallelCircuitThatReplacesItsOwn) {
  std::vector<std::string>& rows = tables["lines.csv"];
  rows = {"from,to,x_ohm,in_service", "N,E,20,yes", "N,E,20,no", "E,S,22,yes", "S,W,24,yes", "W,N,25,yes"};
  plan_tables();
  EXPECT_THAT(plan_tables(), HasSubstr("No node needs new files"));
  edit_plan([](Json& plan) {
    plan["zone_overrides"] += {{"zone", "North 220kV - East 220kV"}, {"settings", {{"trip_delay_ms", 40}}}};
  });
  std::swap(rows[1], rows[2]);
  EXPECT_THAT(plan_tables({}, 2), HasSubstr("may now be another circuit's"));
}

TEST_F(RowOrder, CircuitsThatTheUserNumberedAreDistinct) {
  std::vector<std::string>& rows = tables["lines.csv"];
  rows.emplace_back("L7,N,S,30,100");
  plan_tables();
  const auto ids = read_ids();
  rows.back() = "L7-2,N,S,30,100";
  EXPECT_THAT(plan_tables(), HasSubstr(R"(added: line "L7-2")"));
  rows.back() = "L7,N,S,30,100";
  plan_tables();
  EXPECT_EQ(read_ids(), ids);
  rows.emplace_back("L7-2,N,S,31,100");
  plan_tables();
  rows.end()[-2] = "L7,N,S,31,100";
  rows.back() = "L7-2,N,S,30,100";
  EXPECT_THAT(plan_tables(), HasSubstr(R"(changed: terminal "L7 at North 220kV": plant data)"));
}

TEST_F(RowOrder, EditedCircuitsOfOneImpedanceAreNotPairedByTheirRows) {
  plan_tables();
  tables["lines.csv"][2] = ",N,E,21,210";
  tables["lines.csv"][3] = ",N,E,21,110";
  EXPECT_THAT(plan_tables({}, 2), HasSubstr("may now be another circuit's"));
}

TEST_F(RowOrder, ACircuitThatReturnsAloneNeedsItsName) {
  std::vector<std::string>& rows = tables["lines.csv"];
  rows = {"name,from,to,in_service", ",N,E,yes", ",N,E,yes", ",E,S,yes", ",S,W,yes", ",W,N,yes"};
  plan_tables();
  const auto ids = read_ids();
  rows[1] = rows[2] = ",N,E,no";
  plan_tables();
  rows[2] = ",N,E,yes";
  EXPECT_THAT(plan_tables({}, 2), HasSubstr("may be another circuit"));
  rows[2] = "North 220kV - East 220kV-2,N,E,yes";
  plan_tables();
  EXPECT_THAT(read_ids(), testing::IsSubsetOf(ids));
}

TEST_F(RowOrder, ALineFollowsARenameThatIsPartOfItsOtherEndsName) {
  tables["substations.csv"][2] = "E,Northwood,60,0,220";
  plan_tables();
  edit_plan([](Json& plan) {
    plan["zone_overrides"] += {{"zone", "North 220kV - Northwood 220kV"}, {"settings", {{"trip_delay_ms", 40}}}};
  });
  const auto plant = read_plant();
  std::swap(tables["lines.csv"][1], tables["lines.csv"][2]);
  tables["substations.csv"][1] = "N,Kirkby,0,60,220";
  EXPECT_THAT(plan_tables({"--rename", "North", "Kirkby"}), testing::Not(HasSubstr("removed:")));
  EXPECT_EQ(read_plant(), plant);
}

TEST_F(RowOrder, ALineWithoutAVoltageEndsAtTheHighestOneOrIsRefused) {
  tables["substations.csv"] = {"name,x_km,y_km", "N,0,60", "E,60,0", "S,0,-60"};
  std::vector<std::string>& rows = tables["lines.csv"];
  rows = {"name,from,to,kv", "L1,N,E,110", "L2,N,S,", "L3,N,S,220", "L4,E,S,110"};
  EXPECT_THAT(plan_tables({}, 2), HasSubstr("lines.csv:3: the row needs a kv"));
  std::swap(rows[2], rows[3]);
  plan_tables();
  EXPECT_TRUE(read_ids().contains("terminal L2 at N 220kV"));
  std::swap(rows[1], rows[3]);
  EXPECT_THAT(plan_tables({}, 2), HasSubstr(R"(bus "N 220kV" is now named "N")"));
}

}  // namespace
}  // namespace wabp
