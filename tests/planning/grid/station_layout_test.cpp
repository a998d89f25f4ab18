#include "planning/grid/grid_fixtures.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::HasSubstr;

/// Substation Alpha has the busbars BB1 and BB2 and the nodes N1 to N4. `breakers` are further rows of lines.csv.
Files make_station_files(const std::string& breakers) {
  return {{"buses.csv",
           "name,substation,kv,generation_mw\nBB1,Alpha,400\nBB2,Alpha,400\nN1,Alpha,400\nN2,Alpha,400\n"
           "N3,Alpha,400,600\nN4,Alpha,400\nB,Beta,400\nC,Gamma,400,400\n"},
          {"lines.csv", "name,from,to,length_km,x_ohm\nA-B,N1,B,70,19\nA-C,N2,C,80,21\nA-C2,N4,C,80,21\n" + breakers}};
}

TEST(StationLayout, RefusesElementsThatShareBreakers) {
  for (const auto& [breakers, evidence] : std::map<std::string, std::string>{
           {"Q1,BB1,N1,0,0\nQ2,N1,N2,0,0\nQ3,N2,BB2,0,0\nQ4,BB1,N3,0,0\nQ5,N3,N4,0,0\nQ6,N4,BB2,0,0\n",
            "\"Q6\" closes a loop of breakers"},
           {"Q1,N1,N2\nQ2,N2,N3,0.05,0.2\nQ3,N3,N4,,0.01\nQ4,N4,N1\n", "\"Q4\" closes a loop of breakers"},
           {"Q1,BB1,N1\nQ2,N1,N2\nQ3,N2,BB2\n", "bus \"N1\" joins one element to 2 breakers"}}) {
    const Files files = make_station_files(breakers);
    EXPECT_THAT([&] { import_files(files); }, throws_input_error("substation \"Alpha\": " + evidence));
  }
}

TEST(StationLayout, RefusesATableOfBreakersBesideAPypsaExport) {
  const Files files{{"buses.csv", "name,v_nom\nA,380\nB,380\n"},
                    {"lines.csv", "name,bus0,bus1,x\nL1,A,B,10\n"},
                    {"Breakers.csv", "name,from,to\nQ1,A,B\n"}};
  EXPECT_THAT([&] { import_files(files); }, throws_input_error("Breakers.csv: a table of breakers is read only with"));
}

TEST(StationLayout, NotesABusCoupler) {
  EXPECT_THAT(import_files(make_station_files("Q10,N1,N2,0.01,0.001\n")).grid.assumptions,
              Contains(HasSubstr("block both bus zones before a bay is transferred (Q10)")));
}

TEST(StationLayout, RefusesASeriesCapacitorByName) {
  for (const char* row : {"SC1,N1,BB1,0.1,-35\n", "SC1,N1,BB1,,-35\n", "SC1,N1,BB1,,-1\n"}) {
    EXPECT_THAT([&] { import_files(make_station_files(row)); },
                throws_input_error(R"("SC1" has a negative reactance within substation "Alpha")"));
  }
}

TEST(StationLayout, NotesANegativeReactanceBetweenSubstations) {
  EXPECT_THAT(import_files(make_station_files("SC2,B,C,,-35\n")).grid.assumptions,
              Contains(testing::ContainsRegex("^1 of 4 branches are lines with a negative reactance.*SC2")));
}

TEST(StationLayout, RefusesThreeWindingsOnTwoBusesAndNotesATertiary) {
  const auto import_transformer = [](const std::string& cells) {
    Files files = make_station_files("");
    files["buses.csv"] += "B225,Beta,225\n";
    files["transformers.csv"] = "from,to,Tertiary kV,vector_group\nB,B225," + cells;
    return import_files(files).grid;
  };
  EXPECT_THAT([&] { import_transformer(",YNa0d11"); }, throws_input_error("loaded tertiary"));
  for (const char* cells : {"20,YNyn0", ",YNa0+d", ",YNa0+d1"}) {
    const GridModel grid = import_transformer(cells);
    EXPECT_TRUE(grid.branches.back().has_stabilizing_winding);
    EXPECT_THAT(grid.assumptions, Contains(HasSubstr("assumed to be an unloaded delta")));
  }
  EXPECT_FALSE(import_transformer(",YNa0").branches.back().has_stabilizing_winding);
}

}  // namespace
}  // namespace wabp
