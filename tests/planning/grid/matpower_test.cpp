#include <boost/algorithm/string/replace.hpp>

#include "planning/grid/grid_fixtures.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/grid/matlab_script.hpp"
#include "planning/grid/matpower_reader.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

/// Reads the three-bus case with every `old_text` replaced by `new_text`.
GridModel read_case(const std::string& old_text = "\n", const std::string& new_text = "\n") {
  const std::string source = read_input_file(WABP_SOURCE_DIRECTORY "/tests/fuzz/corpus/matpower/case3.m");
  return complete_grid(parse_matpower_case(boost::replace_all_copy(source, old_text, new_text), "case.m"));
}

std::vector<double> evaluate_script(const std::string& source) {
  return evaluate_matlab_script(source, "script.m").variables.at("x").numbers;
}

TEST(MatlabScript, FollowsMatlabPrecedenceAndSpacing) {
  EXPECT_THAT(evaluate_script("x = [1 -2, 3 - 4, 5-6 (7)]"), ElementsAre(1, -2, -1, -1, 7));
  EXPECT_THAT(evaluate_script("x = [-2^2, 2^-1, 8/2/2, 1+2*3, sqrt(16)]"), ElementsAre(-4, 0.5, 2, 7, 4));
  EXPECT_THAT(evaluate_script("x = [1 2; 3 4] .* [2 2; 3 3]; x(end, 1) = 0"), ElementsAre(2, 4, 0, 12));
}

TEST(MatlabScript, SkipsComments) {
  EXPECT_THAT(evaluate_script("x = 1; % x = 2\n%{\nx = 3\n%}\n%{ not a block\nx = x + 10"), ElementsAre(11));
}

TEST(MatpowerReader, AppliesTrailingStatementsAndConvertsTheBase) {
  const GridModel grid = read_case();
  // 8 ohms at 20 kV, on 100 MVA.
  EXPECT_DOUBLE_EQ(grid.branches[0].sections[0].impedance_pu.imag(), 2);
  EXPECT_DOUBLE_EQ(grid.buses[1].load_pu.real(), 0.005);
}

TEST(MatpowerReader, GroupsBusesAtTransformersAndOmitsBranchesOutOfService) {
  const GridModel grid = read_case("\n", "\r\n");
  ASSERT_EQ(grid.substations.size(), 2);
  EXPECT_EQ(grid.substations[1].name, "O'Neill HV");
  ASSERT_EQ(grid.branches.size(), 2);
  EXPECT_EQ(grid.branches[1].kind, BranchKind::transformer);
  EXPECT_THAT(grid.assumptions, Contains(HasSubstr("1 of 3 branches are out of service")));
}

TEST(MatpowerReader, DerivesBaseVoltagesAndCoordinates) {
  const GridModel grid = read_case("/ 1e3;", "/ 1e3; mpc.bus(:, BASE_KV) = 0;");
  EXPECT_EQ(grid.buses[0].base_kv, 138);
  EXPECT_THAT(grid.assumptions, Contains(HasSubstr("3 of 3 buses have no base voltage")));
  const double distance_km = compute_distance_km(grid.substations[0].position, grid.substations[1].position);
  EXPECT_NEAR(distance_km / grid.branches[0].sections[0].length_km, 0.85, 0.1);
}

TEST(MatpowerReader, NamesTheLineAndValueOfAnError) {
  for (const std::array<const char*, 3>& edit : std::vector<std::array<const char*, 3>>{
           {"2 3 0 4", "2 9 0 4", "case.m:13: T_BUS = 9 is not in the bus table"},
           {"2 3 0 4", "3 3 0 4", "case.m:13: both ends of the branch are bus 3"},
           {"500", "5O0", "case.m:6: \"5O0\" is not a number"},
           {"500", "NaN", "case.m:6: PD = nan"},
           {"500 50", "500", "case.m:6: the row has 12 columns"},
           {"3 1 200", "2 1 200", "case.m:7: BUS_I = 2 is a duplicate"},
           {"define_constants;", "mpc = scale_load(2, mpc);", "case.m:16: \"scale_load\""},
           {"define_constants;", "for k = 1:3", "case.m:16: the statement \"for\""}}) {
    EXPECT_THAT([&] { read_case(edit[0], edit[1]); }, throws_input_error(edit[2]));
  }
}

TEST(MatpowerReader, GivesTheBusesOfAnIdleDcLineAFeeder) {
  for (const std::string status : {"0", "1"}) {
    const GridModel grid = read_case("mpc.branch =", "mpc.dcline = [1 3 " + status + " 0 0];\nmpc.branch =");
    EXPECT_EQ(grid.buses[0].has_idle_feeder, true);
    EXPECT_EQ(grid.buses[1].has_idle_feeder, std::nullopt);
    EXPECT_EQ(grid.buses[2].has_idle_feeder, true);
  }
}

TEST(MatpowerAssumptions, ListGeneratorsOutOfService) {
  const auto has_note = testing::Contains(testing::HasSubstr("generators are out of service"));
  EXPECT_THAT(read_case().assumptions, testing::Not(has_note));
  EXPECT_THAT(read_case("mpc.branch =", "mpc.gen(1, 8) = 0;\nmpc.branch =").assumptions, has_note);
}

}  // namespace
}  // namespace wabp
