#include "planning/grid/grid_fixtures.hpp"
#include "planning/grid/node_groups.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

/// Substation Alpha has the busbars BB1 and BB2, the line A-B at node N1, and A-C at N2.
Files make_switchgear_files(const std::string& switch_rows) {
  return {
      {"buses.csv",
       "name,substation,kv,generation_mw\nBB1,Alpha,400\nBB2,Alpha\nN1,Alpha\nN2,Alpha\nX1,Alpha,400\nX2,Alpha,400\n"
       "LV,Alpha,230\nB,Beta,400\nC,Gamma,400,400\n"},
      {"lines.csv", "name,from,to,length_km,x_ohm\nA-B,N1,B,70,19\nA-C,N2,C,80,21\n"},
      {"breakers.csv", "name,from,to,kind,normally_open,ct_ratio,ct_class,status\n" + switch_rows}};
}

const std::string kDiameterRows = "Q1,BB1,N1\nQ2,N1,N2\nQ3,N2,BB2\n";

TEST(SwitchTable, ReadsKindsPositionsAndCts) {
  const GridModel grid =
      import_files(make_switchgear_files(kDiameterRows + "Q4,bb2,X1,CB,yes,2000/1,5P20\nD1,BB1,X2,Disconnector,open\n"))
          .grid;
  const Switch& breaker = get_named(grid.switches, "Q4");
  EXPECT_THAT(breaker.buses, ElementsAre(1, 4));
  EXPECT_EQ(breaker.kind, SwitchKind::breaker);
  EXPECT_TRUE(breaker.is_normally_open);
  EXPECT_EQ(breaker.ct, (CurrentTransformer{2000, 0, "5P20"}));
  EXPECT_EQ(get_named(grid.switches, "D1").kind, SwitchKind::disconnector);
  EXPECT_TRUE(get_named(grid.switches, "D1").is_normally_open);
  EXPECT_FALSE(get_named(grid.switches, "Q1").is_normally_open);
  EXPECT_EQ(get_named(grid.buses, "N2").base_kv, 400);
}

TEST(SwitchTable, DerivesNoPlantAtTheNodesOfSwitches) {
  Files files = make_switchgear_files(kDiameterRows + "Q4,BB2,X1,,yes\n");
  for (const char* generation : {"400,400", "400"}) {
    std::string& buses = files["buses.csv"];
    buses = buses.substr(0, buses.find("C,Gamma,")) + "C,Gamma," + generation + "\n";
    const GridModel grid = import_files(files).grid;
    EXPECT_EQ(grid.branches.size(), 2);
    const std::vector<bool> has_feeder = find_feeder_buses(grid);
    EXPECT_THAT(std::vector(has_feeder.begin(), has_feeder.begin() + 5), testing::Each(false));
  }
}

TEST(SwitchTable, NamesTheLineAndValueOfABadRow) {
  for (const auto& [row, message] :
       std::map<std::string, std::string>{{"Q4,BB1,Alpha", R"(to "Alpha" is not a row of buses.csv)"},
                                          {"Q4,BB1,B", R"(to "B" is in substation "Beta", but "BB1" is in "Alpha")"},
                                          {"Q4,N2,LV", R"(to "LV" is at 230 kV, but "N2" is at 400 kV)"},
                                          {"Q4,X1,X1", R"(to "X1" is the same bus)"},
                                          {"q2,BB1,X1", R"(name "q2" is a duplicate of line 3)"},
                                          {",BB1,X1", R"(the column "name" is empty)"},
                                          {"Q4,BB1,X1,fuse", R"(kind "fuse" is neither breaker nor disconnector)"},
                                          {"Q4,BB1,X1,,maybe", R"(normally_open "maybe" is neither yes nor no)"},
                                          {"Q4,BB1,X1,,,,0.2S", R"(ct_class "0.2S")"},
                                          {"Q4,BB1,X1,,,,,open", R"(status "open" would leave the switch out)"}}) {
    const Files files = make_switchgear_files(kDiameterRows + row + "\n");
    EXPECT_THAT([&] { import_files(files); }, throws_input_error("breakers.csv:5: " + message));
  }
}

TEST(SwitchTable, RefusesABranchWhoseSwitchesAreOutOfService) {
  EXPECT_THAT(
      [&] { import_files(make_switchgear_files("Q1,BB1,N1\nQ3,N2,BB1,,,,,no\n")); },
      throws_input_error(R"(lines.csv:3: from "N2" has only switches that are out of service (breakers.csv:3))"));
}

TEST(SwitchTable, RefusesALayoutWithoutFixedZonesByName) {
  for (const auto& [rows, message] : std::map<std::string, std::string>{
           {"Q1,BB1,N1\nD1,N1,N2,disconnector\n", R"(no breaker separates "A-B" from "A-C" at bus "N2")"},
           {"Q1,BB1,N1\nD1,N2,X1,disconnector\n", R"("A-C" has no breaker at bus "N2")"},
           {"Q1,BB1,N1\nQ2,BB1,N2\nD1,BB1,N1,disconnector,yes\n", R"(breaker "Q1" is bypassed)"},
           {"D1,BB1,N1,ds\nD2,BB2,N1,ds,yes\nD3,BB1,X2,ds\nD4,BB2,X2,ds,yes\nQ2,X2,N2\n",
            R"(the position of disconnector "D4" decides which breakers bound a zone)"},
           {"Q1,BB1,N1\nQ2,BB1,X1\nQ3,BB2,N2\nQ4,BB2,X2\nD1,BB1,BB2,ds\n",
            R"(the position of disconnector "D1" decides which breakers bound a zone)"}}) {
    const Files files = make_switchgear_files(rows);
    EXPECT_THAT([&] { import_files(files); }, throws_input_error(R"(grid: substation "Alpha": )" + message));
  }
}

TEST(NodeGroups, TellsTheBusbarsOfADoubleBusbarFromItsBays) {
  Files files = make_switchgear_files(
      "Q1,X1,N1\nQ2,X2,N2\nD1,BB1,X1,ds\nD2,BB2,X1,ds,yes\nD3,X2,BB1,ds\nD4,X2,BB2,ds,yes\nD5,BB1,Y1,ds\nQ3,Y1,BB2\n");
  files["buses.csv"] += "Y1,Alpha\n";
  const NodeGroups groups(import_files(files).grid);
  EXPECT_THAT(groups.get_group(4).busbars, ElementsAre(0, 1));
  EXPECT_THAT(groups.get_group(4).breakers, ElementsAre(0, 1));
  ASSERT_EQ(groups.get_busbar_links(5).size(), 2);
  EXPECT_EQ(groups.get_busbar_links(5)[1].selector, 5);
  ASSERT_EQ(groups.get_busbar_links(9).size(), 1);
  EXPECT_FALSE(groups.get_busbar_links(9)[0].selector);
}

TEST(NodeGroups, TellsALineDisconnectorFromABreakersIsolator) {
  Files files = make_switchgear_files("D1,N1,X1,ds\nD2,X2,X1,ds\nQ1,X2,Y1\nD3,Y1,BB1,ds\nQ2,X1,N2\n");
  files["buses.csv"] += "Y1,Alpha\n";
  const GridModel grid = import_files(files).grid;
  const NodeGroups groups(grid);
  const NodeGroup& junction = groups.get_group(2);
  EXPECT_EQ(grid.buses[junction.main_bus].name, "X1");
  EXPECT_THAT(junction.line_disconnectors, ElementsAre(0));
  EXPECT_THAT(junction.breakers, ElementsAre(2, 4));
  EXPECT_EQ(grid.buses[groups.get_group(9).main_bus].name, "BB1");
}

GridModel import_three_winding_row(const std::string& row) {
  return import_files({{"buses.csv", "name,substation,kv\nHV,Alpha,400\nMV,Alpha,230\nLV,Alpha,33\nB,Beta,400\n"},
                       {"lines.csv", "from,to\nHV,B\n"},
                       {"transformers.csv",
                        "name,rating_mva,impedance_percent,from,to,third,vector_group,third_rating_mva,"
                        "from_third_impedance_percent,to_third_impedance_percent\nT1,600,12," +
                            row}})
      .grid;
}

TEST(ThirdWinding, MayBeAZigzag) {
  const Branch transformer = import_three_winding_row("HV,MV,LV,YNyn0zn11").branches.back();
  EXPECT_EQ(transformer.third_winding.value().winding, Winding::wye);
  EXPECT_EQ(transformer.third_winding.value().clock_number, 11);
}

TEST(ThirdWinding, KeepsEachWindingsLagWhicheverEndIsFirst) {
  for (const auto& [row, lags] : std::map<std::string, std::array<int, 3>>{{"HV,MV,LV,YNa0d11", {0, 0, 11}},
                                                                           {"HV,MV,LV,YNad1", {0, 0, 1}},
                                                                           {"HV,MV,LV,YN0yn0d1", {0, 0, 1}},
                                                                           {"HV,MV,LV,Dyn5yn11", {0, 5, 11}},
                                                                           {"MV,HV,LV,Dyn5yn11", {5, 0, 11}}}) {
    const Branch transformer = import_three_winding_row(row).branches.back();
    for (const std::size_t end : {1, 2}) {
      // A bus leads the star point by its end's shift.
      const int lag = get_end_winding(transformer, 0).clock_number - get_end_winding(transformer, end).clock_number;
      EXPECT_EQ((lag + 12) % 12, (lags[end] - lags[0] + 12) % 12) << row;
    }
    EXPECT_EQ(get_end_winding(transformer, 2).winding, row.ends_with("yn11") ? Winding::grounded_wye : Winding::delta);
    EXPECT_FALSE(transformer.has_stabilizing_winding);
  }
}

TEST(ThirdWinding, ConvertsThePairImpedancesToAStar) {
  const std::vector<BranchSection> arms = import_three_winding_row("HV,MV,LV,YNa0d1,100,10,7").branches.back().sections;
  ASSERT_EQ(arms.size(), 3);
  EXPECT_NEAR((arms[0].impedance_pu + arms[1].impedance_pu).imag(), 0.02, 1e-12);
  EXPECT_NEAR((arms[0].impedance_pu + arms[2].impedance_pu).imag(), 0.1, 1e-12);
  EXPECT_NEAR((arms[1].impedance_pu + arms[2].impedance_pu).imag(), 0.07, 1e-12);
}

TEST(ThirdWinding, ListsItsDefaults) {
  EXPECT_THAT(import_three_winding_row("HV,MV,LV,YNa0d1").assumptions,
              testing::AllOf(Contains(HasSubstr("(T1: 200 MVA)")), Contains(HasSubstr("(T1: 12%)"))));
}

TEST(ThirdWinding, NamesTheLineAndValueOfABadRow) {
  for (const auto& [row, message] : std::map<std::string, std::string>{
           {"HV,MV,LV,YNa0+d", R"(vector_group "YNa0+d" is not a three-winding vector group)"},
           {"HV,MV,LV", R"(vector_group "" is not a three-winding vector group)"},
           {"HV,MV,,YNa0d1", R"(vector_group "YNa0d1" has three windings, but the row has no bus in the column third)"},
           {"HV,LV,MV,YNd1yn0", R"(third "MV" is at 230 kV)"},
           {"HV,MV,MV,YNa0d1", R"(third "MV" is the same bus)"},
           {"HV,MV,LV,YNa0d1,,10,7", R"(from_third_impedance_percent "10" needs third_rating_mva)"},
           {"HV,MV,LV,YNa0d1,100,40,2", R"(from_third_impedance_percent "40" fits no transformer)"}}) {
    const std::string& cells = row;
    EXPECT_THAT([&] { import_three_winding_row(cells); }, throws_input_error("transformers.csv:2: " + message));
  }
}

}  // namespace
}  // namespace wabp
