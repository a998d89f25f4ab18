#include <fmt/core.h>

#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/assessment/assessment.hpp"
#include "planning/planner/output/threshold_summary.hpp"
#include "planning/planner/planner.hpp"

namespace wabp {
namespace {

TEST(PlantData, ReachesTheTerminalsAndThePrintedThresholds) {
  const Plan plan = make_plan(
      import_files(
          {{"substations.csv", "name,kv,load_mw,feeder_ct_rating_a\nA,500,100,600 A\nB,500\n"},
           {"lines.csv",
            "from,to,kv,CT ratio,to_ct_rating_a,from_ct_noise_a,to_reactor_mvar\nA,B,500,3000/1,1000,20,-150\n"},
           {"transformers.csv", "substation,from_kv,to_kv,vector_group\nB,500,230,YNa0+d\n"}}),
      {});
  EXPECT_EQ(plan.terminals.at(0).config.reactor_pu, std::nullopt);
  EXPECT_EQ(plan.terminals.at(1).config.reactor_pu, 1.5);
  EXPECT_TRUE(plan.terminals.at(2).config.removes_zero_sequence);
  EXPECT_THAT(describe_current_thresholds(plan),
              testing::IsSupersetOf({
                  "500 kV, 1 CT of 3000 A: noise 20.0 A, disturbance 40 A, differential 23 A, breaker failure 80 A",
                  "500 kV, 1 CT of 1000 A: noise 2.5 A, disturbance 6 A, differential 23 A, breaker failure 20 A",
                  "500 kV, 1 CT of 600 A: noise 1.5 A, disturbance 6 A, differential 23 A, breaker failure 12 A",
              }));
}

TEST(PlantData, RiskGroupInAnotherCaseOrUnicodeFormIsTheSameCut) {
  for (const auto& [spelling, violation_count] :
       {std::pair("\u00FCberland duct", 1), {"U\u0308berland duct", 1}, {"Unterland duct", 0}}) {
    const Plan plan = make_plan(
        import_files(
            {{"substations.csv", "name,x_km,y_km\nA,0,0\nB,90,0\nC,45,10\nD,45,-10\nE,45,20\n"},
             {"lines.csv", "from,to\nA,C\nC,B\nA,D\nD,B\nC,E\n"},
             {"links.csv",
              std::string("from,to,risk_group\nA,C\nC,B\nA,D\nD,B\nC,D\nC,E,\u00DCberland duct\nD,E,") + spelling}}),
        {});
    const std::vector<ConstraintViolation> violations = assess_plan(plan).violations;
    EXPECT_EQ(std::ranges::count_if(violations,
                                    [](const ConstraintViolation& violation) {
                                      return violation.detail.find("duct separates E from both masters") !=
                                             std::string::npos;
                                    }),
              violation_count)
        << spelling;
  }
}

TEST(PlantData, EachRiskGroupWithTwoSpellingsIsAViolation) {
  for (const char* spelling : {"\u00FCberland", "U\u0308berland"}) {
    Files files = read_example_files();
    files.at("links.csv") = fmt::format(
        "from,to,risk_group\nAldwick,Brenmoor\nBrenmoor,Calder\nCalder,Dunmere\nDunmere,Aldwick\nBrenmoor,Elstow\n"
        "Elstow,Glenholt,{0} 1\nGlenholt,Calder,{1} 1\n"
        "Brenmoor,H\u00F6llental,{0} 2\nH\u00F6llental,Elstow,{1} 2\n"
        "Elstow,Farrow,{0} 3\nFarrow,Dunmere,{1} 3\n",
        "\u00DCberland", spelling);
    const auto separates = [](const std::string& substation) {
      return testing::Field(&ConstraintViolation::detail, testing::HasSubstr("separates " + substation + " from both"));
    };
    EXPECT_THAT(assess_plan(make_plan(import_files(files), {})).violations,
                testing::UnorderedElementsAre(separates("Glenholt"), separates("H\u00F6llental"), separates("Farrow")));
  }
}

}  // namespace
}  // namespace wabp
